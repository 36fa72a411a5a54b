# `get KEY /dev/stdout >> FILE` destroyed FILE

Found by earlier reviews and checks. FILE lost its earlier content. In a pipe, the line "Wrote ..." followed the object.

## Cause

`get` resolves links and replaces the target atomically, and `/dev/stdout` is a link to FILE.

## Fix

A path that names standard output is the same as `-`. A file that is named by another descriptor is appended to.

## Test

`test.TestGetAppendsToARedirectedDescriptor`.

## Cost

None.
