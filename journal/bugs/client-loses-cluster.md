# A Go client never found its cluster again

Found by independent testing of dc80f07.

**Symptom.** Every call failed if the client had been idle while all coordinators were replaced, or if the volumes had got new
addresses in a restore.

**Cause.** A router learns members only from the coordinators that it knows. It recognized its volumes in a restored cluster only by
their addresses.

**Fix.** After 1 s without a leader, a router asks 3 of its volumes for the recorded voters. Views name a hash of each volume's disk
ID, by which a router also recognizes it.

Hints from the removed coordinators were rejected because the manual stops them, and periodic polls because they miss a paused client.

**Tests.** `TestIdleClientFindsCoordinatorsThatHaveReplacedAllOthers` and `TestClientFollowsRestoreOfVolumesWithNewAddresses`.

**Cost.** 3 small calls per second from each waiting client while there is no leader.
