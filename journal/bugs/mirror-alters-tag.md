# The mirror replaced U+FFFF in a tag

Found by independent testing of dc80f07. `--resync` through S3 turned U+FFFF in a correctly copied tag into U+FFFD.

## Cause

S3 reads and writes tags as XML, which lacks U+FFFE and U+FFFF. The encoders substitute U+FFFD.

## Fix

An object with one of the three characters in a tag is copied again, because a put sends its tags in a percent-encoded
header.

## Test

`mirror.TestTagThatXMLCannotHoldIsCopiedUnchanged`.

## Cost

Each comparison or change of tags copies the content of such an object.

## Long tags

A review found that such tags, if they exceeded 32 KiB when percent-encoded, fit neither XML nor a gateway's request header. The mirror got
431 for ever. Above 8 KiB it now sends their non-ASCII characters as UTF-8, which takes at most 16 KiB and which gateways already
accept. `TestMirrorCopiesFullLengthTagsThatXMLCannotHold` shows it. Another S3 store may still refuse them.
