# `recover` applied entries that a later leader had discarded

Found by independent testing of dc80f07. A leader logged an overwrite or a delete that failed, and the others continued
without it. After `recover` from that leader, the key was unreadable or absent, `retained recover` printed no line, and
the release erased the acknowledged version.

**Cause.** The whole log was replayed, although the volumes had freed the overwrite. The replaced replicas entered a
deletion queue, where `Resolve` calls them live, so the tools skipped them.

**First fix.** The tools ask `Resolve` to tell queued replicas apart, and list and recover them. If a later term is known, or
the witnesses cannot exclude one, the replay stops at the first entry that commits a write which its volumes have freed,
or whose index the later term has used. A discarded delete before that point cannot be told from an acknowledged one. It
takes effect, the preview says so, and the object has a line.

**Failed attempt.** The first fix omitted every entry above the stored commit index once a later term was known.
`TestRecoverFromLaggingSurvivorPreviewsLoss` then lost an acknowledged put, because a leader that crashes has not stored
its last commit index.

**Incomplete fix.** Independent testing of it restarted the volumes before `recover`. They answered nothing without a leader,
and the discarded put was published. A volume now answers by its disk's hash, registered or not and in any cluster. If a later term is
known, a commit about which no volume answers is omitted.

**Remaining cases.** A discarded delete still took effect. So did a readable discarded put, in 2 of 7 independent runs at 1dd2f74. The
probe took a replica that was merely staged for proof of a commit, so the result depended on whether the volumes had freed it before
the other coordinators were lost. The logs of those runs are gone, but a test that loses the coordinators at once has that result
every time.

**Final fix.** A new leader at once records on the volumes where each of the last 1,024 terms ended, by term ID. The volumes keep that
record across a move, for a repeated recovery. `recover` applies a term exactly up to its recorded end. Without one,
[the rule of the first fix applies](recover-omits-acknowledged-write.md).

**Cluster version 0.** Independent testing of 4ac33b8 repeated a recovery at version 0, and the second applied a discarded delete.
That version has no term IDs, so no end was recorded, and the first recovery had reset the witnesses. Its terms are now recorded by number.
The rows of that version are frozen, so a coordinator keeps these ends in memory, and a volume keeps those that a later record omits.
The test is `TestRecoveryAtVersion0AppliesNoWriteThatLaterLeaderDiscarded`.

**Many elections.** Independent testing of the fix for acknowledged writes had a survivor miss 66 elections. The record then held 64 terms, and an
unforced `recover` applied a discarded delete. The limit is now 1,024, and a missing end no longer passes silently: if the witnesses or
the record show a later term, `recover` refuses to apply a change without proof, unless it is forced. The tests are
`TestRecoveryAppliesNoDiscardedDeleteAfterManyElections` and `TestRecoveryWithoutRecordedTermEndNeedsForce`.

**No evidence.** Independent testing of 32c88319 ran an unforced `recover` after a restore of a dc80f07 cluster, and a discarded delete took
effect. The restore had reset the witnesses, and the rule asked for evidence of a later term. It now asks for proof of each applied change:
a mark or a recorded end that covers it, or a log that has the last term. That takes a voter that is the sole one or that the witnesses confirm, and no
volume that knows a later index. A recorded end now also overrides the witnesses, which need not know a term that every voter has stored.
The tests are `TestRecoveryWithoutEvidenceOfLaterTermNeedsForce` and `TestRecoveryFromSoleVoterNeedsNoForce`.

**Open.** With `--force` or `--skip-fence`, no reached volume may know where the term ended. No rule is right then. Let a leader append a
delete and crash before it stores another commit index. In one history a follower had stored the entry and the delete was acknowledged. In
the other none had, and the next leader served the key. The survivor's directory is the same in both, and no volume that knows
the outcome answers, so `recover` gives both the same result. Omitting such entries was tried, and
[lost acknowledged writes](recover-omits-acknowledged-write.md). `recover` therefore keeps them, subject to the probe, and its preview
counts them. `TestRecoveryWithoutVolumesAppliesNoDiscardedDelete` is expected to fail.

**Tests.** `TestRecoveryAppliesNoWriteThatLaterLeaderDiscarded`, `TestRecoveryKeepsLastAcknowledgedWriteOfDeposedLeader`,
`TestRecoveryAsksUnregisteredVolumesAboutDiscardedPut`, `TestRecoveryPublishesNoPutThatLaterLeaderDiscarded` and
`TestReplicasInDeletionQueueAreRecovered`.

A review found a case that needs no flag, and reproduced it with a cluster inside a test. If every voter stores a term, its election and its
commits need no witness. While all volumes are down, none then learns of that term, and an old copy of the deposed leader's disk passes
for the last leader's. The volumes and that directory are again the same as after an acknowledged delete. From cluster version 2, such a write
[needs `--force`](recover-trusts-old-copy.md).

**Model.** `spec/recover`, without the probe.

**Cost.** `retained recover` also copies the objects that were deleted within the deletion grace before the backup. `recover` probes the
old cluster twice, and needs `--force` if the survivor's last changes have no proof, which is common when it follows another restore or recovery.
The record takes up to 25 KB on each volume.
