# Another cluster's volumes at the witnesses' addresses stop the coordinators

Found by independent testing of 073afa6; dc80f07 has it too. It is still open. Volumes of an unrelated cluster with the same secret had the addresses of 2 of 3
witnesses for 4 s. The coordinators reported that they were superseded until they were restarted. Nothing was lost.

**Cause.** Any register of another cluster at a witness's address counts as the fence of a restore.

**No fix was tried.** The reply's volume ID does not help, because every cluster numbers its volumes from 1. The witness set would have to name disks, which
changes the log's format. Ending the state when the witnesses return would let their old disks undo a real fence.

**Test.** `TestClusterResumesAfterForeignVolumesHadItsWitnessesAddresses` is expected to fail.
