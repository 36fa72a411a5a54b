# Bucket changes and expiry took more than linear time

Independent testing of 33daf671 found three symptoms: a cold start of over 30 s near the limit of 10,000 buckets, 19 times the CPU time for
expiring ten times the versions behind delete markers, and a new lifecycle rule that waited 46 s. Reading every loop over the buckets and
over a key's versions found six causes. No fix changes a stored row.

| Cause | Fix |
|---|---|
| `Apply` rebuilt an immutable set of the versioned buckets for each change of one. A start replays those changes. | A batch reports the settings that it has changed, and readers share a concurrent map. |
| Enabling a feed added up the limits of all feeds. | The machine keeps the sum in memory. |
| Each page of a scan read all newer delete markers of its first key again. | The scan keeps that key's counts for its next page. Only a new leader or a changed rule reads them again. |
| `Apply` read up to 1,000 markers for each expiry, to count the kept versions. | The command names the kept versions once the markers outnumber them, instead of from 900 markers. Version 2 has that field. |
| The leader read all buckets' rules after each change of one. | It compares revisions in memory, and reads the changed buckets. |
| Scans took turns, and each turn can need a log entry. A new rule waited one round for each of its pages. | Every second page goes to the most recently changed rules, until they have finished a cycle. |

These are CPU times of a store in one process, from one run each on a busy machine. They show the growth, and are no benchmark.

| Work | Count | Before | After |
|---|---|---|---|
| Enabling versioning | 999 and 9,999 buckets | 0.066 and 10.6 s | 0.010 and 0.044 s |
| Enabling a feed | the same | 0.023 and 2.3 s | 0.008 and 0.097 s |
| Deleting those buckets | the same | 0.049 and 6.9 s | 0.015 and 0.18 s |
| Expiring versions behind as many markers | 10,000 and 100,000 | 0.48 and 19.7 s | 0.37 and 3.1 s |

On separate processes, 15 buckets got 1,000 rules each, and then another bucket got a rule that was due at once. In alternating runs, its
object expired after 38.5, 32.1 and 29.4 s with 33daf671, and after 0.21, 0.27 and 0.06 s with the fix. The cold start was not timed again.

## Options that were rejected

- **A set of buckets that is copied in shards** keeps the immutable snapshot, but still copies a share of all buckets. No reader needs a
  snapshot of several buckets.
- **Storing a key's counts with the cursor** would also help a new leader, but changes a row. In memory they can be stale, which is safe,
  because `Apply` evaluates each rule again. A stale count can only delay an expiry until the next cycle.
- **Putting a new scan at the front of the queue** helps only its first page. Strict priority would let one large bucket stop all others.
- **Logging progress without waiting** shortens only the turns that find nothing. A turn with 1,024 expiries takes 64 ms by design.

A scan no longer counts a version that it is expiring as a kept one. Otherwise the commands would name versions that an earlier command of
the same scan had removed, and `Apply` would refuse them.

## Tests

The tests in `metadata/scaling_test.go` count rows and allocated bytes. Without the fixes, a change of one of 3,000 buckets allocates 132 KB,
and a scan of 1,001 rows reads 8,781. The first test of `Apply`'s cost passed without the fix: its markers were due too, and were removed
before the versions. They stay only if a filter exempts them or if they are newer than the kept versions, so the test has a size filter.
`expiry/schedule_test.go` counts the turns and the buckets that are read. The sum of the feeds' limits has only a test of its value.

**Cost.** `HasVersioning` reads a `sync.Map` instead of a plain map, which was not measured. While a new rule has its first scan, the other
scans get half of the turns. Of several new rules, only the latest is preferred at a time.
