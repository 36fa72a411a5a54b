# `recover` applied entries that a later leader had discarded

Found by independent testing of dc80f07. A leader logged an overwrite or a delete that failed, and the others continued
without it. After `recover` from that leader, the key was unreadable or absent, `retained recover` printed no line, and
the release erased the acknowledged version.

**Cause.** The whole log was replayed, although the volumes had freed the overwrite. The replaced replicas entered a
deletion queue, where `Resolve` calls them live, so the tools skipped them.

**Fix.** The tools ask `Resolve` to tell queued replicas apart, and list and recover them. If a later term is known, or
the witnesses cannot exclude one, the replay stops at the first entry that commits a write which its volumes have freed,
or whose index the later term has used. A discarded delete before that point cannot be told from an acknowledged one. It
takes effect, the preview says so, and the object has a line.

**Failed attempt.** The first fix omitted every entry above the stored commit index once a later term was known.
`TestRecoverFromLaggingSurvivorPreviewsLoss` then lost an acknowledged put, because a leader that crashes has not stored
its last commit index.

**Incomplete fix.** Independent testing of it restarted the volumes before `recover`. They answered nothing without a leader,
and the discarded put was published. A volume now answers by its disk's hash, registered or not and in any cluster. If a later term is
known, a commit about which no volume answers is omitted.

**Open.** The discarded delete has an expected-failure test. In 2 of 7 independent runs at 1dd2f74, a discarded put also took effect
and was readable, and `retained recover` found the version that it had replaced. The cause was not established.

**Tests.** `TestRecoveryAsksUnregisteredVolumesAboutDiscardedPut`,
`TestRecoveryPublishesNoPutThatLaterLeaderDiscarded` and `TestReplicasInDeletionQueueAreRecovered`.

**Cost.** `retained recover` also copies the objects that were deleted within the deletion grace before the backup.
`recover` probes the old cluster twice.
