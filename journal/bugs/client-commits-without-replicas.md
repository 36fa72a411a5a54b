# A client's secret could commit a key without replicas

Found by earlier reviews and checks. A modified client sent invented votes, and its key was then listed but unreadable.

**Cause.** Votes reach the leader through the client, and nothing proved their origin.

**Fix.** From cluster version 2 on, a volume signs each vote with an HMAC whose key is its disk ID, which clients do not have.
The leader removes the votes without a valid signature, so the commit aborts. It logs no signature. The reply to `Begin` requests the
signatures, because an earlier leader refuses the field, and a volume can learn of the raise late. Polling the volumes instead
would add a round trip to every put.

**Tests.** `TestClientCannotCommitWithInventedVotes` and `TestPutWithUnsignedVotesSucceedsAcrossTheRaise`.

**Model.** `write.invented_votes` in `spec/`.

**Cost.** Each chunk takes 9 bytes per vote, one HMAC on each volume and three on the leader; the effect on throughput was not measured.
A put that spans the raise is staged again. Views reveal a 63-bit hash of the 128-bit key.
