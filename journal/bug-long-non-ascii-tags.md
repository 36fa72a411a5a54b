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

An object's headers and tags can take 54 KiB instead of 8. Tags that exceed the 32 KiB of a request's headers need PutObjectTagging, so a
mirror to S3, which sends them in a header, is bound by its destination's limit.
