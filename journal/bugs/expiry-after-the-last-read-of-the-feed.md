# A fault test compared the feed with a listing while a rule still removed versions

**Found by** a run of all checks: `TestMixtureWithVersionsExpiryAndFeed` reported a version that the feed's replay had and the listing lacked.

**Cause.** The leader's log showed its regular expiry 7 s after the workload's end. The test waited only for versions whose tags the
history proves, so one whose key had also been untagged could expire between the last read of the feed and the last listing.

**Fix.** `history.Recorder.CheckExpiry` also reads the stored tags, and so requires more versions to expire. The product is unchanged.
