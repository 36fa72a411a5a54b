# Running a get to completion (rejected)

## Problem

A get of 4 KB cost 145 µs against a [floor](get-prototypes.md#floor) of 55, and a photo 696 against 370. Hand-offs between goroutines were the main suspect. Volumes and coordinators
already [answer on the reading goroutine](inline-reads.md), with one write per batch. In the gateway, a get's goroutine still wakes three times: for its request, its lookup and its read.

## Prototype

9d214d10 has the code, which `RUN_TO_COMPLETION=1` selects, and e6e4b1fd removes it.

A get runs as a coroutine (`iter.Pull`), so the handler, the hedging and the cache stay written once. Where it would wait for a reply, it suspends. The goroutine that reads the reply switches
to it directly: a coordinator's reader starts the volume's read, and a volume's reader decrypts the content and writes the response. The connection's own goroutine meanwhile waits for
the next request. That leaves one wake-up per get, and no `select`.

## Results

An idle machine with 32 Zen 3 cores ran 3 coordinators, 3 gateways and 6 volumes, with origin reads and no gateway cache. The variants alternated three times, for 2.5 s each. The cells are µs of
server CPU time per operation. No request failed, and no answer was wrong.

| workload | goroutines | run to completion |
|---|---|---|
| gets of 4 KB, 256 in flight | 155; 134; 128 | 137; 136; 126 |
| the same at 40,000/s | 168; 162; 142 | 151; 158; 126 |
| at 40,000/s, without [adaptive GOMAXPROCS](adaptive-gomaxprocs.md) | 194; 174; 167 | 197; 175; 170 |
| mix of 4 KB | 281; 249; 251 | 264; 255; 246 |
| gets of photos, 128 in flight | 750; 675; 684 | 652; 649; 673 |

The first column's first runs were the machine's first, and are slow in every row. The other pairs gain 0 to 4%, except for one of 11% in the open loop. On 4 busy cores, with both variants
at the same time, 4 KB took 140; 121; 115 against 130; 134; 126, and photos 547; 547; 568 against 520; 575; 595.

**Wrong guess: that the gateway's wake-ups are expensive.** A [round](round-window.md) makes 10 to 30 goroutines runnable at once, and they share one wake-up of a thread. The stacks move
between cores in both designs.

A shared-nothing event loop per core would end that too. Processes with one processor each give its upper bound, from an earlier series on a contended host, without adaptive GOMAXPROCS:

| gets of 4 KB | µs | of which gateway | 1,000 gets/s |
|---|---|---|---|
| 3 gateways with 5 processors | 171; 146; 201 | 129; 111; 151 | 88; 107; 60 |
| 9 gateways, and every node with 1 processor | 139; 137; 213 | 99; 97; 149 | 78; 79; 51 |

The pairs save 19%, 6% and -6% of the CPU time, and lose 11 to 26% of the rate.

A smaller variant made the reader yield after a large payload, so that the get decrypts it on the same core. Photos took 652; 691; 662 µs instead of 669; 694; 668, and it was not kept.

## Decision

Removed. The gain is below the 5% that a tuning has to earn, and the design has a high price. Any step that blocks, such as the write to a slow client, stops all replies of one volume's
connection. Each such step needs an explicit hand-over, and the prototype lacks those for socket writes, memory and data keys. Responses cannot share a system call, because each has its own socket,
and io_uring [saves nothing](get-prototypes.md#floor).

## The gap to the floor

The floors were computed on Zen 5. This is one profile per column on 4 such cores, of c29e0c82 with one gateway, in µs per get for all servers. The samples miss part of the time:
in other runs on that busy machine, the processes were charged at best 81 and 451 µs.

| | 4 KB | photo |
|---|---|---|
| kernel: the request and the response | 7.9 | 55 |
| kernel: sockets between nodes | 6.3 | 88 |
| the volume's read | 4.4 | 5 |
| chunk cipher, with its key | 3.4 | 80 |
| TLS between nodes | 2.3 | 5 |
| SigV4 and the lookup | 3.4 | 5 |
| **work that the floor counts** | **27.7** | **238** |
| scheduler, sleeps and wake-ups | 7.3 | 26 |
| `select`, timers and the clock | 4.4 | 7 |
| allocation and collection | 3.3 | 11 |
| other RPC code | 7.5 | 24 |
| other client code: hedging, admission, cache and memory | 7.2 | 16 |
| other HTTP and S3 code, and the rest | 7.3 | 10 |
| total | 65 | 331 |

- The necessary work is 43% of a small get, and 72% of a photo. Hand-offs, the two rows after it, are 18% and 10%, and most of the first row is the sleep of volumes and coordinators between batches.
- The published figures come from Zen 3 with all cores busy, where the same code takes 1.5 to 1.6 times as long. The floors are too low for it by about that factor.
- The rest is flat. The largest items are 1.4 µs for reading the clock, 1.5 for encrypting small ciphertext again in TLS, 1.4 for two timers and 0.9 for `cachestat`. None would save 3%, so none was built.
