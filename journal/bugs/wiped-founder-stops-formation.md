# A founder that was wiped during formation left a member behind

Found by earlier reviews and checks, in `spec/formation`. It was never seen on real processes.

**Symptom.** One member entered Raft with the founder's first ID, while the others took its second. That member needed a restart.

**Cause.** Two attempts to reproduce it had failed, and the second round of reports was thought to prevent it. With that round in the
model, the hang remained: the round accepts a member without an ID, and the wiped founder can then act on reports from before the
others had recorded the first one.

**Fix.** While no member has a term, the second round requires the ID from every member.

**Tests.** `TestMemberAdoptsSecondIDOfFounderThatWasWipedDuringFormation`, with scripted peers, and `WITHOUT_CONFIRMED_ID` in `spec/formation`.

**Cost.** None.
