# A striped object could be lost with m volumes

Found by independent testing of 37b44834.

**Symptom.** An upload of 5 MiB and 20,000 bytes was reported as `STANDARD_IA` with 4+3 stripes. With 3 volumes stopped, its get broke off.

**Cause.** Conversion skipped each chunk below 64 KiB, to save padding. The last chunk of a part then kept 3 replicas, which survive 2 losses and not m. That affects about 1.6% of large objects.

**Fix.** The limit applies only to whole objects. A small chunk costs k+m records instead of 3, at most once per part. Only the leader's selection changed, because `Apply` never had the limit.

**Test.** `TestSmallChunksOfAStripedObjectAreRepairedAndRecovered`, with chunks of 1 and 100 bytes.
