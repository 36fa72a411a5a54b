# A restore can leave an unreadable chunk that `fsck` does not name

Found by independent testing of fe2d984. `status --wait` failed while `fsck` succeeded.

**Cause.** The backup has the record of a failed completion, which a later completion erased. The inventory omits the records
of open uploads.

**Open.** No fix was attempted. No content is lost.

**Test.** `TestRestoreLeavesNoUnreadableRecordOfOpenUpload` is expected to fail.
