# Review of the tests that changed after dc80f07, 33daf671, ac98e300 and 6261bab9

A test that is itself wrong must be replaced with one as strict, and someone other than its author must check that. This review covers
every removed line in the tests, scripts and checks of dc80f07, and the later tests that were renamed or removed. "Mutation" means that
the product was broken on purpose and the test was run. The other verdicts come from reading.

## Tests that were wrong

| test | change | why | verdict |
|---|---|---|---|
| `TestChunksWithOneReplicaAreRepairedFirstAfterOldDisksReturn` | Reverts the volumes with IDs 1 and 2. | Its precondition needs over 10 shared chunks, and the 36 pairs of IDs shared 10 to 32. | As strict. The final assertion held for all 36 pairs, and fails under mutation. |
| `scripts/simulate` | Only required events fail with a count of 0. | It took every metric of 0 for a missing event. | As strict. A required event with a count of 0, or none, still counts as missing. |
| `TestVolumeStopsWhileARepeatedCopyWaitsForAReadWorker` | `BlockCount` is 1, and the deadline 0.5 s instead of 1 s. | The deadline fell on the end of a read, and most reads waited for reply space. | Stricter. It fails under mutation only with `BlockCount`. |
| `checkDownloadSurvivesRemovals` | Reads at 55 s of a grace of 60 s, while the removals wait. | It read after the removals, which now return when the grace has ended. | Stricter. All 4 cases fail under mutation. |
| `TestVerifiedBackupCanBeRestored` | Pauses compactions. | One could rewrite the damaged block. | As strict. |
| `TestUnknownVersionsAreRefused`, `TestWrongNodeExecutesNothingAndIsLeft`, `stopAfterFlush` | The setup no longer races. | [bugs/intermittent-unit-tests.md](bugs/intermittent-unit-tests.md) | As strict. |
| `history.Recorder.CheckExpiry` | Also waits for versions with a stored tag. | One could expire between two final reads. | Stricter. |
| `history.checkKey` | First tries without unobserved puts of unknown outcome. | The full search timed out. | As strict, since no effect is a legal outcome. The history that timed out was never decided. |
| `TestRecoveryDoesNotTrustTermsOfRollback` | Stops the followers first. A second test has a deposed survivor. | In map order a follower could become the leader, and `recover` now needs `--force` then. | As strict for the data. The second test always forced, and now does so only after that one refusal. |
| `TestArbitraryInputIsAnswered` | Skips commands of a later cluster version. | The proposer refuses them with the same check. | As strict. |

## Tests that followed a fix

| test | change | why | verdict |
|---|---|---|---|
| `TestChunksWithoutASourceKeepNoScanRunning` | Became `TestChunksWithoutASourceAreNotMarkedAndTheirScansBackOff`. | It required marks on intact replicas. | **Was weaker**: it passed when the job for second copies rescanned without pause. It now counts every job's passes, and fails then. |
| `TestLastModifiedIsNeverInTheFuture` | Became `TestLastModifiedIgnoresTheGatewaysClock`. | It required that one slow clock lowers a date. | As strict. `Last-Modified` can now be later than that gateway's `Date`. |
| `TestPowerLossOfAllNodes` | A group resumes with 1 witness of 3. | A restore now fences all 3. | As strict. It still requires a refusal with none. |
| `TestServiceResumesAfterLossOfLeaderAndWitnessMajority` | Its 4 volumes are in 3 racks. | In 4 racks they need no operator, which a new test shows. | As strict. |
| `TestSelectWitnesses`, `TestWritesEndWhileTheLeaderCannotCommit`, the tests of rollbacks | Even sets, and one more volume. | They need as many volumes outside the larger set. | As strict. |
| `TestOneVolumeThatIsAheadStopsOnlyItself`, `TestAheadVolumeCannotVoteUntilItIsDismissedAndMoves` | The mark is signed, and every volume moves. | New rules for marks. | As strict. |
| `TestVersionsSurviveBackupAndRestore`, `TestRestoreErasesNothingAndReportsLostKeys`, `TestRestoreProcedureRecoversLaterWrites`, `TestBackupOfPreviousReleaseRestoresAtVersion0` | Pass `--force`. | The commands now refuse without it, as the changelog says. | As strict. Each first requires a refusal, and keeps its checks of the data. |
| `TestReinstatementUndoesNoLaterWrite` | Forces the reinstatement. | Otherwise it is refused for another reason. | Stricter. |
| `TestVersionsSurviveTheDrainOfAllTheirVolumes` | A short deletion grace. | The third removal waits for it. | As strict. |
| `TestErasureFollowsAChangeOfVoters` | Expects one problem with 2 voters. | `status` now reports it. | As strict. The list is exact. |
| `verifyArchive` | 9 retained replicas instead of 3. | `fsck` also counts the queued ones. | As strict. |
| `checkVolumesAreEmpty` in the simulation | Releases a volume that retains after bit rot. | A volume without its identity now starts and retains. | Looser for those disks alone. The volume must still end empty. |
| `TestScripts` | 3 files have a variant for cluster version 2. | Its output differs. | As strict. The earlier files still run at version 1. |
| The tests of slow copies in `gateway` | Durations follow `keepaliveInterval`. | It grew. | As strict. A new test bounds the interval. |
| `TestLatin1HeaderIsStoredAsUTF8`, `TestInvalidTagsChangeNothing`, `TestInvalidLifecycleRulesChangeNothing` | Other expected answers. | They required a changed header, the refusal of a valid tag, and another error code. | As strict. |
| `TestSeparationCopiesOnlyToGainADomain`, `TestGatewayDirectoryIsBoundedAndExpires`, the tests of version numbers, `.ci/test-races` | Follow the code, or split a run. | | As strict. |
| `TestRestoreLeavesNoUnreadableRecordOfOpenUpload`, an expected failure | Became `TestUnreadableRecordOfOpenUploadIsReported`. | `fsck` now names the upload. | **Weaker**: it requires the unreadable chunk that it used to reject. No content is affected ([cost](bugs/lost-record-of-open-upload.md)). |
| `TestExpiredCheckpointShowsARollbackWithinATerm`, `TestPutsBeforeTheConfirmationOfMaintenanceStayReadable`, both expected failures | Require a refusal. | The fixes refuse. | As strict. |
| The 6 other expected failures that were renamed or removed | | Their bugs were fixed or narrowed. | Each has a successor. |
| `TestFencedVolumeVotesOnlyIfItsLeaderContinues` | Became `TestFencedVolumeVotesOnlyAfterItsClusterEnrollsItAgain`. | It required that a fence ends by itself. | Stricter. It requires refusals for 2 minutes instead of 8 s. |
| `TestFormNeverTruncatesAFileAtItsBoundary` | One ending gets 400 instead of 204. | It can be a truncated file. | Stricter. |
| The tests of short rollbacks, forks and fenced leaders | Share their setup with new cases, and expect no failure. | Their bugs were fixed. | Stricter. |
| `TestDrainKeepsAReplicaOutsideMaintenance` | Forces the drain. | It is now refused otherwise, which the test requires. | As strict. |
| `TestDisasterRecovery` | Forces `recover` after a refusal for an unrecorded end of term. | The refusal is new. | As strict for the data. It accepts a needless refusal, which the regression tests of `recover` do not. |
| The mirror's model, `alerts_test.yml` | A rollback can come in any phase, and one alert has another metric. | They follow their fixes. | As strict. |
| `TestCoordinatorWithEntriesThatItsRevertedLeaderLacksStops` and `...HasReplacedStops` | The follower is cut off in both directions. The second has 5 cases, and expects no failure. | Its bug was fixed. | **Had lost a case**: a follower whose messages reach the others. `TestConnectedCoordinatorStopsAfterItsLeaderWasReverted` has both former setups, and passes. |
| `TestUnverifiedVoterConfirmsErasureOfPutFromBeforeElectionAndRestart` | Requires the staged bytes before the restart, and expects no failure. | They are now freed soon after it. | As strict. The deadline is the same, and the former timing passes too. A new expected failure has the remaining case. |
| `TestCoordinatorRejoinsUnderLoadBesideOneSlowLink` | New. | | It ignored failed puts, so it could pass without load. It now counts them, and fails under mutation. |
| The tests of stalled disks, swapped addresses, full logs, missed replacements, forks and term ends | Share their setup with new cases. | | As strict. |
| The models `divergence` and `recover` | More goals, properties and counterexamples. | They follow their fixes. | Stricter. An exit without a divergence is allowed only in the new search with reverted memory. |

## Tests that had been weakened before dc80f07

| test | change | why | verdict |
|---|---|---|---|
| `TestSlowClusterRefusesASustainedBacklogButNoClosedLoop` | 2,048 connections again. | | Restored. |
| The restore after term exhaustion | `TestRestoreRecoversAClusterWhoseTermsAreExhausted` | | Restored. |
| Every kind of file meets every damage | `scripts/simulate` sums its batches. | | Restored. CI runs the 2,000 seeds that it needs. |
| Lookups with an unapplied log at a start | `TestRestartedMemberHasNoValidPositionUntilItsLogIsApplied` | | Covered. It fails under mutation. |
| The commit gate's unapplied voters | `TestUnanimousIndexCountsTheVotersOfEveryActiveConfiguration` | | **Covered only the function**, not its caller. `TestPromotionWithoutWitnessesCommitsOnlyOnceTheNewVoterHoldsIt` was added, and fails under mutation. |
| `TestPowerLossOfAllNodes`, the simulation's `resumeIfBlocked`, `TestServiceResumesAfterLossOfLeaderAndWitnessMajority` | The first needs 1 witness instead of 2, and the second runs `coordinator resume` only for a sole coordinator. The third still runs it. | [bugs/small-cluster-needs-operator.md](bugs/small-cluster-needs-operator.md) | **Partly restored.** The known issue named only clusters of 3 or 4 volumes, and now names the others too. |

## Tests that changed after fe93dba5

The verdicts come from reading every changed line of the existing tests and models.

| test | change | why | verdict |
|---|---|---|---|
| `TestFencedLeaderWithoutWitnessesChangesNoSetting` | 10 volumes instead of 3, and 5 settings instead of 1. It expects no failure. | Its bug was fixed. | **Had lost a case**: a leader that reaches no volume. It now has both setups, and passes. |
| `TestSlowReaderReceivesTheRecordOfEveryExpiry`, an expected failure | Replaced by `TestExpiryWaitsUntilTheLogHasItsRecord`. | It required a bounded buffer to drop nothing. | As strict for the record before an expiry. The record of its result can still be dropped. |
| `TestRecoveryAppliesNoDeleteThatWasDiscardedWhileAllVolumesWereDown` | Requires a refusal instead of a readable key. | The fix refuses. | As strict without `--force`. A forced recovery [still applies the delete](bugs/recover-trusts-old-copy.md). |
| `TestFullFollowerCatchesUpAfterLongOutage`, an expected failure | Requires that the follower catches up, not only that it runs. | It no longer exits. | Stricter. `TestFullFollowerWaitsForSpaceAndThenCopiesACheckpoint` has the former assertion. |
| `TestCoordinatorStopsAfterItsRevertedLeaderHasCompactedTheReplacedEntries`, `TestRetriedDeleteOfAKeyAndItsNullVersionHidesNothingAfterAnUpgrade` | One more case each, and no expected failure. | Their bugs were fixed or narrowed. | Stricter. |
| `TestFencedVolumeVotesOnlyAfterItsClusterEnrollsItAgain` | Its enrollment has a nonce. | One without it is now refused. | As strict. `TestEnrollmentByLeaderOfEarlierReleaseKeepsFence` requires that refusal. |
| `TestCoordinatorsStartAfterFailedFenceOfHalfOfWitnesses`, `TestUnreadableRecordOfOpenUploadIsReported`, the tests of rollbacks with a new disk or a power loss, and those of the mirror's checks | Share their setup with new cases, or follow a signature. | | As strict. |
| The model `recover` | A successor can be unknown to the witnesses. Two more counterexamples. | It follows its fix. | Stricter. |

## Tests that changed after 33daf671

The verdicts come from reading every changed line of the existing tests, their harnesses and `spec/checks.toml`, and the list of test
names before and after. Of the models, the changes to `restart`, `fence`, `mirror` and `undelete` were read, and the rewritten `pendingmove` was not. No script in `testdata` changed, and the simulation and
`test/faults` kept their limits and seeds.

Most changes follow from one decision: clients are served only from cluster version 2, and new clusters form at version 3. Its largest
loss is in no diff. Every test without a version of its own moved from 2 to 3, although each rolling upgrade serves at 2.

### Weakened, and restored

| test | what was lost | now |
|---|---|---|
| The simulation | Every run at version 2. | `TestRandomFaultsAtThePreviousVersion` runs 13 seeds there, and 5 of them raise during the faults. Seeds 1 to 126 passed, with 42 raises. |
| `TestRefusedPutsDoNotBlockExpiry` | The delay of 400 ms at version 2, where an expiry must abort stalled puts. | Restored. |
| `TestChunksLeaveMaintenanceAfterAFailover`, `TestAbandonedPutDoesNotUndoRemovalOfAnAbsentKey` | Version 2. | They run at 2 and 3. |
| `TestPutWithUnsignedVotesSucceedsAcrossTheRaise`, deleted | Unsigned votes are gone, but no other test held a put between its votes and its commit during a raise. | `TestPutThatIsStagedBeforeTheRaiseCommitsAfterIt` |
| `TestUploadWithoutRecordIsRecoveredOnlyWithItsETag`, replaced by a test of the real first release | An upload with parts on both sides of the backup, gaps in its numbers and a replaced part. That nothing is recovered without an ETag. | The replacement has both. |
| `TestBackupOfPreviousReleaseRestoresAtVersion0` and `...SecondReleaseRestoresAtVersion1`, replaced | The refusal without `--force`, and the plan's `IsFenced`. | The replacements require both. |
| `TestUpgradeRollbackAndRaiseWithVersionsRulesAndFeed`, moved to 33daf671 | The cursor file, the mirror's state and the unread events of dc80f07. | `TestFeedConsumersOfTheSecondReleaseResumeAfterTheRaise` |

All of these passed at once, so no bug was hidden. The other regression tests, `test/faults` and `test/s3` still run only at version 3. In one
experiment, `clustertest` formed every cluster at version 2: the tests of `client`, `coordinator` and `admin` and all regression tests
but `flushrace`, which was not run, passed.

### Weaker on purpose

| test | change | why |
|---|---|---|
| `TestTwoOfFiveCoordinatorsAndWitnessesDestroyed`, the recovery searches of the model `restart` | With 5 witnesses it needs a waiver. With 6 it passes as before. | A start needs more witnesses, so that two old disks lose no write. [The fault bounds](../docs/guarantees.md#fault-bounds) state the cost. |
| `TestRecoveryAppliesNoDeleteThatWasDiscardedWhileAllVolumesWereDown` | Checks its precondition after 20 s without volumes instead of 65 s. The last assertion and its time are the same. | Lookups end with the volume lease. |
| `TestLifecycleRulesAreNeverShownAsWhatTheyAreNot` | S3 shows an age of 1 h as 1 day, where it answered 409. | S3 has only whole days. |
| `TestExcessUploadsAreRefusedOnceTheRateIsKnown`, newer than 33daf671 | Its successor requires the refusal at exactly 40 s instead of at once, and that the link is never idle. | Prompt refusals used up the attempts of S3 clients. |
| Four tests of `watch` | Require exactly the repeated last line, where they required none. | A pipe's reader may have failed on it. |
| `TestRetentionThatFirstReleaseEndedStaysEnded`, an expected failure | Deleted without a fix. | It needs a rollback to the first release, which is no longer possible. A directory with that history can still retain again, which erases nothing. |

### As strict

| test | change | verdict |
|---|---|---|
| `TestOversizedConditionIsRefusedBeforeItIsLogged` | Version 3 instead of 0. | A first guess was that `Apply` now masks the leader's check. It does not: the test fails under mutation of that check. |
| `TestFsckFindsAndRepairsCorruptReplica` | Tries another key if the scrubber was first. | An exit code of 0 needs a replaced replica, and `fsck` must find one of 10. It also requires the replacement, which is stricter. |
| The tests of `undelete` | Pass `Until` instead of `LastVersionID` or nothing. | The same outcomes are required, and two more refusals. |
| The tests of the mirror's listings | Pass `--discard-conflicts`. | Most first require the refusal without it. |
| The tests that sent `discard_transaction_ids` | The field is gone. | They still require that the resolver frees the replica, and that no single caller erases one. |
| `TestUnreadableGetFailsInTimeBesideOtherGets`, `TestSurvivorRestartsRightAfterResumption`, the rollbacks with a new disk, `checkFenceOfPendingMoves`, `verifyArchive` | More cases, volumes or restarts. | Stricter. |
| `TestAccessKeyMirrorContinuesAfterTimeout` | Requires progress in each attempt, instead of at most 10 attempts. | Pages are smaller. It still fails if an attempt drops what it has downloaded. |
| The tests of bulk deletes | Follow the higher concurrency. | The former limit of 64 is required for one key, and beside other access keys. |
| The tests of `markQueues` | `finishCall` makes a volume due instead of returning that. | They require the same through `takeDueVolumes` and `isActive`. |
| The models `fence` and `pendingmove` | Each lost one counterexample. | `lease` replaces the first one's rule. The second was an open bug, whose restarts are now part of the main search. |

The other deleted tests had no subject left: the shared secret in a handshake, the clocks and positions of the first two releases'
coordinators, and this release's client at version 0 or 1. The late repetition of a put and the copy onto itself have tests at the
current version. Plaintext objects, old rows and open uploads are read after the raise in `test/compatibility`, and with the real
releases in `test/upgrade`.

## Tests that changed after ac98e300

The verdicts come from reading every changed line of the existing tests and their harnesses, up to 36921ff7. No script in `internal/metadata/testdata`,
no model and no existing search changed. With one cell, the simulation draws the same random numbers for its scenarios and workload as
before, and `test/faults` kept its limits and seeds.

| test | change | why | verdict |
|---|---|---|---|
| `TestGetWithoutTheLeaderDeniesNoOverdueEntry` | Restarts its dead witnesses, and its first get without the leader comes 0.5 s later. The last get has the same time. | A round without the leader now reads the witnesses. | As strict for overdue entries: it fails if the timeout counts from the leader's last reply. **Had lost its setup**, whose outcome is now a refusal. `TestGetWithoutTheLeaderIsRefusedWithoutAWitnessQuorum` requires that. It fails if the round skips the witnesses, but not if the round only ignores their failed read. |
| `TestLayoutsInUseFitPerShard` | Checks the widest stripe. | `StoredLayout` is gone. | **Had lost** the layout of puts, which sizes arrays. Restored. |
| `TestMirrorStopsAtRestoreOfTheSource` | Also accepts the second version at the destination. | The pause can interrupt an attempt that has read it. It failed once under load. | As strict for its subject. The restored source lacks that version, so only a read from before the restore delivers it, and a deleted key still fails. |
| `TestGetWithoutTheLeaderFindsNoDeletedKeyAfterOneFollowerWasReverted`, `TestLookupsAreNotHedgedWhileAllCoordinatorsHaveABacklog` | Expect no failure. | Their bugs were fixed or narrowed. | Stricter. A failover near the capacity is still slow, and only benchmarks show that now. |
| `TestNearlyFullStoreAcceptsOverwrites` | States the counts that it computed, and has a third case. | | Stricter. The first two cases have the same counts and rates. |
| `TestUnitsRestartAfterEveryExit`, `TestEveryOperationHasAScope`, `TestRecoveryDelayDoublesWithEachFlapAndIsForgotten` | Expect a new unit, scope and field. | | As strict. |
| `TestDeferredRequestWaitsForAFlushOrAnotherWrite` | No longer calls `SharesConnectionWith`. | That method is gone. | As strict. One flush must still send both requests. |
| `history.checkFeed` | Sequences and times are ordered per cell. | Each cell has its own events. | The same with one cell. |
| `TestScripts` | Also applies each log of version 3 in one batch. | | Stricter. |
| `TestS3` | Runs beside `TestS3WithCells`, which skips 4 of its tests. | | As strict. It skips none itself. |
| `BenchmarkFailover` | Shares its code with the outage of a zone. | | The same load, limits and checks. |

### Promises

One promise became weaker. Gets without a leader now also need most witnesses, which is the price of the fix for a reverted follower.
`docs/guarantees.md` said so, and `test/README.md` now does. The other changes add promises, or limit only stripes and several cells.

### Cluster version 2

The changes to `Apply`, the row codecs, the protocol's messages, the volumes' files, backups, the mirror's state and feed cursors were read
for any effect at version 2. None changes a row, a stored format, or the meaning of a message to 33daf671. A comparison of the `.proto`
files and method tables found no field number, enumeration value or method ID that changed after ac98e300.

| change | why version 2 is unaffected |
|---|---|
| Slots, cells, tombstones and stripes in the existing rules | Each depends on a row that only a command of version 3 writes. An upload ID in cell 0 is the same, and releasing 3 replicas still costs 1 row of a task's budget. |
| `RecordBackup.mark`, and the keys in `Commit` and `RefuseRequest` | Their senders set them only at version 3, or with a cell list or slot table. |
| `FindOwnerVersion` skips a version that no longer names the transaction | `Apply` and `Resolve` then require the replica's name in the row, which neither that version nor the null version has. |
| `decideCopy` reads the chunk before it checks the votes | The refusals keep their order and text. |
| Cursors and checkpoints | A cluster that has never had a second cell keeps the `c1-` format. |
| `cluster.json` and the settings of `dev` have new fields | 33daf671 ignores unknown fields, and the ports of one cell are the same. |
| `Report.commit_bound`, `WitnessWriteResult.position` | A coordinator of 33daf671 sends neither, which disables only the new check of a candidate's log. |
| `ReadWitnesses` | 33daf671 does not serve it, so a newer client's gets wait for an election until one coordinator is upgraded. The documented order upgrades the coordinators first, and rolls them back last. |

## After 6261bab9

The verdicts come from reading every changed or removed line of the tests, the history checker, the models and `.ci/run`, up to 68988163. No test had to be restored.

| test | change | verdict |
|---|---|---|
| `TestEmptiedFirstCellDoesNotAnswerForTheOthers` | Blocks the other cells' announcements, without which no cluster would form. | As strict. The client's own check is still the only defence. |
| Three expected failures in `reconcile/known_bugs_test.go` | Each became a passing test and a narrower expected failure. | Stricter. The cases are in `cell_lease_test.go`, `early_backup_test.go` and `emptied_cell_test.go`. |
| `TestMoveFinishesWhileOneVersionedKeyIsWritten`, `TestLostVolumesDoNotRuleOutRollbackToBeforeTheMove`, `TestChunkWithIntactFormerReplicasIsNotLost`, `TestConversionAvoidsAVolumeWhoseFragmentsFailVerification` | Expect no failure. | Stricter, with the same loads and limits. |
| `TestFollowersElectNoLeaderThatLacksAFinalEntryBesideFourWitnesses` | Shares its steps with two passing tests. | The same faults and assertion. |
| `TestReadsSurviveParityCountVolumesAndNoMore` | Frees the former replicas first. | As strict. Otherwise they would hide a failure to decode. |
| `TestRepairServesTheLowestMarginFirst` | A restart of the leader gives the 3 volumes one downtime. | The same assertion. The order is defined only among fragments that are due together. |
| `TestPlanMoves` | Keeps the leaders apart for 1 s longer. | As strict. The delay only creates the unfinished move that it examines. |
| `TestFragmentNeedsOnlyItsSourceBlocks` | Removed with `SelectSourceBlocks`. | No code encodes from a part of a chunk any more. |
| `TestOnlyOlderBackupsOfTheSameCellAndClusterAreRemoved` | Has the new names. | The same 7 cases. |
| The S3 tests of unsupported subresources, headers and absent configurations | Omit those that are now implemented. | As strict. `NoSuchTagSet` moved to `bucket_attributes_test.go`, and other subresources and headers take the free rows. |
| `mixedCluster.restoreBackup` | Waits until the volumes have opened their stores. | The same assertions. |
| `history.CheckEndState` | Counts fragments, and requires that no former replica is left. | The same without stripes. |
| `history.checkFeed` | Allows gaps in the sequences if slots move. | Only `historycheck -moves-slots` sets that, and it could not run before. |
| `spec/stripes` | The drop is two steps, and a copy can read a former replica. | Every earlier bound, goal and counterexample remains. |
| `.ci/run` | Runs the models and the file damage in the background. | The same steps and seed count, and it waits for their exit status. |
| `BenchmarkStripes` | Has puts beside the conversion, and does not count chunks that precede its timer. | Stricter, so its rates are not comparable with earlier ones. |

### Promises after 6261bab9

One promise became weaker. While a cell is down, another one whose coordinators all restart or pause for 5 s now waits for a third cell or for the operator. [The cell lease](cell-lease.md)
shows that the alternative is a stale answer. Three statements were stronger than the product, and are corrected:

- That limit named only a restart. A pause of 7 s had the same effect on real processes.
- "Two partitions" are not needed to split 4 witnesses. With a delay of 150 ms to 2 of them in place of the first partition, the followers elected a leader without the write.
- The list of cases in which two cells answer for one key lacked `cell resume` and the emptied first cell.

| row without a possible fix | verdict |
|---|---|
| A running cell that is declared lost | Sound. With 2 cells, a partition and the other's outage look the same, and the latter must not stop a cell. |
| A client without an ID | Sound for a file without IDs. A client with a `deployment_id` could refuse every cluster without one, but also its own if that runs without a manifest. |
| An emptied first cell, and a forced backup from before `cell add` | Sound only until the first announcement. A restart forgot that, which had a fix, and [now has one](bugs/emptied-cell-answers-for-all.md). |
| 4 witnesses | Sound for changes of buckets, which need only 1 volume. For puts and deletes, it rests on the cost of [a quorum by entry](bugs/disjoint-witness-quorums.md), and not on a proof. |

### Cluster version 2 after 6261bab9

No change affects a row, a stored format, or the meaning of a message to 33daf671 below version 3.

| change | why version 2 is unaffected |
|---|---|
| `deleteVersion` aborts the key's transactions after the removal, instead of before | An abort writes no row that the removal reads, and only a lock can refuse the removal. |
| A dismissal and a restore suspend removals, and raise the sequencer's epoch | The first needs a bucket with a lock. The second checks the version. |
| Feeds have cursors | Without notification rules there are none, and no ID is allocated. |
| `Request.origin`, and the two new actions | Clients set the first only at version 3. `AllActions` falls back to those of version 2. |
| New fields of commands | A leader of 33daf671 refused locks in 4 kinds of command, bucket tags, a public access block and notifications from this release's command line and gateway. |
| The wait for a third witness, the cell lease and announcements | The first changes no message. The others send nothing without a cell list. |
| The names in a backup directory | 33daf671 has no such directory, and verified a file from this release. |
