# One refused key stopped `key import`

Found by independent testing of 239141b4.

## Symptom

The destination had cells, and had revoked a key that the source still had. Every run failed at that key, and imported none with a greater ID. A destination at cluster
version 2 did the same for a key with the action `lock`, and said only `bit set of a grant's actions is 511, expected 0 to 127`.

## Fix

The command continues past a refusal, and then fails with the count and each refused key. Any other error still ends it. The client adds the actions that need
cluster version 3 to the leader's message, which the previous release sends too.

## Test

`TestKeyImportContinuesPastARefusedKey` and `TestClusterVersion2RefusesLocksAndStillGrantsAllActions`.
