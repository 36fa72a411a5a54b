# The load generator

The generator shares a machine with the servers and must verify every answer, also under concurrent overwrites.

**Verification.** Regenerating a get's expected bytes costs a cipher pass per get. Storing a 64-bit hash and the size
per version costs one xxh3 pass, so that is what it does. A check against only the last acknowledged version would be
wrong with concurrent writers, and a general linearizability checker is too slow for 200,000 ops/s. Each key instead
keeps a floor, the latest start of a write known to have taken effect, and a get may return any version that had not
ended before the floor at the get's start. This finds stale, lost, revived and corrupt versions, and reads that go back
in time. It is necessary but not sufficient for linearizability, which the fault tests check with Porcupine.

**Sizes** are log-normal with sigma 1 and capped at 20 times the mean, so 400 KB photos range up to 8 MB. With Zipf
reads, the ten hottest keys take a large share of all gets, and random sizes for them would change the bytes per
operation from run to run. Sizes therefore follow a fixed low-discrepancy sequence. Names and content are new in
every run.

**Skew.** Ranking only by recency would let a write-through cache answer nearly everything; ranking only by a fixed
popularity would never read new data. Half of the gets do each. Each request goes to a random endpoint, so gateways
gain nothing from key affinity.

**Several machines.** A controller with remote agents would need its own listener and authentication. Generators
instead use disjoint keys, start at one wall-clock time and write histograms, which `bench merge` adds up.

**S3 requests** are written and read on the calling goroutine, without `http.Transport` and without retries, so an
error is never hidden. Against SeaweedFS at 18,300 ops/s the generator used 1.8 cores and the servers 23.8.

## The generator's own CPU

Against Zalstore it took a fifth of the machine. The steps below are cumulative and apply to every store. The figures are
from closed loops at 4 KB with 2,048 in flight on 32 cores.

| generator | its cores | ops/s |
|---|---|---|
| before 908ac58 | 6.3; 6.5; 6.6 | 108,696; 109,681; 124,111 |
| no read before the socket is readable, no allocation for a common header, content hashed in a pooled read buffer | 5.4; 5.9; 6.1 | 106,338; 122,550; 131,534 |
| the same, against the gateway of f42ffe1 | 5.6; 6.2; 6.1 | 110,995; 126,371; 132,075 |
| limited to 6 cores | 4.3; 4.5; 4.6 | 126,534; 140,236; 150,534 |

Parsing was the expected cost, but the scheduler was larger: with 32 processors, most responses woke a thread. The limit
also lowered the get p99 at 100,000 ops/s from 208; 33; 20 ms to 81; 15; 8 ms (the host was contended in the first round).
It is a fifth of the cores, applies only if all endpoints are on loopback, and `GOMAXPROCS` overrides it.

At 400 KB, content was encrypted in place in new buffers. Reading a new page maps the shared zero page, and writing it then
flushes the TLB of every core, which was a tenth of the profile. The key stream is now only written. All changes together
took the generator from 3.6; 3.8; 3.4 cores to 2.4; 2.6; 2.7 at about 11,400 ops/s.

Using `tcp.Conn` then lowered its CPU per operation from 36; 39; 31 µs to 30; 36; 30 at 4 KB, and from 219; 237; 228 µs to
212; 206; 208 at 400 KB. The host was contended during those runs, so the size of that gain is uncertain.
