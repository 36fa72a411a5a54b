# Dumps showed the token in a target's URL

Found by independent testing of 239141b4.

## Symptom

`dump raft-log` and `dump backup` promise output without secrets. They omitted a target's signing secret, but printed the path and the query of its URL, which logs and `status` omit
because they may hold a token. `--signing-secret-file` also refused a file with a byte order mark, as Windows editors save it.

## Fix

The log and the dumps share `NotificationTarget.RemoveSecrets`. The secret's file is decoded like `cluster.json`.

## Test

`TestTargetCommandsKeepTheSecret`.
