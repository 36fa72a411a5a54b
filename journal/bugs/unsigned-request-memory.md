# Unsigned requests held megabytes each

Found by independent testing of dc80f07.

## Symptom

About 560 stalled form requests with thousands of empty headers filled 1 GiB, for which a gateway accepts 4,096
connections.

## Cause

The limits counted bytes, but a map entry takes about 100 bytes however short its line is. Query parameters, form fields
and the names in a `Trailer` header had the same fault.

## Fix

A request has at most 600 header lines and 600 parameters, which is above the 512 that a signature can cover. A form has
at most 256 fields, headers and parameters together. `mime/multipart` exposes no header before it is complete, so the
header of a part is bounded by 4 KiB of input instead.

## Test

`TestS3/TestUnsignedRequestWithManyShortFieldsIsRefusedAtOnce`.

## Cost

The fields of a form are read 512 bytes at a time, from the connection's buffer.
