# A client could give a new volume a foreign root key

Found by earlier reviews and checks.

## Symptom

A new volume accepted a seal with any root key hash, and recorded it. Its cluster would refuse it at its next start.

## Cause

A volume learned the hash only from its first ciphertext.

## Fix

The leader's replies to heartbeats name the hash, and a volume records no other. It still accepts any until a leader has
named one.

## Test

`TestNewVolumeRefusesTheSealOfAForeignRootKey`.

## Cost

10 bytes per reply.
