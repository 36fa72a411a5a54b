# Review of stripes

A reviewer who had written none of the code read the paths that free or decode content, and then tried to break each invariant of
[conversion](stripe-conversion.md) on separate processes of the unchanged binary. The clusters ran on one machine, with 6 to 17 volumes per cell and a deletion grace of 1 s.
Most scenarios ran once or twice, so a rare race would have been missed. No get returned wrong bytes.

## Bugs

| Bug | Observation | State |
|---|---|---|
| Recovery called an upload incomplete | 8+3 stripes, a backup, a drain of 5 volumes, and a restore of that **latest** backup. 5 of 6 multipart objects were neither readable nor recovered, although all fragments existed. In a cell with 4+2 and 3 drains, it was 4 of 6. | Fixed. All 48 versions were then recovered, and none was lost in the cell. |
| A backup freed the last copy | 3+2, and 3 of 6 disks replaced before the backup. Afterwards, a restore from before the conversion served 0 of the 12 photos whose stripes were lost. Without that backup, it served 15 of 18. | Fixed: 13 of 14 with the backup, and 12 of 12 with one right after the volumes were killed. Damage that nothing had noticed did not stop the drop until the next fix. |
| Former replicas do not replace a lost stripe | In the same state, gets fail, and `fsck --deep` exits with 7. | [Fixed](bugs/former-replicas-ignored.md). |
| One faulty disk can keep chunks from being converted | A failed verification counts against the verifier, so each retry selects the faulty volume again. 18 of 60 chunks stayed replicated beside a disk that corrupted writes. | [Fixed](bugs/faulty-disk-blocks-conversion.md). |

The first two came from reading. The first lay where the proof by a completion record, which assumed that any one copy gives a chunk, met fragments.

## Invariants

| Invariant | Tried | Result |
|---|---|---|
| 1. A row lists 3 replicas or k+m fragments on distinct volumes, and a fragment keeps its index. | Drains, lost racks, an old disk and an empty one, with 3+2, 4+2, 3+3, 5+4, 8+3 and 8+4. | Held. `fsck --deep` was clean after each repair. |
| 2. A fragment's bytes depend only on its chunk, k and its index. | Reconstruction of damaged and lost fragments, and recovery from fragments of several transactions. Plaintext chunks of the first release, with an odd size. | Held. The padding was not inspected. |
| 3. Another volume verifies every fragment from disk before the commit. | Segment files were overwritten during conversion. The only spare volume was paused. Two volumes had damaged replicas. | Held. The verifier reported the wrong checksum, and nothing was converted without a spare. The script could not tell, for each fragment, whether its damage followed the verification. |
| 4. A conversion commits only into the same write, and changes nothing that clients see. | 811 puts, deletes and copies and 1,982 gets and ranges, through 5 leader kills. A mirror of converted objects. | Held, as did ETags and dates. A conversion during a slot's seal and the feed's events were not checked. |
| 5. The row's replicas become former replicas. | Originals and repair copies of null, noncurrent, suspended and multipart versions met overwrites, a restart of all nodes and `fsck --repair`. | Held. The backup from before the conversion served all 80 versions. |
| 6. They stay until a backup contains the conversion, or the chunk is deleted. | Backups and leader kills during a conversion, and then a restore. Conversions after a restore. A backup by the previous release. A download of 100 MiB that spanned the drop. | Held. The latest backup served all 1,201 objects without a recovery. After deletes of all keys, no live byte remained. |
| 7. Every copy matches the row's checksums. | Repair and drains, and damaged fragments. | Held. No wrong fragment with a valid footer was tried. |
| 8. Conversions keep the domain limit, and copies keep m. | 14 volumes in 2, 3 and 6 racks lost a rack, a rack and a volume, and two racks, which then returned. | Every get succeeded, and the stripes became even again. Only each rack's mean was compared with the limits. Drains and maintenance of too many volumes were refused. |
| 9. Decoded bytes are verified against the row. | Gets and ranges with damaged fragments, and with m and m+1 volumes down. | Correct bytes, or 503 with m+1. An inconsistent stripe was not produced. |
| 10. Only a request that accepts fragments gets one. | A restore lowered the cluster version to 2. The previous release then ran `retained recover`, `fsck --repair`, `retained release` and a volume. | Held. It was refused all 40 fragments and the release, and its volume did not start. This release then recovered all 8 objects. |

## Restores from older backups

Every version was recovered in each of these cases:

- A bucket with versioning had null and noncurrent versions, equal contents, videos, and an upload that was open in the backup.
- `recover` ran on coordinators that had been rolled back to before the conversion.
- Stripes moved to another cell while 2 volumes of the source were down, and were converted again. That cell was restored from before the second conversion, and from before the move.

A noncurrent version returns only to the recovery bucket. The release is refused until its unreadable original has been deleted, so an older backup costs the history of converted keys.

## Other observations

- Expiry continued in 10 buckets while their conversion was paused.
- On a cluster of version 3, `backup` of the previous release retries for over 2 minutes instead of failing at once. It frees nothing.
- **The gateway's cache hid failures.** At first, objects stayed readable with m+1 volumes down. The scenarios with dead volumes were repeated with `--cache-size=0`.
- A wrong guess: the bug in recovery would also appear after a single drain. It did not, because readable objects are not decoded.

## Not tried

Power loss, partitions, full disks, `volume dismiss`, renamed failure domains, several machines, the history checker, and the goals for speed and space. Recovery writes 3 replicas
of each object while its fragments are retained, and was not tried on a cluster that lacks that space.
