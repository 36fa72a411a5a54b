# Full coordinators refuse deletes that add a marker

**Found by** earlier reviews and checks. It is open, and dc80f07 has it too.

**Symptom.** While most coordinators' disks are full, a delete without a version ID in a versioned bucket gets 507 or `ErrFull`. Full volumes
refuse no delete, and removing a version always works.

**Cause.** A marker is a new row, and frees nothing. A full coordinator keeps its remaining space for compactions, restarts and removals.

**Why no fix exists.** A delete must keep the version, so each one adds a marker with its own ID and date. A disk with finite space must
eventually refuse one. Admitting markers from the margin only postpones that refusal, and a coordinator that has used up its margin exits,
which stops gets and the removals that would free space. The margin is at most 1/16 of the disk, so it cannot hold even one marker for each object
of a disk that metadata has filled. Deleting the version instead would lose data.

**Test.** `TestFullCoordinatorsAcceptTheDeleteMarkerOfAnObject` is expected to fail. `TestFullVolumesAcceptDeleteMarkers` passes.
