# A cluster with over 1,024 ranges of slots could not be reconciled

Found by independent testing of 37b44834.

**Symptom.** After a move of every second slot, each drop failed with `BeginDrop.slots exceeds the limit of 4096 bytes`. After a restore, `cell reconcile` failed likewise, so the restored cell stayed suspended for good.

**Cause.** The leader limits every field of a command, by default to 4 KiB. A set of slots takes up to 8 KiB, and only `BeginMove` had a higher limit.

**Fix.** All three fields with a set have it. A search for other fields that grow with the cluster found `SlotOffer.feed_ends`, whose default would have refused every hand-over beside a few thousand feeds.
Its limit now covers 10,000 feeds whose barriers name 30 cells.

**Test.** `TestAlternatingSlotsAreDroppedAndReconciled` and `TestOfferOfEveryBucketsFeedIsWithinTheLimits`.
