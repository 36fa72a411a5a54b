# The mirror skipped a large overwrite with the same MD5

Found by independent testing of dc80f07. The destination kept 9 MiB of old content after an overwrite with a crafted MD5
collision.

## Cause

For a put of 8 MiB or more, the mirror first compared ETags, to save a repeated copy.

## Fix

A put event always causes a copy. A comparison of all keys still trusts equal ETags, as its documentation says: S3
offers no other digest for every object, and the alternative is to read both buckets in full.

## Test

`mirror.TestEachPutOfALargeObjectIsCopied`.

## Cost

A large object may be copied twice if its events are repeated after a crash.

## What is open

`--resync` keeps other content with the same MD5. `mirror.TestResyncOverwritesOtherContentWithTheSameMD5` is expected to
fail.
