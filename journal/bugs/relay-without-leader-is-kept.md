# A client kept a relay that had lost the leader

**Found by** independent testing of 270f05e4. dc80f07 has it too.

**Symptom.** A gateway reached the leader through a follower, whose own link to the leader then failed. One put got 503 after 11 s and the next
took 6 s, although the other follower reached every node.

**Cause.** The router changed its relay only if that follower's own polls went unanswered, which they did not.

**Fix.** The router tracks each follower's relayed views. It changes the relay once that has returned none for 500 ms, measured at the start of the
other follower's request. That also stops two relays from [alternating over a slow link](slow-link-changes-route.md). In the original case, no
put then failed or took over 1 s.

**Test.** `TestCallLeavesARelayThatHasLostTheLeader` and `TestCallsOverASlowLinkStayWithTheirRelay`.

**Cost.** None.
