# Writes with one signature

A retry without `amz-sdk-invocation-id` was a new write, so a delayed first attempt
[applied an acknowledged write again](bugs/presigned-write-applied-twice.md). Such attempts share only their signature. But S3 lets a
presigned URL be used again, and requests that are signed in one second are equal. "Put, delete, delayed put" and "put, delete, a new use
of the URL" therefore have the same bytes. The first must not apply, and the second must not succeed without applying. Only a refusal is
right for both.

## What a repetition gets

| Option | Result |
|---|---|
| The stored outcome, as under an idempotency token | Put, delete and the same put acknowledges a photo that is not stored. `WITH_REPLAYED_SUCCESS` in `spec/replay`. |
| Always a refusal | A retry after a lost response fails, although the photo is stored. |
| Success if the key has the version that the first attempt wrote | Refuses a URL whose object was stored again with equal content. |
| A second write on the condition that nothing has changed | A delayed attempt adds a version, which outlives the delete of the acknowledged one. |
| A 307 to the same URL with a nonce, which only a live sender follows | It would tell the two apart. But `curl -f` exits with 0 on a redirect that it does not follow, so a script would lose its upload. Not built. |
| **Success if the key is as this write would leave it, else a refusal** | Chosen. It compares content, checksum, headers and tags, and evaluates the write's condition first, so one of two uses with `If-None-Match: *` gets 412. |

A success without a write must still abort the key's undecided puts, or an abandoned one replaces the confirmed object. The delete of a
version that cannot exist does that at cluster version 2. Without it, `TestAbandonedPutDoesNotUndoConfirmedRepetition` fails.

The refusal is 403 for a URL or form, which applications already answer by presigning again. It is 503 for a signed header, because
clients sign each retry anew.

## Recognizing a repetition

| Option | Result |
|---|---|
| A flag in the reply, set when the outcome was stored | It is also set when the client repeats its own call after an election, or the leader has committed by a poll. A leader of the previous release never sets it. |
| Asking for the stored outcome first | One more log entry for every write, and concurrent attempts both find none. |
| **A random call ID in `source_version_id`** | Chosen. Cluster version 2 stores that field with every success, so no message or rule changes. A copy takes its source's version from its own read instead. |

A refusal stores no call ID, and a stored 412 or `NoSuchBucket` can be outdated. Evaluating the write again without a token leaves its
success unrecorded (`WITH_UNRECORDED_REEVALUATION`). A signature therefore yields a sequence of 16 request IDs. After a refusal, the write
reads the further outcomes, and runs under the first ID that has none.

## Equal requests of one second

Test suites and scripts do put, delete and put a key within a second, and minio-go then sends equal requests. A repetition whose
signature is under 2 s old is therefore a new write. That age is checked after the write has its position (R23), so a paused gateway lets
no old request pass. Comparing the arrival times of the two requests would need no right clock, but a retry and the delayed attempt
can arrive together: they did in the reproduction.

## Costs and limits

- For 15 minutes, the same URL with the same bytes is refused once its key has changed. A signer whose clock is 2 s wrong gets that
  refusal for equal requests of one second too, and so does a Version 2 URL, which has no date.
- A repetition adds no version. The exception is a Version 2 upload, whose first repetition still copies its object onto itself.
- A first use costs no further call, but its outcome is kept for 15 minutes, like that of an AWS SDK. A write that is refused for another cause than its
  condition is sent twice.
  In 4 alternating runs of 5 s, S3 puts of 4 KB reached 11,318 to 12,421 per second before, and 11,972 to 12,459 after. That is too short to show the
  cost of keeping the outcomes.
- A repetition of a bucket's setting is refused without a comparison.
- The creation of an upload, its completion and its abort use no signature. The first only adds an upload, and the others apply once by its ID.
- Outcomes are not renewed during a slow body, which would make a body of up to 8 MiB fail after 30 minutes.
- Testing found that [an MD5 was taken for the content](bugs/repetition-confirmed-by-md5.md), and [three further gaps](bugs/signed-write-applied-again.md).
- Not covered: attempts that are over 15 minutes apart or under 2 s after the signature, clients that sign each attempt again, and a
  delayed attempt of a write that never succeeded.
