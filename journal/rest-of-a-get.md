# The rest of a get's time

**Problem.** After [grouped writes](grouped-writes.md), a get of 4 KB costs 137 µs against a floor of 55, and a photo 675 against 370. The goal for photos, 1.3 times
less than the 799 µs of 33daf671, is missed. This page accounts for the difference, and lists what did not reduce it.

## Profiles

Each column is one run under `perf`, with the kernel, in µs per get for all servers. One gateway, 3 coordinators and the generator shared 5 cores of a busy machine with the
volumes, so the totals exceed those of an idle one by 20 to 30%. The open loops ran at 60 to 87% of the saturated rate beside them.

| volumes; load | 4 KB: 6; saturated | 6; 12,000/s | 30; saturated | 30; 8,000/s | photos: 6; saturated | 6; 3,000/s | 30; saturated | 30; 2,600/s |
|---|---|---|---|---|---|---|---|---|
| sending the response | 16 | 17 | 17 | 20 | 121 | 126 | 121 | 119 |
| receiving the request | 3 | 3 | 3 | 4 | 4 | 5 | 4 | 4 |
| `splice` and receive of the payload | | | | | 157 | 148 | 205 | 204 |
| other socket calls between nodes | 19 | 22 | 37 | 58 | 70 | 79 | 94 | 105 |
| scheduler, sleeps and wake-ups | 23 | 30 | 39 | 76 | 78 | 102 | 115 | 141 |
| chunk cipher, with its key | 5 | 6 | 5 | 6 | 168 | 175 | 166 | 169 |
| TLS between nodes | 12 | 12 | 19 | 29 | 33 | 37 | 45 | 46 |
| the volume's read | 10 | 11 | 12 | 14 | 10 | 18 | 22 | 15 |
| the coordinator's lookup | 7 | 6 | 7 | 9 | 12 | 12 | 12 | 16 |
| SigV4 | 5 | 5 | 5 | 6 | 9 | 9 | 9 | 10 |
| channels and timers of two waits | 9 | 9 | 10 | 10 | 12 | 14 | 13 | 13 |
| the gateway's other RPC code | 12 | 12 | 13 | 17 | 23 | 25 | 29 | 30 |
| the client's other code | 21 | 22 | 22 | 24 | 44 | 44 | 49 | 52 |
| other HTTP and S3 code | 25 | 26 | 26 | 30 | 38 | 39 | 37 | 47 |
| page faults and the rest | 11 | 12 | 20 | 30 | 39 | 58 | 74 | 58 |
| total | 178 | 195 | 234 | 332 | 818 | 892 | 996 | 1,031 |

- **The payload is at its floor, which is higher than computed.** On the idle machine, the cipher took 135 of a photo's 695 µs, the response 176, the gateway's receives 105 and the
  volume's `splice` 54. That is 470 µs, so the goal would leave 145 for all that now takes 225. Each byte is decrypted once, has no second checksum, and is copied only by the kernel.
- **The gateway's Go code has no hot spot.** Outside the rows above, no function exceeds 2 µs at 4 KB. Functions of one load take 0.2 µs, and the same code takes twice as long beside
  photos, which suggests cache misses. The machines have no hardware counters to prove that.
- **More volumes and less load cost wake-ups.** A volume that reads a photo from its disk at a low rate spends 160 of its 400 µs in the scheduler and the runtime's monitor thread.

## What gained nothing

These ran on the 5 busy cores, where one build varies by 15%. The first two pairs ran at the same time as their baseline.

| option | µs per get | baseline | verdict |
|---|---|---|---|
| Profile-guided optimization, 4 KB | 172; 183; 182 | 169; 195; 179 | No gain, and a build took 6 minutes of CPU time. |
| The program's text in huge pages, 4 KB | 215; 210; 219 | 191; 194; 188 | Worse, probably because the processes no longer share it in the caches. |
| One processor for the gateway, pinned: its own time at 4 KB | 84; 90 | 86; 95 | So goroutines that move between cores are not the cause, and an event loop per core would not help. |
| No gateway cache, photos | 668; 640; 650 | 661; 557; 557 | Inserting a photo costs about 11 µs, and the baseline had 6% hits. |
| One processor for every node, photos from the disk at 1,200/s | 928; 1,129; 1,080 | 1,325; 1,226; 1,198 | 1.14 times less, but a p99 of 16 to 43 ms instead of 10 to 18. So nodes do not lower their processor count when idle. |

## Not built

| option | estimated gain | reason |
|---|---|---|
| One timer for many waits | 3 µs | Late ticks would have to be told from replies in reused channels. |
| Starting the read on the goroutine that receives the row | 12 µs | A second copy of the rules for hedging, caching and memory. |
| Small ciphertext outside TLS, behind one record of frames | 5 µs at 4 KB | A further wire format. |
| The kernel's vector AES-GCM through `AF_ALG` | little | It adds a copy and several system calls per block, and the test kernel lacks it. |
| Sending the response without a copy | up to 60 µs per photo | On loopback, nothing tells when the receiver has read the pages, so reusing them could show it another object. |
