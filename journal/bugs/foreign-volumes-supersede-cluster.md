# Another cluster's volumes at the witnesses' addresses stop the coordinators

Found by independent testing of 073afa6; dc80f07 has it too. Volumes of an unrelated cluster with the same secret had the addresses of 2 of 3
witnesses for 4 s. The coordinators reported that they were superseded until they were restarted. Nothing was lost.

**Cause.** Any register of another cluster at a witness's address counts as the fence of a restore.

**Fix.** A volume that is registered in the cluster of its register adds the hash of its disk ID to the reply. If the coordinator's metadata lists the witness
and no such disk, it drops the reply. That equals a lost message, which every rule already tolerates, so a mistake cannot undo a fence. A fenced volume sends no hash,
and a witness that has moved sends a known one, so both still supersede the cluster.

| Rejected rule | Why |
|---|---|
| Compare the reply's volume ID | Every cluster numbers its volumes from 1. |
| Name the disks in the witness set | It changes the log's format, and the metadata has the disks already. |
| End the state when the witnesses return | Their old disks would undo a real fence. |
| Derive a restored ID from its source, and ignore unrelated IDs | A restore by 33daf671 chooses a random ID, so its fence would be ignored. |
| Ignore every unknown disk | A restore also fences an empty disk that has replaced a witness. |

`spec/foreignwitness` has counterexamples for the last two, and for counting such a volume as unfenced.

**Tests.** `TestClusterResumesAfterForeignVolumesHadItsWitnessesAddresses`, which was expected to fail, `TestCoordinatorsAreSupersededAfterTheirWitnessesHaveMoved` and
`TestFencedVolumeDoesNotClaimToBeAMemberOfAnotherCluster`.

**Cost.** If the restored cluster has replaced most witnesses' disks, the old coordinators report silent witnesses instead of being superseded. Foreign volumes
of 33daf671 send no hash, and an empty coordinator knows no disks, so both cases still count as a fence.
