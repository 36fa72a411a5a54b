# Grouped writes for a round's lookups and reads

**Problem.** A [round](round-window.md) gathers about 30 lookups, but each coordinator's replies released their gets separately. Those reached 6 volumes in
writes of about 2 reads, and each write cost a system call and a wake-up on both sides. A get's goroutine also waited three times: for its round's start, its lookup and its read.

## Design

An `rpc.WriteGroup` counts its members and notes the connections on which they have queued requests. The last member to leave writes each connection once.

| group | members | rule |
|---|---|---|
| a round's lookups | the lookups, and the round's own requests | A lookup is encoded at once, and held out of the connection's other writes until the round starts. Its hedge delay counts from then. |
| their first reads | the same gets | A get leaves when it has queued its read, or needs none. After 1 ms, the reads go without the missing members. Large reads of one volume share a connection up to 1.5 MiB. |

Reads are grouped only in a round of at least 16 lookups, and of at least half as many as there are volumes. **So 300 volumes gain nothing from it.** The bytes on the wire and R8 are
unchanged.

## Results

An idle machine with 32 cores ran 3 coordinators, 3 gateways and 6 volumes, with fresh clusters and runs of 3 s that alternated three times. The host withheld cores during the first
series. The second row holds lookups, and has the four small changes below. The floor for 4 KB is 55 µs, and for photos 370.

    ZALSTORE_CACHE_SIZE=0 tools/with-cluster zalstore zalstore bench --origin --put-percent 0 --size 4KB --keys 12000 --concurrency 255

| gets of 4 KB | server CPU, µs | of which gateway | volumes | 1,000 gets/s | p99, ms |
|---|---|---|---|---|---|
| 9de239e0 | 200; 161; 162 | 147; 116; 116 | 37; 33; 33 | 83; 116; 117 | 8.6; 4.6; 4.4 |
| without grouped reads | 188; 156; 154 | 135; 111; 109 | 37; 32; 31 | 91; 124; 127 | 6.7; 4.6; 4.4 |
| with them (a3a880b1) | 155; 137; 138 | 117; 104; 105 | 23; 20; 20 | 100; 111; 111 | 4.8; 4.3; 4.2 |
| and probes of 128 lookups instead of 64 (not kept) | 146; 140; 149 | 113; 109; 118 | 20; 19; 20 | 89; 90; 81 | 5.8; 5.6; 6.8 |

| photos, 129 in flight | server CPU, µs | of which gateway | volumes | 1,000 gets/s | p99, ms |
|---|---|---|---|---|---|
| 9de239e0 | 741; 706; 693 | 580; 552; 545 | 129; 126; 122 | 24.3; 25.6; 25.9 | 13.8; 12.6; 11.8 |
| a3a880b1 | 675; 691; 659 | 536; 549; 525 | 109; 112; 105 | 25.5; 25.0; 26.1 | 10.8; 10.7; 10.4 |

**Cost.** Grouping the reads saves 12% of the CPU time at 4 KB, and lowers the rate of this closed loop by 11%, because each get waits for the slowest coordinator.
a3a880b1 grouped from 4 lookups on. With few callers, that lost rate for almost no gain, so the limit is now 16. The first tables were not measured again.

| one gateway on 5 busy cores | 12 in flight, gets/s | µs | 28 in flight, gets/s | µs |
|---|---|---|---|---|
| grouped from 4 lookups | 12,036; 8,169; 10,166 | 193; 213; 216 | 10,339; 13,408; 14,763 | 196; 173; 172 |
| never grouped | 13,690; 10,024; 13,796 | 209; 222; 184 | 14,059; 18,275; 20,055 | 191; 158; 141 |

On those cores, open loops gave 190; 197 µs before and 168; 190 after at 12,000 gets/s. With 30 volumes at 9,000/s, they gave 290; 254 and 276; 263, so no gain.

**Wrong guess: that the wait for the round's start cost about 5 µs.** Holding the lookups gained nothing measurable by itself: 148; 163; 154 µs against 158; 150; 135. It stays, because
it replaced the round's own counting with the mechanism that the reads need.

The small changes gained 3 to 4% together. Each is below the noise, so these figures are estimates from the profiles:

| change | µs per get |
|---|---|
| Frames and small payloads share TLS records, instead of two records per reply. | about 2 |
| A pending call takes a slot of an array before it takes one of a map. | 2 |
| A response sets a write deadline only if its socket is full. | 1 |
| A last block is decrypted in its buffer's spare capacity, without a copy. | 1 |

[The rest of a get's time](rest-of-a-get.md) has what remains.
