# Long non-ASCII tags are refused

Found by earlier reviews and checks. It is open.

## Symptom

Ten tags within S3's limits get an error about the limit of 8 KiB. Nothing changes.

## Cause

Tags are stored percent-encoded among an object's headers, where they can take 45 KiB.

## Why it is open

No fix was attempted. It would raise the size of a row, and with it the bounds of commands, pages and request headers.

## Test

`TestTenNonASCIITagsOfFullLengthAreStored`, expected to fail.
