# A coordinator that reached no volume stopped a running majority

Found by independent testing of dc80f07.

**Symptom.** With one coordinator down, a follower that had the longer log and reached no volume blocked every election. A leader in
that position could not hand over.

**Cause.** Only that member could win, but it could not record its term. As the leader it could not commit the entries that a transfer
waits for.

**Fix.** A write to the witnesses that takes over a third of the election timeout is also sent through the other voters, and at once
while only that path works. The member wins, commits, and then hands over for lack of volumes. The witnesses receive the same writes,
so `spec/restart` is unchanged.

Letting a transfer ignore uncommitted entries was rejected. If the witnesses are really gone, it would trade a leader that still
serves reads for none.

**Tests.** `TestFollowerWithLongerLogAndNoWitnessesBlocksNoElection` and `TestLeaderWithoutWitnessesHandsOverWhileMemberIsDown`.

**Cost.** Witnesses that are slower than 0.17 s get each write from several voters.
