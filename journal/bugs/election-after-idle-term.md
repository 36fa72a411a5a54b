# An election set log time back by the whole idle time

Found by earlier reviews and checks.

**Symptom.** After 20 minutes without writes, an election set log time back by as much, which extends the deadline of a request in flight.
After 24 hours that deadline exceeds what a leader accepts. A delete after 25 idle hours succeeded, so the refusal itself was not reproduced.

**Cause.** A term continues from the last entry, and an idle leader logged none.

**Fix.** The leader logs an entry at least every 15 minutes.

**Test.** `TestElectionInIdleClusterKeepsLogTime`.

**Cost.** That entry, and a write of each volume's mark.
