# `dump raft-log` showed the secrets of access keys

Found by reading the code, while keeping the secrets of notification targets out of the dumps. With several cells, the dump of a
coordinator's log had every access key's secret in Base64, although it promises to omit secrets.

## Cause

The dump cleared the secret in `CreateAccessKey`. The other cells receive the key as an opaque [setting record](../cell-settings.md), in
`DeliverSetting` or `ReplaceSettings`.

## Fix

Each kind of setting says whether it has a secret, and the dump clears the values of those and of unknown kinds.

## Test

`test.TestTargetCommandsKeepTheSecret` searches the dumps of both cells for both secrets, at every alignment of Base64.
