# `rclone copy --metadata` failed once its source was converted

Found by independent testing of 37b44834.

**Cause.** The client passes on the class that a head has reported, and the gateway answered a write with `STANDARD_IA` with 501. A lifecycle rule thus broke copies that had worked.

**Fix.** A write accepts that class, and stores replicas, as it does for `REDUCED_REDUNDANCY`. The object reports `STANDARD` until a rule converts it.

**Test.** `TestS3ReportsStorageClassOfConvertedObjects`.
