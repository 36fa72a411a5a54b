# `watch --cursor-file` omitted events

Found by independent testing of dc80f07. A killed pipeline lost 141 of 200 events. An output file lost all 200 in a
power loss. A run that started at an explicit cursor and saw no event saved nothing, so the next one started at `now`.

## Cause

The cursor was saved once the lines were in the pipe's buffer or the page cache, and only if it differed from `--from`.

## Fix

A pipe or socket gets one line at a time, each after its reader has read the one before. The saved cursor excludes the
last line until the reader reads another, or is still running 5 s later or at the end. A file is synced before the
cursor, and the cursor's directory after the first save. The start is always saved.

Buffers behind the first reader, as in a longer pipeline, are not visible to `watch`. Such a consumer must store the
cursor of each line itself.

## Test

`test.TestWatchRepeatsTheLinesThatAKilledPipelineHasNotProcessed` and `test.TestWatchSavesItsStartCursor`. No Go test
covers the power loss.

## Cost

Two context switches per line in a pipe, and one sync per page in a file.
