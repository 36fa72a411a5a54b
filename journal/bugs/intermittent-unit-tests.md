# Tests that failed without a fault in the product

Found by running each test many times.

| Test | Symptom | Cause | Fix |
|---|---|---|---|
| `TestUnknownVersionsAreRefused` | 22 of 2,000 runs failed. | It replaced the row cache and wrote a row without Apply while the store's workers ran, which could supply the earlier row. | It stops the workers first. 0 of 4,000 runs failed. |
| `TestWrongNodeExecutesNothingAndIsLeft` | A panic with `-count 2`. | Each run registered the same method ID. | The method is a package variable. |
| `TestCoordinatorWithoutRowDoesNotReportItsKeyAsAbsent`, `TestOutvotedLeaderReplacesItsStore` | The expected failure was missing in 2 of 614 runs. | A put returns before its commit is applied, so `removeObjectRow` sometimes removed nothing. | `stopAfterFlush` first lets a second of fake time pass, and `removeObjectRow` requires the row. |
| `TestRecoveryDoesNotTrustTermsOfRollback` | `recover` asked for `--force` in 30 of 92 runs. | It killed the nodes in map order, so a follower could become the leader first, and the refusal was right. | It kills the followers first. A second test covers the deposed leader, with `--force`. |
| `TestLifecycleUpdateThatIsNotReadBackDoesNotDenyItsEffect`, `TestEnabledFeedThatIsNotReadBackDoesNotDenyItsEffect` | No cut fell between the change and its read, in 2 of over 1,000 runs. | A new client occasionally needs fewer round trips, and the first success ended the series of cuts. | Each round trip is cut 4 times, and the series ends after 4 successes. |
| `TestPartsOnASaturatedLinkAreStoredOrRefusedBeforeTheSenderTimesOut`, and potentially every expected failure under the race detector | The race detector crashed in 1 of 46 runs. | `.ci/test-races` avoids that crash with `-cpu 1`, which `ExpectFailure` did not pass to its child process. | The child inherits `-cpu`. |

No assertion was removed or weakened.
