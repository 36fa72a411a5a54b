# Long non-ASCII tags were refused

Found by earlier reviews and checks.

## Symptom

Ten tags within S3's limits get an error about the limit of 8 KiB. Nothing changes.

## Cause

Tags are stored percent-encoded among an object's headers, where they can take 45 KiB.

## Fix

From cluster version 2, tags have their own limit of 46 KiB. Storing them unescaped would have needed no version, but the largest
would still take 15 KiB.

## Test

`TestTenNonASCIITagsOfFullLengthAreStored`, `TestS3/TestTagsDoNotCountTowardsTheHeaders` and `TestLargeTagsNeedClusterVersion2`.

## Cost

An object's headers and tags can take 54 KiB instead of 8. Tags that exceed the 32 KiB of a request's headers need PutObjectTagging.

## Later finds

Independent testing of 2bef558 found that a mirror to S3 sent such tags in a header, got 431 and never copied the object. It now sets
tags over 8 KiB in a second request, so the copy briefly lacks them. Tags [that XML cannot hold](mirror-alters-tag.md) still need the
header. `TestMirrorCopiesFullLengthTagsAndLatin1Metadata` shows it.

A lifecycle rule's tags were limited to 8 KiB by `Apply`, and to 4 KiB by the leader's default for a field. From cluster version 2 they
have an object's limit. `TestLifecycleRuleMatchesTagsOfFullLength` and `TestClusterVersion1KeepsItsTagLimits` show it.

A new leader thus logs a rule's tags of 4 to 8 KiB at cluster version 1, which a leader of dc80f07 refuses. That needs no gate, because only
the leader checks field sizes, and `Apply` has the limit of 8 KiB in both releases. No other limit of a version 1 command has changed.
`upgrade.TestTagsNearEachLimitLeaveBothReleasesWithEqualRows` sends every request that can hold tags to a leader of each release, and compares
the members' rows.
