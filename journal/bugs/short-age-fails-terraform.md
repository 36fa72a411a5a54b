# A lifecycle age below a day made `terraform plan` fail

Found by independent testing of 33daf671. S3's document has only days, so `GetBucketLifecycleConfiguration` answered 409 for a rule that the
command line had given another age. Terraform reads that document when it refreshes a bucket, so every plan failed.

| Option | Verdict |
|---|---|
| Omit the rule | Rejected. It hides that objects expire, and a read-modify-write drops the rule. |
| Round down | Rejected. A read-modify-write turns 36 hours into 24, and deletes objects early. S3 has no age of 0 days. |
| Refuse such ages | Rejected. They are released, and stored rules would still fail. |
| Round up | Chosen. A read-modify-write keeps data longer. |

The cost is that an S3 client sees an age that is up to a day too long. `s3.TestS3/TestLifecycleAgesAreRoundedUpToDays` fails without the
fix. It uses the AWS SDK for Go; Terraform itself was not run again.
