# One slow volume delayed all other copies

It continues [repair-livelock-on-slow-link.md](repair-livelock-on-slow-link.md).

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
