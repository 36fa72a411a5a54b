# Review of versions and expiry

A model that had written none of the code read versioning, undelete, grants, lifecycle expiry, and the scans over
versions. It found no way to erase a live replica, to make `Apply` diverge, or to remove a version with a read-write key
while versioning is enabled. That is a result of reading, not a proof.

## Faults

Each test failed before its fix.

| Fault | Fix | Test |
|---|---|---|
| `undelete --at` took the newest version that was old enough. If the next one had been removed, it restored content that was already overwritten or deleted at that time. | The time must also precede the version's noncurrent date. | `TestUndeleteRestoresNoVersionThatWasAlreadyNoncurrent` |
| `undelete` took its start from the local clock. One that was ahead reverted a concurrent delete, and one that was behind skipped the mistake. | The start is the watermark and the version counter, which bound all existing IDs. [A required `--until`](bugs/undelete-skips-overwrites.md) later replaced it. | `TestUndeleteComparesUntilWithTheClusterTime` |
| After the newest version was removed, `If-Modified-Since` with its date gave 304, so a cache kept the removed photo. | The promoted row stores when that happened. Dates up to then count as outdated, except its own. | `TestDateConditionsSeeThePromotionOfAVersion` |
| A delete of `versionId=null` changed its request ID at the raise. Its retry removed a later write. | The ID never contains `null`. A DeleteObjects that lists a key both ways gives the marker a token of its own. | `TestDeleteOfTheNullVersionAppliesOnceAcrossTheRaise` |
| After the leader's death, its successor knew two clocks, and one that was a year ahead dated every object. | Leaders send their clock too, and a new leader keeps the samples of the last 10 s. | `TestOneWrongClockDatesNoObjectAfterTheLeaderDies` |
| A rule that keeps some versions expired none behind 1,000 delete markers, because it counted from the newest row. | It counts from the version upwards. | `TestVersionsExpireBehindManyDeleteMarkers` |

## Links between versions

Promotion, `if_older_version`, the expiry of a marker and the count of newer versions each used a seek, which walks any
number of tombstones inside `Apply`. A bound on that walk would differ between coordinators, because their compactions do.
Each row now names both neighbors, so all four are point reads. 551d10f has the seeks.

Three alternating runs with `-cpu 2`, on a shared 32-core machine with a load average of 57 to 348:

| Benchmark | Seeks | Links |
|---|---|---|
| `RemoveVersions`, the last after 300,000, in ms | 59.8, 58.5, 56.0 | 0.05, 0.04, 0.04 |
| `RemoveVersions`, each of those, in µs | 10.9, 11.3, 11.0 | 16.8, 16.6, 15.6 |
| `ExpireVersion`, none kept, in µs | 12.1, 10.8, 11.1 | 19.9, 20.8, 24.1 |
| `ExpireVersion`, 100 kept, in µs | 38, 50, 42 | 219, 220, 271 |

Links cost more on average, but only in removals, and expiry's pacing accounts for the count. The stall delayed every
request. A put writes no further row.

## Kept as it was

| Doubt | Reason |
|---|---|
| A CopyObject over 10 s returns no version ID | The keepalive has sent the headers, and the ID is assigned at the commit. Without a keepalive, a large copy would exceed clients' read timeouts at every attempt. A Head and the request log have the ID. |
| `mirror --skip-deletes` overwrites its copy with a promoted version | Otherwise the photo that the source serves would have no second copy. A versioned destination keeps both (`TestMirrorThatSkipsDeletesCopiesAPromotedVersion`). |
| The noncurrent date stays when the successor is removed | AWS's guide counts from the overwrite or delete, and mentions no restart. The first fix above needs that date. |
| Any writer can set a tag that a rule matches | That is the purpose of such a rule, and setting one needs `administer`. The noncurrent age still starts at the delete (`TestTagDoesNotShortenTheNoncurrentAgeOfItsRule`). |
| A leader that has never heard one of three clocks dates by the later of two | Nothing tells which is right. A late date delays expiry, an early one deletes photos, and refusing writes would make one clock an outage. |

## Comparison with AWS's documentation

The sources were the user guide's pages on lifecycle elements, delete markers, suspended buckets and conditional deletes,
and the API text in the Go SDK. No request went to S3. They agree with the code on rounding to midnight, rules with a date,
kept versions without markers, expiry and deletes in a suspended bucket, and 404 and 405 on a marker. They differ on:

- `If-Match` with a version ID. The guide evaluates conditions only for current versions. Here it guards the named one.
- A copy into a suspended bucket. The SDK's text has the version ID `null`, and here the header is absent.
- `NewerNoncurrentVersions` without a `Filter`, which S3 refuses and the gateway obeys.

## A test that first proved nothing

`TestUndeleteSeesEveryKeyOfALargePrefix` has 30,000 keys, and passed with the paging bug of [undelete.md](undelete.md) put
back. With a metadata cache of 256 MiB instead of 8, whose memtable keeps the tombstones, it restores only 10,500 and fails.

## The request paths

No fault was found in the changes of [cost-of-a-request.md](cost-of-a-request.md). A delayed `Prepare` keeps its order
and its term, which is all that R6 needs. A pooled lookup returns to its pool only after the read-ahead has ended, the
cache's keys and `ObjectInfo` copy what they take from it, and a request is encoded before its call returns.
