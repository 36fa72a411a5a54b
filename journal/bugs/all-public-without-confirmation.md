# `bucket policy set --all-public` asked for no confirmation

Found by independent testing of 33daf671. One mistyped bucket name published every photo in it, which removing the policy cannot take back.
The command also rejected `--yes`, which the other dangerous commands need.

It now previews the bucket's number of objects and asks, unless every key is public already, so a script that repeats the setting keeps
working. A prefix needs no confirmation, because it names what it publishes. The cost is that a script that first publishes a bucket must pass `--yes`.

`test.TestPublishingAWholeBucketNeedsConfirmation` fails without the fix.
