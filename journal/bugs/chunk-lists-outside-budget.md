# Stalled downloads held unbounded chunk lists

Found by independent testing of dc80f07.

## Symptom

3,800 stalled downloads of a 1,900 MiB video took a gateway with the defaults for 1 GiB beyond that memory.

## Cause

A download kept the decoded chunks of its whole range, outside every budget.

## Fix

It keeps 8 decoded and the others encoded, within a quarter of the buffer size for all downloads. Beyond that, it keeps
16 KiB and looks the rest up later. Always doing so would have ended long downloads at an overwrite.

## Test

`TestChunkListsOfOpenDownloadsStayWithinTheirBudget`.

## Cost

While that budget is full, a long download of a version that is replaced meanwhile can break off.
