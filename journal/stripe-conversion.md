# Converting chunks to stripes

A conversion is the only operation that frees every replica of a live object. R29 has its rules.

## Each rule has a counterexample

[The model](../spec/stripes/model.pml) searches 3.9 million states in four runs. Each of these 17 variants violates a property:

| Variant | Result |
|---|---|
| A new leader commits on the votes. Verification checks only each fragment's own checksum, only the data fragments, or a cache. | A row names wrong bytes. |
| A reconstruction is not compared with the row's checksum. | The same. |
| Replicas are freed when the commit is proposed. A conversion has no `Prepare`. `Resolve` ignores fragments. | A row names freed bytes. |
| The commit creates a row, or ignores the write ID. | A deleted or overwritten object returns. |
| Replicas are freed after the grace period alone, or after any later backup. `Resolve` ignores former replicas. | The latest backup names freed bytes. |
| The commit accepts a striped row, or releases the names of its `Prepare`. A delete ignores former replicas. | Bytes leak. |
| Recovery groups fragments by transaction. | After a repair, enough fragments exist but are not found. |

The model omits placement, readers, R12, R20, cells and the restore itself. `test/stripes` and the simulation run those.

Other systems have met several of these. MinIO healed wrong shards after [nonzero padding](https://github.com/minio/minio/pull/13803). SeaweedFS
[mixed two encodings](https://github.com/seaweedfs/seaweedfs/pull/9880), [deleted the source before verifying](https://github.com/seaweedfs/seaweedfs/issues/9490) and
[could destroy a volume by converting it twice](https://github.com/seaweedfs/seaweedfs/pull/9939). HDFS added [validation of reconstructions](https://github.com/apache/hadoop/pull/2585).
Because an update of the library could change the parity, a process checks golden vectors at its start, which takes 0.3 ms.

## Decisions

- **Former replicas stay in the row.** The first design had a third deletion queue that waited for a backup. A delete would then have had to search that queue to meet the erasure deadline. With the names in the row, a delete
  releases them, and `DropFormerReplicas` moves them to the existing queue.
- **Each volume fetches its own fragment.** The leader handles no content, and volumes still cannot write to each other. At first it also computed that fragment, so a conversion to 8+3 sent 6.3 times the chunk.
  Now [the source does](stripe-speed.md#the-source-encodes-the-fragments).
- **The commit names its verifier,** so that Apply can check that it is outside the stripe.
- **A range fetches the block checksums with one more read.** The design kept them for the whole download. That state was left out.
- **Conversion pauses only while repair is copying.** Pausing for any backlog would let one chunk without a destination stop it for good.
- **A chunk gets 3 attempts,** and its rule is then scanned again within an hour. A failed conversion loses nothing.
- **Expiry and the drop of a slot count a stripe as one row for every 3 names,** because each name is a row of a deletion queue. That is up to 5.
- **Transitions have their own scans.** A first conversion takes an estimated 8 to 17 days at full size, and must not delay an expiry.

## Evidence and gaps

The fault simulation passed 59 seeds with five shapes. Tests on real processes then found two bugs that it and the model had missed:

- **A backup freed the last copy.** After the loss of more than m fragments, the former replicas were intact, and the next backup dropped them. The model allowed that, because it is beyond the fault bound.
  The leader now skips a stripe whose margin is below 2, and [has the fragments read](bugs/former-replicas-ignored.md) to find that out.
- **Recovery called an upload incomplete** after drains had moved its completion record and 4 to 7 of 11 fragments. It proved the upload by that record, and read only the moved fragments. The tests had used 3+2, in which
  one of the two sets always suffices. It now adds the fragments that the version names.

These remain:

- With stripes, the count of under-replicated chunks is an upper bound.
- No conversion has run on several machines.

## First measurements

    go test ./test/benchmarks -run '^$' -bench Stripes -benchtime 1x -striped-photos 600 -rate 400 -stripe-repair-rate 2GB/s

These are single runs with all 16 nodes on **3 cores of a busy machine,** so they show orders of magnitude. The CPU time includes that of idle nodes.

| 400 gets per second of 400 KB | Replicas | 8+3 | 8+3 with 3 volumes killed |
|---|---|---|---|
| Median and p99, ms | 2.6; 6.9 | 3.0; 8.0 | 2.9; 7.4 |
| CPU time of all nodes per get, ms | 1.9 | 3.2 | 3.0 |

Without an effective limit on the rate, 159 chunks were converted and 1,422 fragments reconstructed per second. That conversion saturated the cores, and the p99 of gets rose to 1.3 s.
The allocated space fell from 3.03 to 1.44 times the size. With 3 failure domains and 5+4, it fell to 1.86.

## On an idle machine

dd8305e0 ran three times on 32 cores and one disk, with the default of 2,000 photos and the same rate limit.

| | Run 1 | Run 2 | Run 3 | Goal |
|---|---|---|---|---|
| Conversions per second | 700 | 1,038 | 1,002 | 2,000 |
| Get p99 meanwhile, ms | 58 | 34 | 27 | 25 |
| CPU time per get of replicas; stripes; stripes with 3 volumes killed, µs | 1,019; 2,895; 2,157 | 956; 2,784; 2,269 | 875; 2,497; 2,194 | 3 times |
| Their p99, ms | 5.9; 9.9; 7.5 | 6.4; 7.2; 7.6 | 6.1; 7.2; 7.0 | 25 |
| Reconstructions per second | 4,161 | 4,664 | 4,760 | |
| Allocated space factor, before and after | 3.03; **3.79** | 3.03; **3.64** | 3.03; **2.88** | 1.6 |

The conversion misses its goals. **The space had not returned when the benchmark measured it,** which it does after the first interval in which the allocation
does not shrink. The volumes [had not begun to punch the holes](stripe-speed.md).
