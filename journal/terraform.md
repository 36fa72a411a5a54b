# What Terraform's bucket module needs

`terraform-aws-modules/s3-bucket` sets tags, default encryption, ownership controls and a public access block. The gateway refused all four
with 501. Answering 200 without an effect would have passed `apply`, but `plan` reads each setting back, and a block that blocks nothing is worse than none.

| Setting | Choice | Rejected |
|---|---|---|
| Public access block | Stored in the bucket's record. `Apply` refuses a policy under `BlockPublicPolicy`. `Bucket.GetPublicPrefixes`, which the public lookup calls, is empty under `RestrictPublicBuckets`. | A check in the gateway: it races with `PutBucketPolicy`, and misses the command line. Deleting the policy: Terraform would see drift, and S3 keeps it. |
| `BlockPublicAcls` | The gateway refuses `public-read`. That ACL is never stored, so the check needs no atomicity, and other writes pay nothing. | |
| Tags | Pairs of key and value, at most 80 KiB. | The URL encoding of objects' tags: 50 tags can take 230 KB, and with CORS rules and a policy the record would exceed the 257 KiB that cells exchange. |
| Default encryption | Only `AES256`. `BucketKeyEnabled` and a blocked `SSE-C` change nothing, and are stored so that they read back. | Accepting `BlockedEncryptionTypes: NONE`, which would promise SSE-C. |
| Ownership controls | Only `BucketOwnerEnforced`, which a new bucket reports, as in S3. One bit records a deletion, after which the get fails as in S3. | A constant answer, which no deletion would ever change. |
| `CreateBucket` with tags, for an existing bucket | 409, also in `us-east-1`. | 200 without the tags. |

The block and the policy are in one record, so a cell receives both or neither, and the lookup reads both at one applied index.

Two things were not expected:

- The module always reads `aws_caller_identity`, whatever the provider's `skip_*` options say. The gateway therefore answers STS's `GetCallerIdentity`.
- From version 6.23, the provider prefers S3 Control's API for tags, whose host name starts with the account ID. With `skip_requesting_account_id` it uses `GetBucketTagging`.
  S3 Control was not built.

## The run

Terraform 1.11.4, the AWS provider 6.46.0 and the unchanged module 5.18.0 ran against a cluster of 2 cells. One bucket was private, with tags, versioning, CORS, a lifecycle rule,
encryption and ownership controls. The other had a public policy, a bucket key and blocked SSE-C. `apply` created 11 resources, `plan` found no change, a changed tag applied, `plan` again
found none, and `destroy` removed all 11. The lifecycle resource took 55 s, and every other at most 1 s. The provider is a 300 MB download, so CI runs only the SDK's tests in `test/s3/bucket_attributes_test.go`.
