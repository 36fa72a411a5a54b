# The API at its limits

A model that had not written the code compared docs/s3.md and docs/client.md with the source and with a local cluster,
using the AWS CLI, boto3, rclone, s5cmd, minio-go and the Go client. Each defect had a failing test before it was fixed.

## A conditional put through minio-go overwrote its key

Above 16 MiB, minio-go sends `If-Match` and `If-None-Match` only in CreateMultipartUpload. The gateway read them only in
CompleteMultipartUpload, so a create-only put of 17 MiB succeeded on an existing key.

| Option | Result, by reasoning |
|---|---|
| Answer 501 | Safe, but minio-go then has no large conditional put |
| Evaluate the condition when the upload is created | Two concurrent create-only puts both succeed |
| Encode it in the upload ID | ListMultipartUploads would return another ID, without the condition |
| Evaluate it in the state machine | Coordinators of different releases would diverge |
| Store it with the upload, and let the client copy it into the completion (chosen) | Atomic, and no log entry changes its effect |

Older coordinators keep the field as an unknown one; a new client's condition held against them. An older gateway still
ignores the condition of an upload that it creates or completes.

## Lists of access keys and buckets exceeded a message

Each list was one message of at most 16 MiB. It failed with 257 keys of 1,000 grants, or 257 buckets with 64 KiB of CORS
rules, although a cluster admits 10,000 of each. Every gateway needs the first list, and fsck and backup the second.

Both now come in pages of 8 MiB, and fsck and backup omit the CORS rules. Pages by count would have to be as short as 200
entries, which is 50 calls per second and gateway for 10,000 ordinary keys. A gateway must still read all keys within 2 s,
which is unlikely at the extreme of 10,000 keys with 1,000 grants each, about 670 MB. That was not tried.

## An expired lease failed every retry

A client that paused for a minute before the last command of a large put or a part got a refusal, which became the stored
outcome of its idempotency token.

| Option | Result, by reasoning |
|---|---|
| Do not store that refusal | Coordinators of different releases would diverge |
| Move on to a second request ID, as a copy does after a conflict | The first outcome expires before the second, so a late retry could apply again |
| Always renew the lease before the last command | One more Raft round for every part |
| Fix the command's deadline, then renew a lease that is older than 30 s (chosen) | The deadline passes before the lease ends, and that refusal is not stored |

## Smaller defects

- `CreateAccessKey` ignored its idempotency token, so a retry left a second valid credential.
- After an upload of the parts 2 and 5, GetObjectAttributes listed those numbers, but `partNumber=2` returned part 5.
  Both now count from 1. Changing the get instead would break downloaders that request 1 to the part count.
- An empty last part came with the checksum of the whole object, and boto3 rejected it.
- A Go put with a checksum above 64 bytes was retried for 3.5 s and ended with `ErrUnavailable`.

## What held

- Listings and deletes of 1,000 and 1,001 keys of 1,024 bytes with nearly 8 KiB of headers; 1,001 open uploads.
- Uploading and listing 10,000 parts of one byte, and parsing their completion.
- The limits of metadata, headers, part size, CORS rules and presigned expiry, at their value and one beyond.
- 160 races of DeleteBucket with four kinds of write: no acknowledged object was lost and no upload remained.
- Retried copies whose source changed between one chunk and several, and a retried completion after a delete.

The limits of 5 GiB and 100 GiB were not reached, for lack of disk space.

## Left as it is

| Finding | Why |
|---|---|
| DeleteObjects refuses a key with a control character, and s5cmd cannot parse a listing that has one | XML 1.0 cannot hold it. `aws s3 rb --force` removes such keys. |
| A request may sign at most 512 headers, and 2 KiB of metadata can have more names | The error names the limit |
| A header of 33,000 bytes is accepted | The limit of 32 KiB has one read buffer of slack |
| `SetBucketCORS` with more than 16 MiB gives `ErrUnavailable`, not `ErrInvalidArgument` | The message names the size, and nothing changes |
