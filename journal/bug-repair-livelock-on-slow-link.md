# Repair of large chunks almost stopped on a slow link

Found by independent testing of 25e7191. At 50 Mbit/s, 9 of 40 chunks of 8 MiB were copied in 162 s, with 950 MiB of traffic.

**Cause.** 64 MiB were in flight, and each read had 5 s regardless of progress. They timed out together, and began again.

**Fix.** A volume reads 512 KiB at a time, and abandons a source only if that has answered no read for 5 s. After a batch has missed the
leader's 15 s, that destination's window shrinks to 8 MiB, and it doubles after each fast batch. The same case took 66 s and 356 MiB.

**What stays open.** One chunk must still arrive within 15 s, which takes 4.5 Mbit/s for 8 MiB. A longer timeout would delay the
choice of another destination when one is silent. It was not tried.

**Tests.** `TestRepairOfLargeChunksEndsOnASlowLink`. `TestRepairOfALargeChunkEndsAtTwoMegabitsPerSecond` is expected to fail.

**Cost.** A chunk above 512 KiB takes up to 16 round trips and one more copy in memory.
