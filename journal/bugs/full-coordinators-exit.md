# Full coordinators used up their reserve and could not restart

Found by independent testing, also in dc80f07. With 3 full disks of 512 MiB, 10,300 bulk deletes or about 15,000 changes of tags
made a majority exit, and every restart failed.

**Cause.** The log always grew to its retention of 512 MiB, which the margin of a young coordinator does not cover. Tags were accepted, although
they add metadata without a bound.

**Fix.** While its disk is full, a coordinator flushes and compacts so that its log stays one segment below the size that it had. Setting tags
is refused like a put, and removing them is not. Dropping the whole log was rejected, because a lagging member would then need space for a checkpoint.

**Failed attempt.** Keeping the log at exactly its size still ran out of space. A new segment is created before the oldest is freed, and that took
the margin of 32 MiB.

**Regression.** Independent testing of fe1eee94 stopped a follower during 5,000 deletes. A limit of one segment had left almost no entries
whenever a segment began, so the follower needed a checkpoint. The previous segment now stays until the log without it has 8 MiB, which needs
no further file. The test is `TestFullFollowerCatchesUpFromLogAfterShortOutage`.

**Open.** A full coordinator that does need a checkpoint exits, and starts only once space is freed. The copy needs room beside the old store,
and deleting that store first was not tried. `TestFullFollowerCatchesUpAfterLongOutage` is expected to fail.

**Tests.** `TestLogOfFullCoordinatorsDoesNotGrow` and `TestFullCoordinatorsRefuseTagsAndRemoveThem`.

**Cost.** Full coordinators refuse new tags, and keep less log for lagging members.

**Open.** The log still needs 2 segments of 16 MiB, and the outcomes of deletes need space until they expire. The disks of 512 MiB now ran out after
over 20,000 bulk deletes, with 33 MiB of log and 20 MiB of metadata. Disks of 1 GiB passed all 30,000, and failed without the fix.
Refusing deletes near the end of the reserve was not attempted: they are what frees
metadata, so the refusal could become permanent. `TestFullCoordinatorsWithSmallDisksSurviveManyDeletes` is expected to fail.
