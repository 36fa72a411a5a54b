# A slow source, or a link under 5 Mbit/s, delayed repair

It continues [repair-livelock-on-slow-link.md](repair-livelock-on-slow-link.md).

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
A later attempt is in [repair-stalls-under-one-megabit.md](repair-stalls-under-one-megabit.md).

**Rejected.** A timeout that grows with the size would hide a silent destination for minutes. A second read beside a slow one would
double the traffic where the destination's own link is slow.

**Tests.** `TestRepairOfLargeChunksEndsOnASlowLink`, `TestRepairOfALargeChunkEndsAtTwoMegabitsPerSecond`,
`TestConcurrentCopiesDoNotFailOnASlowLink`, `TestCopyContinuesAfterItsConnectionsBreak` and `TestCopyLeavesASlowSourceAfterOneRange`.

**Cost.** A new method, without which an earlier release keeps its 15 s. A copy can stay in doubt for minutes. Reads from a
hung source can delay a volume's other copies by 5 s.
