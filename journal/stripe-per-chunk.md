# Why one stripe per chunk

Three replicas of 1.2 PB take 3.6 PB, and 96% of the bytes are over 30 days old. The question was what a Reed-Solomon stripe should cover.

## Options

A throwaway program simulated 3 years of 3 billion objects, with log-normal sizes of mean 400 KB and conversion at 30 days. A quarter of the stored count is deleted in the third year.

| | Replicas | Per chunk, 4+2 | Per chunk, 8+3 | Per chunk, 8+4 | Across objects, 8+3 |
|---|---|---|---|---|---|
| Space factor of converted data / of all data | 3.02 | 1.53 / 1.66 | 1.43 / 1.57 | 1.56 / 1.69 | 1.51 / 1.57 |
| Metadata bytes per key | 129 | 161 | 182 | 187 | 199 |
| Index GiB per 12 TB | 0.7 | 2.1 | 3.7 | 3.7 | 0.7 |
| Calls and disk reads per get | 1 | 4 | 8 | 8 | 1 |
| Commands per conversion | | 2 | 2 | 2 | 0.25 |
| Repair of 12 TB: TB read / hours | 12 / 0.5 | 42 / 1.5 | 84 / 2.7 | 85 / 2.7 | 96 / 2.7 |

- **Across objects,** a get is one read, but parity contains the bytes of deleted members. To meet the erasure deadline, 380 million deletes a year would each rewrite other keys' parity, 0.47 PB in all.
  If dead bytes stay instead, the factor is 1.82. SeaweedFS [kept deleted bytes](https://github.com/seaweedfs/seaweedfs/issues/8204) that way. f4 deletes an object's own encryption key, but ours derive from one root key.
- **Packed extents** of 256 MiB reach 1.38, and would rewrite 140 PB a year for the same deadline.
- **Local reconstruction codes** (12, 2, 2) reach 1.41 and shorten repair's reads. But the leader's 17,100 copies per second limit repair, and a get would take 12 reads.
- **Hard disks** would hold the photos over 90 days on 120 disks, but their reads would need 700 to 2,800 at 80 IOPS, or 90 to 350 with stripes across objects. A repair would take 28 hours.

The smallest converted object trades space against records:

| 8+3 from | Space factor of all data | Records per key | Index GiB per 12 TB |
|---|---|---|---|
| 128 KiB | 1.57 | 8.6 | 3.7 |
| 64 KiB | 1.51 | 10.0 | 4.4 |
| any size | 1.50 | 10.7 | 4.8 |

In a prototype on a heavily loaded machine, 8 cold reads of 50 KB cost 2.4 ms of CPU against 0.7 ms for one of 400 KB, and took 2.1 ms against 1.3 ms. The code itself hardly matters:
`klauspost/reedsolomon` encodes 400 KB in 35 µs, and reconstructs a fragment in 26 to 33 µs.

## Choice

One stripe per chunk, from 128 KiB as in S3. It saves as much as stripes across objects, and one row still owns every byte. So `Resolve`, the deletion queues, audits, the scrubber and the
segment format did not change. The price is k reads for a get, and 5 times the records on a volume.
