# One slow link kept a restarted coordinator out of the cluster

Found by independent testing of 280b577. It was caused by the [comparison of entry checksums](coordinator-outlives-rollback.md).
With 5 voters, 3,000 puts per second and one round trip of 200 ms, a restarted follower joined only once the puts had stopped.

**Cause.** A joining coordinator asks the member with the highest index about each other member whose last entry differs. Under load they
all differ, and that member is the one that answered last. The calls ran one after another, within a single timeout of 500 ms.

**Fix.** The calls are concurrent. The follower then joined after 1.4 s.

**Test.** `TestCoordinatorRejoinsUnderLoadBesideOneSlowLink`.

**Cost.** None.
