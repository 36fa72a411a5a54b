# A restore left an unreadable chunk that `fsck` did not name

Found by independent testing of fe2d984. `status --wait` failed while `fsck` succeeded.

**Cause.** The backup has the record of a failed completion, which a later completion erased. The inventory omitted the records
of open uploads.

**Fix.** The inventory lists them as part 0, and `fsck` names the upload to abort. They count as no content, so they neither make a key
lost nor block `retained release`. Freeing such a row automatically was rejected, because it would change `Apply`.

**Test.** `TestUnreadableRecordOfOpenUploadIsReported`.

**Cost.** `status` reports the chunk until the upload is aborted or expires.

**Review.** The test used to require that no chunk is unreadable, and now accepts one that `fsck` names. No promise requires more. A restore
returns rows whose replicas were erased since the backup, as it does for deleted keys, so `status` is right, and `fsck` now agrees with it.
The record holds no content. `TestUploadWithUnreadableRecordCanBeCompleted` shows that the upload still completes with the right bytes, which
also removes the chunk.
