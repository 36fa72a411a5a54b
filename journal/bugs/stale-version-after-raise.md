# A client used the previous cluster version for a moment after a raise

Found by independent testing of 6dda650. For up to 0.5 s after the raise from version 0, a gateway answered that an acknowledged
lifecycle rule did not exist, and refused a put with tags.

**Cause.** The client caches the cluster version for up to 2 s. Two of its 11 uses had their own correction for that, of which
[one](upload-after-raise-has-no-record.md) had been added for the same cause.

**Fix.** Each caller of `Router.GetClusterVersion` names the version that it compares with, and the router asks the leader before it
returns a lower one. That replaces both corrections.

**Test.** `TestCallRightAfterRaiseUsesTheNewVersion`.

**Cost.** Until the raise, one more round trip to the leader for each call that depends on a later version: at version 1 a copy of a
version under a token, the deletion of a bucket and a put with over 8 KiB of headers, and at version 0 also each put under a token.
