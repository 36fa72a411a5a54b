# Copies omitted their version ID

Found by earlier reviews and checks. The slow copy is open.

## Symptom

A copy into a bucket with suspended versioning did not name the version `null`, and a slow copy names no version.

## Cause

A copy shared the put's rule for `null`. A slow copy sends its header as a keepalive, before the commit assigns the ID.

## Fix

A copy names `null`, and its header waits for 25 s instead of 10.

SDKs read the ID neither from trailers nor from the body. Sending the header slowly would fail the clients and proxies
that limit its total time. An ID cannot be assigned in advance, because a key's IDs must ascend in the order of the
commits.

A mock server tried the other keepalives, with a copy that outlasted the clients' timeouts. Go had a `ResponseHeaderTimeout`, which
minio-go sets to 1 minute. Each option omits the ID, or fails a copy that succeeds today.

| response | boto3 | Go |
|---|---|---|
| the ID in a trailer and the body | no ID | no ID in the header |
| one header line at a time | ID | timeout |
| repeated `100 Continue` | ID | timeout |
| repeated `102 Processing` | success without an ID | timeout |

Not tried: reserving an ID through the log at 25 s. Any write of the key before the commit would then fail the copy.

The source's ID cannot be sent early either. A copy starts over if its source changes, and a retry returns the result of an earlier
attempt, so the header could name a version that was not copied.

## Test

`TestS3/TestCopyIntoASuspendedBucketNamesTheNullVersion`. `TestSlowCopyNamesItsVersion` is expected to fail.
