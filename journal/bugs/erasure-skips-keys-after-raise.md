# DeleteAllVersions skipped keys after a raise

**Found by** independent testing, as a lead. It was reproduced with a cluster inside a test, not on separate processes.

**Symptom.** The cluster version was raised from 0 and versioning was enabled during the call. It succeeded, and 2 of 3 objects remained.

**Cause.** The call cached the cluster version, and kept sending `IfUnversioned`. That refusal matches `ErrPreconditionFailed`, which the
call took for a version that is gone.

**Fix.** Each delete asks the router, which [never returns an outdated version](stale-version-after-raise.md). A listing at version 0 can
lack an object's `Version`, as it does for an empty one. Such a delete keeps `IfUnversioned`, and its refusal fails the call.

No other caller keeps the result of `GetClusterVersion` beyond one request.

**Test.** `TestDeleteAllVersionsFollowsARaiseDuringItsListing` and `TestDeleteAllVersionsFailsAfterARaiseIfItsListingLacksVersions`. Both fail
without the fix.

**Cost.** At cluster version 0, one more round trip to the leader per delete.
