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
