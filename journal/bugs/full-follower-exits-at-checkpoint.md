# A full follower exited when it needed a checkpoint

Found by independent testing of 6093c88. A full coordinator that had missed more than the others' log copied a checkpoint until its
disk was full, and exited. Every restart did the same. Keeping the log of full coordinators small had made that more likely.

**Cause.** A lack of space during the download counted as a failure of the disk.

**Fix.** The coordinator compares the checkpoint's size with its free space, and discards a download that runs out of space. It stays up, reports
the bytes that it needs, and catches up once they are free. A request would keep the source from compacting its log, so it asks again only every 10 minutes, in case
the checkpoint has shrunk.
On real processes, the tester's follower joined a few seconds after its space was freed.

**Still open.** It cannot catch up while it is full. Removing its old metadata first would make space, but a failure of the source during the copy would
then cost the cluster a second copy of the metadata. `TestFullFollowerCatchesUpAfterLongOutage` is expected to fail.

**Tests.** `TestFullFollowerWaitsForSpaceAndThenCopiesACheckpoint` and `TestFollowerRetriesACheckpointAfterItsDiskFilledDuringTheCopy` failed on the old logic.

**Cost.** None.
