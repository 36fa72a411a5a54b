# On btrfs, deletes freed no space

Found by independent testing of dc80f07. After half of the objects were deleted, a full cluster stayed full.

## Cause

btrfs frees an extent only as a whole, so holes return nothing. The existing estimate of that skipped the active
segment, and needed a quarter of a segment to be deleted.

## Fix

A store asks the file system for its type. On btrfs it compacts every segment, the active one too, of which an eighth is
holes.

## Test

`chunkstore.TestFilesShrinkAfterDeletesIfHolesAreKnownToReturnNoSpace`.

## Cost

On btrfs, up to 7 bytes are copied for each freed one, and up to an eighth of the space stays unused.
