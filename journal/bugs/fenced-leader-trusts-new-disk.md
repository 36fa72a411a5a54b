# A fenced leader trusted a replaced disk

**Found** by reading, and shown on real processes of 33daf671. After `restore` had printed `fenced: true`, one volume restarted on an empty
disk and joined the restored cluster. The old leader, which reached only that address, acknowledged `key revoke`. The key still read photos
in the restored cluster.

**Cause.** A change needed one volume whose register named no other cluster. A disk that was never a witness has an empty register, whichever
cluster owns it, so missing evidence counted as proof.

**Fix.** The [volume lease](../volume-lease.md), which only a volume of the caller's own cluster grants. That file has the options and the costs.

**Tests.** `TestFencedLeaderRevokesNoKeyBesideReplacedDisk` and `TestFencedCoordinatorsAnswerNothingOnceRestoreReturns`, which both fail
without the lease, and `WITHOUT_OWN_CLUSTER` in `spec/lease`.
