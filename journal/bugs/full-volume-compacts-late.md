# A nearly full volume compacted too late

**Symptom.** With 33daf671, 2.6% of overwrites got 507 while the payload took 70% of the volumes' capacity.

**Cause.** Small records share pages, so a removal leaves partly used ones. A segment was compacted only at 25% of waste, however full the volume was.
70% of payload, its footers, that waste and 3% of headroom fill a volume. A refused overwrite removes nothing, so the waste then stops growing and the volume stays full.

**Fix.**

- A segment may waste at most twice the share that the volume has left for puts, and at least 1/128. That takes effect from a fullness of 85.5%.
  The first table has an earlier form: twice the free share, and at least 1/32.
- This limit counts only what a compaction frees. A record above 64 KiB is padded to whole pages, by up to 6%, and so is its copy.
- A segment remembers its waste, so it is compacted when the volume fills up, without a further removal.
- One pass copies at most half of the space below the limit for puts, instead of half of all free space, so that the copies do not cross that limit.

**Measurements.** One store of 64 MiB on the simulated disk and clock, with uniformly random overwrites, as many as it has replicas, in one hour. One run each.
A cell has the refused overwrites, and the bytes copied per byte overwritten.

| Replica, payload | Before | Falling limit | Falling limit, most waste first | **Falling limit, smaller passes** |
|---|---|---|---|---|
| 4 KiB, 50% | 0, 5.3 | 0, 5.3 | 0, 5.3 | 0, 5.3 |
| 4 KiB, 70% | 67%, 6.5 | 0, 7.0 | 0, 7.0 | 0, 7.0 |
| 4 KiB, 80% | 89%, 12.1 | 0.9%, 17.5 | 1.1%, 17.2 | 0, 17.4 |
| 4 KiB, 85% | 96%, 16.5 | 96%, 16.5 | 96%, 16.5 | 96%, 16.6 |
| 16 KiB, 80% | 6.3%, 2.2 | 0, 2.9 | 0, 2.9 | 0, 2.8 |
| 16 KiB, 85% | 62%, 3.4 | 1.0%, 4.7 | 1.0%, 4.7 | 0, 4.6 |
| 1,000 bytes, 70% | 95%, 11.5 | 2.0%, 30.7 | 0.6%, 30.8 | 2.0%, 32.2 |

**What failed.** Compacting the most wasteful segment first improved only the last row, and was dropped. The first runs used segments of 1 MiB and 3.6 times the rate.
There the smaller passes made most refusals worse, and the copying left many remnants below the minimum of 32 KiB of waste. A limit of once
the free share did not end the refusals there either, and copied 57% more at 4 KiB and 70%.

**4 KiB at 85%.** Freshly packed, that payload is a fullness of 94.6%: footers, padding, the index, the reserve and the headroom take the rest. The limit for puts is
3.4 points away, and the earlier form tolerated 4% of waste there. So the volume stayed full for good.

| Tolerated waste | Refused of 2,000, at a third of the rate | Refused at the full rate | Copied per byte: at 85%; at 80%; 16 KiB at 85% |
|---|---|---|---|
| twice the free share | 1,536 | 96% | 17; 17; 4.6 |
| and at most 4 times the share left for puts | 41 | 35% | 48; 17; not run |
| 3 times | 9 | not run | not run |
| **twice the share left for puts** | 0 | 34% | 49; 22; 6.9 |

The copies of a pass themselves cross the limit unless the waste settles well below it. At the full rate the store copies 510 KB/s, which is all that its
reserve of 1 MiB allows, so a lower minimum of waste per segment (8 KiB) left 32% refused. A large volume's reserve allows 32 MiB/s; none was measured.

**Tests.** `TestNearlyFullStoreAcceptsOverwrites` has three of these rows. `TestFullStoreDoesNotCompactPadding` and
`TestStoreCompactsEarlierWasteOnceItIsNearlyFull` each fail without their part of the fix.

**Cost.** A volume above 85.5% copies more, within the same limit of 32 MiB/s. Below that, only the passes of volumes with under 512 MiB of space for puts
are smaller. Payload still cannot fill a volume: footers, the index, padding, headroom and the remaining waste reach the limit for puts just above 85% at 4 KiB,
and at about 70% at 1,000 bytes.
