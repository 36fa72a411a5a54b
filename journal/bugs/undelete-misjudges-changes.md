# `undelete` overrode later changes, and missed an overwrite with the same MD5

Found by independent testing of dc80f07. It overwrote keys whose latest version had been removed, or whose tags had
changed, after its start or after `--until`. It also left an overwrite with an MD5 collision, and reported success.

## Cause

Only the ID and the date of the latest version counted as a change, and only metadata was compared.

## Fix

From cluster version 2, a promotion or a change of tags stores an ID and a date in the latest version. A listing returns
them, and a *revision* that `IfLatestVersion` accepts, which covers the time between the listing and the step. Versions
with equal metadata are compared by SHA-256.

## Tests

`client.TestUndeleteYieldsToPromotionsAndChangesOfTags` and `client.TestUndeleteRestoresContentWithTheSameMD5`.

The model is `spec/undelete`.

## Cost

About 20 bytes in such a version. A repeated `undelete` reads both versions of each key that it has copied.
