# A repeated Version 2 put reverted tags

**Found by** independent testing, as a lead. [An earlier fix](repeated-version-2-put-undone.md) caused it, so dc80f07 does not have it.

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

**What is open.** A retry after an overwrite or a change of tags gets 403, although its first attempt succeeded. No fix exists. Without a
token, three requests have the same bytes: that retry, a new put, and a new put whose `If-None-Match` boto3 has omitted. 200 without an effect is
wrong for the second, an overwrite destroys what the third must keep, and only a refusal is safe for all. Using the signature as the token
would acknowledge a second upload through the same URL without storing it. `TestS3/TestRetriedVersion2PutSucceedsAfterAChangeOfTags` is
expected to fail.
