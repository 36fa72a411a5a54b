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
