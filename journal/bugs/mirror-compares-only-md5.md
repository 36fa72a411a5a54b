# The mirror skipped a large overwrite with the same MD5

Found by independent testing of dc80f07. The destination kept 9 MiB of old content after an overwrite with a crafted MD5
collision.

## Cause

For a put of 8 MiB or more, the mirror first compared ETags, to save a repeated copy.

## Fix

A put event always causes a copy. A comparison of all keys at first still trusted equal ETags, so `--resync` kept a
collision. It now compares the SHA-256 of both contents, because S3 offers no other digest for every object. A change of
tags alone reads no content.

## Tests

`mirror.TestEachPutOfALargeObjectIsCopied` and `mirror.TestResyncOverwritesOtherContentWithTheSameMD5`.

## Cost

A large object may be copied twice if its events are repeated after a crash. A comparison of all keys reads both buckets
in full, and copies again what the destination cannot serve, such as archived objects.
