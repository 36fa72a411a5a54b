# A young coordinator with two damaged files exited at every start

Found by independent testing of 25e7191, which damaged `record` and Pebble's `OPTIONS` in a store without tables.

**Cause.** Such a store counts as new and is not inspected, so the error of its open was not classified as damage.

**Fix.** It is classified now. The directory is set aside, and the store begins again.

**Test.** `TestStoreWithDamagedOptionsAndNeitherRecordNorTableBeginsAgain`.

**Cost.** None.
