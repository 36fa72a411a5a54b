# The mirror copied a lost delete of a busy key

**Found by** independent testing, as a lead. It was reproduced with a cluster inside a test, not on separate processes.

**Symptom.** A key changed during two reads, and a rollback undid the delete that the third had seen. The destination lacked the key until its
next visit, which `--once` can leave to the next run.

**Cause.** The third read [had no confirmation](mirror-deletes-after-rollback.md), so that a busy key is copied at all.

**Fix.** An absence always needs a confirmation. Each failed one has seen an object, so a further read ends the visit unless the key is
deleted again.

An object from the third read stays unconfirmed. The source has committed it during the visit, which is all that a visit promises, and it is
newer than the state that the rollback leaves. The next visit replaces it with the state that a confirmed read would have copied. If deletes
are skipped and that state is an absence, the destination keeps the object, as it keeps any deleted one.

**Test.** `TestDeleteThatIsRolledBackAfterTheLastReadOfABusyKeyIsNotCopied`, which fails without the fix.

**Cost.** More reads of a key that is put and deleted continually.
