# Large uploads that saturate a gateway's link all time out

**Open.** No fix was attempted: the bug was found too late to test one before the release.

**Found by** independent testing of 073afa6. Release dc80f07 has it too.

**Symptom.** 60 S3 clients with a timeout of 60 s uploaded objects of 20 MB through one gateway with 100 Mbit/s to the volumes. In 3 minutes
none succeeded, while the link carried the replicas of 36. With parts of 8 MiB, 26 succeeded in the first minute and at most 1 in the next two.
6 clients completed 33 uploads, and 60 clients with single-chunk puts got only success or `SlowDown`.

**Cause,** from reading the code. `Writer.Write` gives the chunks of parts and large puts no deadline in the window, so `window.acquire` never
refuses them, and the queue outgrows the clients' timeout. `checkSender` skips them too. The gateway therefore sends chunks whose sender has
disconnected, and the retries wait behind those.

**Test.** `TestPartsOnASaturatedLinkAreStoredOrRefusedBeforeTheSenderTimesOut` is expected to fail: 12 of 40 parts are neither stored nor refused
within 60 s. It passes with 20 parts. It shows the unbounded queue, but has no retries and no large puts.

**Untested design.** In the gateway only, refuse a request's first chunk as overload after a bounded wait, and drop queued chunks whose sender
has disconnected. The risk is that a single slow upload with parallel parts, which succeeds today, exhausts its retries. The command line and
the mirror must keep waiting, and a truncated body must still be reported as such.
