# The retry of a committed Version 2 put got 403

**Found by** independent testing of 7d63908, with an invocation ID and a change of the object between the attempts. dc80f07 does not
have this bug.

**Cause.** The comparison with the stored object, which serves senders without a token, ran before the request reached its stored outcome.

**Fix.** A put with an invocation ID skips that comparison. The cost is that another ID gets 403 even for equal content.

**Test.** `s3.TestRetriedVersion2PutReturnsItsFirstResult`.
