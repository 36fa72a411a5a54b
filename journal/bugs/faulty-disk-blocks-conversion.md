# One faulty disk kept chunks from being converted

Found by the [review of stripes](../review-of-stripes.md): 18 of 60 chunks stayed replicated beside a disk that corrupted writes. A failed verification counted against the verifier,
so each retry ranked the same destinations.

| Option | Result |
|---|---|
| The verifier names the fragment in its reply | It needs a reply that is neither an error nor a verification. It also cannot tell a hung disk from its own slow link. |
| **After a failure, the leader has each destination read its own fragment** | It uses `CheckReplicas`, and costs nothing while verifications succeed. The verifier is blamed only if all confirm. |

Conversions and copies then avoid that volume for a minute, so other chunks do not each waste an attempt. Placement used to fall back from the preferred volumes to all of them, so one slow
volume would have brought the faulty one back. It now gives up slowness first, then suspicion, and the chunk's own failures last.

A wrong fragment with a valid checksum, which faulty memory could produce, still counts against the verifier.

`stripes.TestConversionAvoidsAVolumeWhoseFragmentsFailVerification` fails without the fix.
