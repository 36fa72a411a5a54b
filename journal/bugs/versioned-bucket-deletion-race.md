# A read-write key deleted a versioned bucket

Found by independent testing of dc80f07.

## Symptom

In 61 of 100 races, both PutBucketVersioning and the DeleteBucket of a key without `administer` succeeded. The key could
then create the bucket again without versioning.

## Cause

The gateway checked the versioning in a read before the deletion.

## Fix

From cluster version 2, `DeleteBucket.if_unversioned` makes the state machine decide. Until the raise, the separate read
remains.

## Test

`TestDeletionOfAnUnversionedBucketIsAtomic`. `TestVersionedBucketIsDeletedAsUnversionedOnlyAtVersion1` is the counterexample for the
separate read.

## Cost

None.
