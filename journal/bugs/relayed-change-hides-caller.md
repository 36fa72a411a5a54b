# The log named a follower as the caller of a relayed change

**Found by** independent testing of a development build, as a lead. A client that could not reach the leader deleted a key, and the only
record had the follower's role and address.

**Cause.** A follower forwards a call over its own connection.

**Fix.** The follower logs `change relayed` with its caller before it forwards. Passing the caller to the leader would need a new wire format.

**Test.** `TestFollowerLogsTheCallerOfARelayedDelete`.

**Cost.** The follower does not wait for its log, so a kill or a blocked reader can lose that record. The leader's record remains.
