# Repair of large chunks almost stopped on a slow link

Found by independent testing of 25e7191. At 50 Mbit/s, 9 of 40 chunks of 8 MiB were copied in 162 s, with 950 MiB of traffic.

**Cause.** 64 MiB were in flight, and each read had 5 s regardless of progress. They timed out together, and began again.

**Fix.** A volume reads 512 KiB at a time, and abandons a source only if that has answered no read for 5 s. After a batch has missed the
leader's 15 s, that destination's window shrinks to 8 MiB, and it doubles after each fast batch. The same case took 66 s and 356 MiB.

**Cost.** A chunk above 512 KiB takes up to 16 round trips and one more copy in memory.

## Later bugs

- [A slow source, or a link under 5 Mbit/s, delayed repair](slow-source-delays-repair.md)
- [One slow volume delayed all other copies](slow-volume-delays-other-copies.md)
- [A slow source made every destination suspected](slow-source-suspects-all-destinations.md)

## The window filled the link's queue

After the volume lease was added, `TestConcurrentCopiesDoNotFailOnASlowLink` failed in 9 of 60 runs, and in none of 60 before. Bisection named the lease, but
its calls only shifted the leader's pings. The volume's read window was 2 ranges **plus** the bytes of the last second. At 4 Mbit/s that is 3 ranges, or a queue of 3.1 s.
A ping follows 1 s of silence, so it sometimes missed the connection's 4 s, and all copies on that connection failed after a minute of work.

The window is now the larger of the two, which queues 2.1 s there. The unchanged test then passed 72 of 72 runs.
