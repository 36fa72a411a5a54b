# A repeated Version 2 put reverted tags

**Found by** independent testing, as a lead. [An earlier fix](bug-repeated-version-2-put-undone.md) caused it, so dc80f07 does not have it.

**Symptom.** A put of equal content through a Version 2 URL removed the object's checksum, and tags that were set concurrently. Of
several concurrent equal puts of a new key, some got 503.

**Cause.** The put replaced the object under a condition on its ETag, which covers neither tags nor headers. It chose that
condition before it read the body.

**Fix.** The put always requires an absent key. If the key exists and is equal, it is copied onto itself, which compares the
version and the tags, and starts over after a conflict.

**Test.** `TestRepeatedVersion2PutKeepsTheChecksum`, `TestRepeatedVersion2PutRevertsNoConcurrentTags` and
`TestConcurrentEqualVersion2PutsSucceed` in `TestS3`.

**Cost.** Each Version 2 put computes a SHA-256 instead of making a lookup, and a repetition writes twice. Conflicts that last for
5 s still give 503. At cluster version 0, which has no tags, the copy can compare only the ETag.

A repetition after a change of tags gets 403, as after an overwrite. Without a token it has the same bytes as a new put, for which 200
would have to mean that the tags were removed.
