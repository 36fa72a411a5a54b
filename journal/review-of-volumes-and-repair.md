# Review of the volumes, repair and the recovery tools

A reviewer who wrote none of it read `chunkstore`, `volume`, `repair`, `liveness`, `placement`, and the backup, `fsck`,
`retained` and health code in `admin`, and compared them with R7, R20 to R22 and the deadlines for scrubbing and erasure.
Each fault below was reproduced before its fix, unless it says otherwise.

## Fixed

**Transient read errors erased the last replica of a live key.** A replica without a readable footer is resolved without
its owner, on the assumption that an audit has marked it as damaged if a row names it. The store requested that audit only
if the loss of the footer was what made the replica damaged. So a read error in the payload, and 2 s later one in the
footer, left it unreported and unaudited. Every voter called it dead, and the volume erased it and only then requested the
audit. A majority (R20) does not help, because all voters answer the same wrong question.

Now the audit comes first. The store remembers the damaged replicas for which it has requested one, and "dead" for any other
replica without an owner only requests an audit. The simpler option was to request one for every unreadable footer once per
process. It would take a volume with one unrepairable replica out of service for a scan after each restart.

**An under-replicated chunk waited for a whole drain or rebalance.** Only a newly lost volume interrupted a less urgent
pass. If the last chunks of a lost volume failed, for example while their source rebooted, the next job began, and the retry
waited for its end. With a pass of one day, the urgent job ran once in 12 hours. Now a retry interrupts a pass that has run
for 5 minutes and for 20 times as long as the failed one. Interrupting whenever the backoff allows would let one chunk that
is lost for good stop every drain. The cost is that an interrupted rebalance repeats its preview.

**A volume in a restart loop was never repaired.** Downtime added up across returns, but the voters' confirmation needed 4 s
without one. A volume that was up for 1 s and down for 3 s kept all 52 of its replicas after 12 minutes, and the units
restart after 2 s. The confirmation now adds up too. It falls while only the leader misses the volume, so that restarts of
other voters do not add up to a majority.

**The leader alone could declare a volume in audit lost.** The other voters' views said only whether a volume serves reads,
which none in audit does. After a restore that is every volume. Routes now tell the two apart. A voter of the first release
still does not.

**Deleted bytes stayed for up to a week, unreported,** in two cases. A neighbour on the page had a read error when it should
have moved, and then recovered. Or the segment could not be opened, so that punching it did nothing. A recovered record now
queues its pages again, and an unopened segment stays queued for the next start.

**A repeated `retained reinstate` brought back a deleted key,** after an interruption between its put and the removal of
the recovered copy, or after another `retained recover`. An absent key does not say whether it was never put or was deleted.
Each line now creates a marker in the recovery bucket between the transfer and the commit, and a marked line writes nothing.
The cost is that an interruption between marker and commit makes the operator delete the marker. Removing the copy first
could lose the object, and an idempotency token lasts only 15 minutes.

**A backup could come from an unverified or differing follower** (found by reading). Verified coordinators now exclude the
others. If none is verified, as after a restore, the leader and the followers that do not differ from it remain.

**Removing a volume whose `chunks` is a symbolic link removed only the link.** The segments are now deleted through it first.
Emptying the link's target would also delete files that are not the store's, so the index, which has no content, stays there.

**`status` was healthy whenever a volume in a restart loop was up.** After 5 outages without 32 s of uptime between them, it
is now a problem until it has been up that long. A threshold on the accumulated downtime would also flag one long reboot.

**A restart reset the age of unerased bytes.** The checkpoint now has the minute of each segment's oldest removal, as a number
that the first release ignores.

## Not fixed

These come from reading.

- `status` shows no accumulated downtime, and misses a restart loop with over 32 s of uptime. Each return also makes the
  volume active again, so a large one is repaired only in short intervals.
- During a retention, `fsck` calls a key lost whose replicas all moved after the backup. The procedure for a restore
  recovers such keys before it deletes any, and the release refuses while they are unreadable. Telling them from keys that
  were deleted after the backup needs a search of the retained replicas for each chunk.
- The verification of a backup decodes the rows but does not add them up (R19). While no majority decides a difference, the
  backup has the leader's side of it.
- Reads that hang in one part of a disk are not noticed while the probe's page works, until the scrubber is overdue.

## Refuted by reading

- A crash between moving a chain and punching it loses nothing: a checkpoint precedes each punch, the checkpoint lists every
  segment with a backlog, and recovery adopts a copy whose source is gone.
- The scan for live pages cannot miss a record on a page with garbage, because a batch is indexed at once and shares no page
  with another.
- The count of chunks that share a domain is never too low, so the maintenance preview may skip its scan when it is 0.
- Second copies in a mass outage cannot gather a chunk in one domain: the rule for all names refuses the last step.
- A removed volume that retains replicas or is ahead erases nothing.
