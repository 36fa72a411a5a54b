# `status` showed guesses and missing figures as facts

Found by independent testing of 33daf671. After the delete of 100 MB among small objects, it showed 2.6 MiB to be freed instead of 286. A dead
former leader lagged by the whole log. Reading every figure of the text and the status page found the other rows.

| Figure | Cause | Now |
|---|---|---|
| Size of pending deletions | their count times the mean size of all replicas | only the count |
| "X in N replicas" | the bytes included deleted replicas, and the count did not | names both counts |
| Lag | a new leader starts each member's acknowledged index at 0 | `unknown` until the member's first acknowledgment |
| Bytes of a volume, and the totals | 0 without a heartbeat, as for a lost volume or after a restart of the coordinators | `unknown`, and the total says how many volumes it lacks |
| Usable space and headroom | computed from mean replica sizes | marked "about" |
| The page's counts of readable replicas | shown during the scan that divides them | marked "still counting" |

## Options for the size of deletions

| Option | Verdict |
|---|---|
| Store each replica's size in its queue entry | Exact, but not built: a new row format and more bytes for every delete, for one line of output. |
| The volumes' bytes minus 3 times the buckets' | Not built. It also counts open uploads, and is wrong during a repair or with a volume down. |
| Omit it | Chosen. The `Storage` line falls when the grace ends. |

## Tests and cost

`regressions.TestStatusDerivesNoSizeOfDeletionsFromTheirCount`, `regressions.TestLagOfADeadFormerLeaderIsUnknown` and
`regressions.TestUsageOfAVolumeWithoutAHeartbeatIsUnknown` fail without the fix. `lag_entries` can be `null`. A leader of 33daf671 still reports
the whole log.
