# `get KEY /dev/stdout >> FILE` destroyed FILE

Found by earlier reviews and checks. FILE lost its earlier content. In a pipe, the line "Wrote ..." followed the object.

## Cause

`get` resolves links and replaces the target atomically, and `/dev/stdout` is a link to FILE.

## Fix

A path that names standard output is the same as `-`. A file that is named by another descriptor is written through a
duplicate of it. The first fix reopened the path for appending. Independent testing found that this left the descriptor's offset behind,
so that the shell's next write overwrote the object, and that it missed relative paths and wrote to read-only descriptors.

## Test

`test.TestGetAppendsToARedirectedDescriptor` and `test.TestGetUsesTheOffsetAndModeOfADescriptor`.

## Cost

None.
