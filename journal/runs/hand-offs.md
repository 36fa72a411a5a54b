# The CPU time of a get, change by change

The designs are in [direct-writes](../direct-writes.md), [inline-reads](../inline-reads.md) and [round-window](../round-window.md).

## Method

An otherwise idle virtual machine with 32 cores ran four clusters at a time, each pinned to 8 cores with its generator. A cluster had
3 coordinators, 3 gateways without a cache and 6 or 30 volumes, each with `--max-cores 2`. Each run had a fresh cluster and lasted 3 s, and
the builds alternated three times. The host withheld 2 to 6% of the cores, and one build varied by up to 20% (40% with 12 in flight), so only
larger differences count. No request failed.

    ZALSTORE_CACHE_SIZE=0 ZALSTORE_READ_CACHE_SIZE=1GB ZALSTORE_MAX_CORES=2 zalstore dev --gateways 3 --volumes 6
    zalstore bench --origin --put-percent 0 --size 4KB --keys 4000 --concurrency 1024 --rate 16000 --duration 3s
    zalstore bench --origin --put-percent 0 --keys 400 --concurrency 64 --duration 3s

All content was in the volumes' memory. Each column adds one change to the one before it. The first is 33d32b28 without these changes.

## Server CPU time per operation, µs

| workload | before | direct writes | inline reads in volumes | inline lookups | round window | one write per round | every read written directly |
|---|---|---|---|---|---|---|---|
| 4 KB, saturated | 228; 227; 205 | 211; 226; 226 | 196; 191; 193 | 181; 177; 165 | 159; 156; 154 | 152; 171; 174 | 171; 169; 179 |
| 4 KB, 16,000/s | 352; 371; 369 | 350; 343; 329 | 351; 337; 348 | 338; 337; 343 | 251; 256; 234 | 247; 225; 229 | 239; 230; 239 |
| the same, 30 volumes | 375; 374; 381 | 382; 379; 381 | 356; 358; 359 | 347; 347; 344 | 311; 276; 284 | 283; 257; 271 | 296; 289; 247 |
| 4 KB, 1,000/s | 1,450; 1,170; 1,273 | 1,460; 1,500; 1,502 | 1,265; 1,320; 1,107 | 996; 1,035; 1,045 | 1,104; 1,119; 1,001 | 1,093; 924; 965 | 994; 839; 911 |
| 4 KB, 12 in flight | 677; 739; 604 | 674; 723; 792 | 640; 602; 727 | 560; 505; 513 | 450; 423; 454 | 447; 491; 524 | 430; 433; 375 |
| photos, saturated | 797; 837; 753 | 769; 847; 834 | 797; 799; 833 | 780; 745; 729 | 721; 604; 705 | 701; 662; 803 | 674; 683; 739 |
| photos, 4,500/s | 1,059; 1,029; 1,018 | 1,052; 1,040; 1,013 | 1,033; 1,027; 993 | 937; 975; 941 | 872; 835; 829 | 883; 814; 826 | 833; 765; 785 |
| mix of 4 KB, saturated | 431; 431; 393 | 411; 399; 456 | 407; 382; 420 | 396; 366; 377 | 367; 394; 392 | 384; 412; 381 | 373; 358; 345 |

16,000/s and 4,500/s are about 65% of the first column's capacity, and 1,000/s is a sixteenth of the former.

## Medians by role, µs: coordinators, gateways, volumes

| workload | before | direct writes | inline reads in volumes | inline lookups | round window | one write per round |
|---|---|---|---|---|---|---|
| 4 KB, saturated | 32, 127, 68 | 32, 126, 67 | 32, 124, 38 | 23, 120, 35 | 16, 107, 33 | 17, 117, 37 |
| 4 KB, 16,000/s | 75, 180, 114 | 63, 174, 105 | 86, 198, 63 | 72, 205, 61 | 32, 164, 55 | 28, 151, 51 |
| the same, 30 volumes | 48, 161, 166 | 49, 160, 172 | 78, 195, 84 | 59, 199, 88 | 31, 171, 82 | 28, 163, 80 |
| photos, 4,500/s | 201, 633, 193 | 174, 653, 212 | 197, 673, 157 | 157, 637, 148 | 90, 587, 158 | 90, 580, 155 |

## Latency and rate

| | before | inline lookups | round window | one write per round |
|---|---|---|---|---|
| 4 KB, 16,000/s: p50, ms | 3.8; 2.2; 2.1 | 1.4; 1.4; 1.4 | 2.7; 2.9; 2.5 | 2.5; 2.4; 2.5 |
| its p99, ms | 20; 8; 8 | 6; 6; 5 | 7; 11; 6 | 6; 6; 6 |
| the same, 30 volumes: p99, ms | 83; 131; 56 | 17; 16; 11 | 14; 6; 8 | 14; 6; 6 |
| photos, 4,500/s: p50, ms | 2.8; 1.9; 1.9 | 1.8; 2.0; 1.8 | 3.3; 3.4; 3.3 | 4.0; 3.1; 2.9 |
| its p99, ms | 13; 8; 7 | 7; 7; 6 | 11; 18; 45 | 13; 19; 9 |
| 4 KB, 1,000/s: p50, ms | 2.0; 1.4; 1.5 | 1.4; 1.5; 1.4 | 1.6; 1.7; 1.4 | 1.6; 1.3; 1.4 |
| 4 KB, saturated: 1,000 gets/s | 24.4; 22.7; 28.1 | 29.5; 30.8; 32.4 | 33.1; 33.4; 34.3 | 34.2; 30.6; 28.0 |
| 4 KB, 12 in flight: 1,000 gets/s | 8.0; 6.0; 9.5 | 8.3; 10.0; 9.9 | 7.6; 8.7; 8.3 | 8.1; 6.4; 5.7 |

The last build of the first table had a p99 of 114; 8; 35 ms for photos at 4,500/s, and 7,500; 8,100; 9,500 gets/s with 12 in flight.

## What was kept

The kept code lies between the last two builds: it always writes large reads directly, and small ones only below 4 calls. That combination did not run on
the idle machine. It ran against 33daf671 on 4 cores of a busy one (load average 140), together with other changes that made puts cheaper:

| saturated, µs | 33daf671 | b9f36146 |
|---|---|---|
| photos | 667; 709; 667 | 687; 697; 630 |
| mix of 4 KB | 413; 404; 389 | 327; 269; 333 |

Saturated photos gained nothing there. Starved cores already batch wake-ups, and the payload's own cost is unchanged. The goals of 1.3 times for saturated
gets of photos and 1.8 times for the mix are not met by these changes.
