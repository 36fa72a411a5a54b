# The cost of the witnesses while a coordinator is down

## Problem

While a follower restarts, the put p99 should rise by under 20%. It rose from 6.9 to 13.3 ms. A put normally waits for two
syncs in series, the replicas' and the `Commit`'s. R17 adds a third: the witnesses record an entry only after a majority
holds it.

## A register cannot be written earlier

C is down, and the leader A sends an entry to B and its position to the witnesses at the same time. Compare two runs:

1. The witnesses sync, and the power fails before B does. A never returns. B and C have lost nothing, so they must resume.
2. Everything syncs and the put is acknowledged. A never returns, and B comes back on a disk from just before the entry.
   B and C must not resume.

B, C and the witnesses hold the same bytes in both, so no rule for starting is right in both. An acknowledgment must
therefore wait for a durable write outside A and B that either began after B's sync or holds the entry itself.
`WITHOUT_MAJORITY_BEFORE_RECORD` in `spec/restart` finds the first run.

## Options

`BenchmarkFollower/restarted`, shortened to two rounds and 20,000 keys, on an idle 32-core machine with one disk. The
three variants alternated.

| option | put p99 in ms without, with the fault | rise | verdict |
|---|---|---|---|
| one witness write at a time | 5.7, 7.4; 5.5, 6.9; 5.5, 6.5 | 30, 26, 19% | replaced |
| up to four at a time | 5.9, 7.1; 5.8, 7.9; 5.8, 6.8 | 21, 36, 19% | kept |
| written while the entry replicates | 6.3, 6.4; 5.7, 6.1; 5.7, 6.2 | 2, 7, 10% | rejected: it never resumes in the first run above |

The last row confirms the cause. The first is already far below the original doubling, which was measured with up to four
benchmarks sharing the disk.

Overlapping writes gain nothing on one machine, where a witness's sync is the whole cost. On a network they remove the
wait for the previous write: with a round trip of 6 ms on the fake clock, 91 of 100 commits took over 2.2 round trips
before, and none does now. The model checks them with `OVERLAPPED_RECORDS`; a search that adds an election found no
violation in 11,329,513 states.

These were not built:

| option | objection |
|---|---|
| Witnesses store the entries, and are written early. | Safe by the argument above, and the way to reach the last row. At 25,000 puts/s the leader would send 35 MB/s more, which more than doubles its replication traffic while a member is down. Limiting it to small entries would help only a nearly idle cluster. |
| Witnesses record once that C is excluded. | B could not vouch for its own disk after a mere restart, so B and C would wait for A. |
| Witnesses answer before they sync. | A power loss makes every witness an old disk at once, and the second run above loses a put. |
