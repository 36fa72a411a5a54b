# Testing an upgrade against the real previous release

## Problem

R18 promises that a cluster at version 0 behaves like the first release. Tests that fake an old node inside the process
share the new code's mistakes.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Source of the old binary | Commit it, download it, or build it from the history | Build it: 17 s here, and nothing to trust. A source archive skips the test; `.ci/run` passes the binary in, so it cannot skip. |
| Comparing state | A digest, the dumps of stopped members, or checkpoints of running ones | Checkpoints. The first release serves no digest, and members stop at different indexes. The workload pauses, and all members are asked until their indexes agree. Rows are compared as bytes, because a dump omits secrets and unknown fields; the delta log is compared as its sum. |
| Failed requests | Read them from the history, or wrap the store | Wrap it. The history hides a failure that a retry repairs, and records no part uploads. |
| An old gateway after the raise | Serve it, or refuse it | The cluster refuses it. The test keeps it under load across the raise, counts its errors as unknown outcomes, and checks the history. |

One run makes about 40,000 requests and 30 restarts. It took 179 s beside a load average above 100, and 187 s on 2 cores.
Most of that is `status --wait`, which observes health for about 3 s after each restart.

## Found on the way

The first run of the last step showed an old gateway's delete succeeding after the raise: reads were checked against the
caller's version, and mutations not yet. The test's own first pattern for a refusal missed the wording that an empty old
volume logs.
