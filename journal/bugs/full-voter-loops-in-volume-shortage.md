# Leadership looped while only a full voter reached enough volumes

Found by independent testing of a945f5c1: 38 transfers in 25 s, and no failed put. It remained from
[leadership-loops-through-full-voter.md](leadership-loops-through-full-voter.md).

**Cause.** A leader without enough volumes handed over to the full voter, which handed back because it was full.

**Fix.** A full leader hands over only to a voter whose volumes suffice for puts, if its own do. The tester's script then held.

**Test.** `TestFullVoterLeadsWhileOnlyItReachesEnoughVolumes` failed on the old logic.

**Cost.** A full coordinator leads for as long as that partition lasts.
