# The gateway logged a connected client as disconnected

Found by independent testing, across an election.

**Cause.** A guard's refusal of a write, as for an aged signature, matches `ErrDisconnected`. If an earlier attempt had an unknown outcome, the refusal stayed wrapped, and the request was logged and counted
as `ClientDisconnected`. The client got its 503.

**Fix.** Such a request is logged with the code of its response.

**Test.** `TestGuardRefusalWithUnknownOutcomeIsNoDisconnection`.
