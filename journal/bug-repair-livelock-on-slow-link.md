# Repair of large chunks almost stopped on a slow link

Found by independent testing of 25e7191. At 50 Mbit/s, 9 of 40 chunks of 8 MiB were copied in 162 s, with 950 MiB of traffic.

**Cause.** 64 MiB were in flight, and each read had 5 s regardless of progress. They timed out together, and began again.

**Fix.** A volume reads 512 KiB at a time, and abandons a source only if that has answered no read for 5 s. After a batch has missed the
leader's 15 s, that destination's window shrinks to 8 MiB, and it doubles after each fast batch. The same case took 66 s and 356 MiB.

**Cost.** A chunk above 512 KiB takes up to 16 round trips and one more copy in memory.

## A slow source, and links under 5 Mbit/s

One chunk still had to arrive within 15 s. Independent testing of b8afbfe also found that one source at 10 Mbit/s now delayed a repair
from 27 s to 144 s, because a source that made progress was never left.

**Fix.** Each range may come from any source. The destination prefers another source after a read of over 250 ms, and tests the slow
one with one read per 10 s. A read is abandoned only after 5 s without bytes from its source, or once later reads have overtaken it by
256 MiB. Every 5 s the leader asks whether a copy is still reading, which restarts the 15 s on both nodes.

That ended the repair at 2 Mbit/s, but 94 copies of 100 chunks failed first, because the many connections starved each other until they
were closed. A volume now requests only 1 MiB more than it has received in the last second. That left 5 failures, so it also
repeats a range up to 4 times after a broken connection.

No copy then failed at 2, 1 and 0.5 Mbit/s. At 0.5 Mbit/s with a queue of 2.4 s, one failed because the leader's connection was silent for
4 s, and the chunk was not copied within 420 s. The leader's probes timed out on that link too.

**Open.** That repeated in 1 of 2 further runs, and the other took about 250 s. The 1 MiB in flight fills the queue, the leader's connection
is closed, and the next copy starts from the first byte. Shrinking the window after a slow read was rejected without being built: a source with
a slow disk looks the same, so it would throttle repair in an overloaded cluster. Resuming a copy needs state that outlives its transaction.
`TestRepairOfALargeChunkEndsAtHalfAMegabitPerSecond` is expected to fail.

**Rejected.** A timeout that grows with the size would hide a silent destination for minutes. A second read beside a slow one would
double the traffic where the destination's own link is slow.

**Tests.** `TestRepairOfLargeChunksEndsOnASlowLink`, `TestRepairOfALargeChunkEndsAtTwoMegabitsPerSecond`,
`TestConcurrentCopiesDoNotFailOnASlowLink`, `TestCopyContinuesAfterItsConnectionsBreak` and `TestCopyLeavesASlowSourceAfterOneRange`.

**Cost.** A new method, without which an earlier release keeps its 15 s. A copy can stay in doubt for minutes. Reads from a
hung source can delay a volume's other copies by 5 s.

## One slow volume delayed all other copies

Independent testing of 4b00f39 found two regressions of those fixes. A destination at 1 Mbit/s, or one that could not dial its sources,
kept its whole share of a repair: over 120 s and 235 s, against 6 s and 8 s before. And reads from a slow source filled a destination's
read window, so last replicas with a healthy source waited behind them.

**Cause.** Only a failed copy made the leader avoid a destination, and the extensions had removed that failure. The window was one queue.

**Fix.** A copy is extended only if no unsuspected volume can take it instead, or if it has already failed on another destination, because
its sources may then be the slow side. A destination that misses the 15 s with any other copy is suspected at once. Those two cases took 16 s
and 17 s. A read that has a single source uses a window of that source.

**Rejected.** A window per source for all reads would let a slow destination request 1 MiB from every volume, which starves its connections.

**Tests.** `TestDrainAvoidsASlowDestination`, `TestCopyFromASlowSourceIsExtendedOnItsSecondDestination` and
`TestCopyOfALastReplicaDoesNotWaitForAnotherSource`.

**Cost.** A copy whose sources are all slow loses its first 15 s, and its first destination is avoided for a minute. Chunks with 2 replicas
still wait until the last replicas on a slow source are copied, which took 67 s for 22 chunks of 400 KB at 2 Mbit/s.

## A slow source made every destination suspected

Independent testing of 7383fd3 found that the avoidance failed if the volume was slow in both directions and the only source of some
chunks. After the last replicas were copied, over 200 chunks waited for it at 1.2 per second, while 4 destinations were idle.

**Cause.** Its reads timed out on every healthy destination, so all were suspected when the next pass began. Every copy was then a last
resort, which keeps its rendezvous destination and is extended.

**Fix.** A suspicion that a copy with one source causes applies only to copies with one source. The chunks with 2 replicas were then
copied within 25 s of the last replicas, in 2 of 2 runs. Test: `TestFailedCopyWithOneSourceAffectsOnlyCopiesWithOneSource`.

**Cost.** If last replicas are copied first, a slow or silent destination is detected twice, which takes another 15 s. The two cases
with a volume that only receives slowly took 31 s and 35 s, against 16 s and 21 s before.

**Rejected without being built.** If a copy with one source caused no suspicion, each batch of last replicas would wait 15 s for a slow
destination. Evaluating `isLastResort` again would help only after the suspicions expire, up to a minute later.

**Failed attempt.** A simulated cluster did not isolate this bug. The leader's probes waited in the slow volume's link queue, so its
replicas were counted as unreadable, and the passes did not run in the same order.

**Open.** A copy that has failed once is extended on its next destination, even if that is slow too. See
[bug-slow-destination-is-not-avoided.md](bug-slow-destination-is-not-avoided.md).
