# Leadership moved back and forth through a full coordinator

Found by independent testing of 6093c88 and 39196a9, and also in dc80f07. Leadership moved about once per second. No put failed.

**Cause.** A leader hands over to a voter that reaches more volumes, and a full leader hands over to any voter that is not full.

**Fix.** Of equal voters, a leader prefers one that is not full. That left the case in which the full one reaches the most volumes, so a leader
that can still write now ignores full voters. One that cannot write still hands over to a full voter if no other reaches enough volumes.

**Tests.** `TestLeaderWithoutVolumesPrefersVoterThatIsNotFull` and `TestLeaderDoesNotHandOverToFullVoterThatReachesOneMoreVolume`.

**Cost.** A volume that only a full coordinator reaches counts as down.
