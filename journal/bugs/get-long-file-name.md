# `zalstore get` refused a legal file name

Found by independent testing of dc80f07. A name of 250 bytes failed with "file name too long".

## Cause

The temporary file had that name with up to 20 further bytes.

## Fix

The temporary name no longer depends on the destination's.

## Test

`transfer.TestWriteFileReplacesAFileWithTheLongestName`.

## Cost

None.
