# `retained release` left deleted content and erased completion records

Found by independent testing of dc80f07. After an interrupted release, or a delete during its preview, the command
succeeded and the replicas stayed. It also erased the only replicas of completion records that had moved after the
backup, so `status` stayed unhealthy.

**Cause.** A retaining volume confirms deletions without erasing anything, and only the command's own list or the
scrubber made up for that. The check before the release covered content but not records.

**Fix.** A volume durably records a sweep before it ends its retention, and the command waits for the sweeps of all
volumes. An object whose record is unreadable gets a line, and the release is refused until it has been reinstated. The
preview makes the same check as the release.

**Tests.** `TestEndOfRetentionErasesDeadReplicas`, `TestReleaseErasesContentDeletedAfterItsPreview` and
`TestReleaseKeepsOnlyReplicasOfCompletionRecord`.

**Cost.** Every volume resolves all of its replicas once, at up to 10,000 a second, and the command lasts that long.
