# A running mirror said nothing when its source enabled Object Lock

**Cause.** It read the bucket's lock only at its start. The operator learned of the unprotected copy at the next restart, which was then refused.

**Fix.** It checks every minute, and logs a warning every hour. Stopping the run was rejected: the destination would then lack the new objects as well as their locks.

**Test.** `TestLockEnabledAfterTheStartIsLoggedAndStopsNoCopy`.
