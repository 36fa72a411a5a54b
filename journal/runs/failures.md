# Failure benchmarks

The faults of [docs/guarantees.md](../../docs/guarantees.md), measured on real processes.

## Results

One run each on an idle 32-core AMD EPYC virtual machine, at 2,000 operations per second with 4 KB objects. Up to four
benchmarks ran at once on separate cores and one disk; the abandoned puts ran together, except the last, which ran on a
busy machine. No answer was wrong and no acknowledged write was lost. No request failed, except where refusals are the
expected result.

| Event | Target | Measured |
|---|---|---|
| Leader killed, or paused | served within 1 s | 0.53, 0.55 s |
| The same with over 5,000 transactions in doubt, gateway alive | served within 1 s, all decided within 3 s | served after 0.63, 0.66 s; decided after 0.66, 0.68 s |
| The same, gateway dead | the same | served after 0.56, 0.58 s; decided after 1.56, 1.58 s |
| Volume killed, or paused, with and without the cache | none slower than 500 ms | slowest put 15, 128 ms; slowest get 16, 13 ms |
| 2 of a key's volumes destroyed and restarted empty | always readable, then 3 copies | slowest request 49 ms; 10,649 replicas copied after 5.3 s |
| 2 of 5 coordinators and 2 witnesses destroyed | resumes by itself | served after 0.64 s |
| Put abandoned before staging | visible or freed within 2 minutes | aborted after 1.1 s, with nothing allocated |
| Put abandoned with 3 replicas staged | the same | visible after 1.3 s |
| Put abandoned with 1 or 2 replicas, or staged after its abort | the same | freed after 10.5 to 10.7 s |
| Video whose sender fails, or whose gateway dies | the same | freed after 11, 72 s |
| Follower restarted (three runs, each with two restarts and 20,000 keys) | no election; put p99 rises by under 20% | no election; **missed twice:** put p99 rises by 21, 36, 19%, from about 5.8 ms |
| Follower rebuilt from a checkpoint | the same | no election; **missed:** put p99 rises from 6.9 ms to 13.3 ms |
| No majority: followers killed, or paused | refused within 5 s; resumes by itself | slowest refusal 4.3 s; resumes after 0.59, 0.54 s |
| Under 3 volumes: killed, or paused | the same | slowest refusal 3.7 s; resumes after 0.07, 0.11 s |

Volumes that never return are repaired after the 5 minutes of `--volume-lost-timeout` (305 s on a busy machine).
While a follower is down, each commit also waits for a write to the witnesses ([docs/protocol.md](../../docs/protocol.md)).

### Repetition

d35c05e7 ran three times, with 8 cores per cluster and the data on a tmpfs. No request failed, except where refusals are expected.

| Event | The three runs |
|---|---|
| Over 5,000 in doubt, senders alive, leader killed | served after 325, 407, 329 ms; decided after 350, 436, 354 |
| The same, leader paused | 620, 665, 616; 625, 674, 625 |
| Senders closed, leader killed | 258, 253, 209; 1,193, 1,190, 1,209 |
| The same, leader paused | 605, 580, 538; 1,526, 1,504, 1,517 |
| 2 of a key's volumes destroyed and restarted empty | 10,668, 10,778, 10,707 replicas after 5.5, 4.7, 4.5 s; slowest request 179, 136, 142 ms |
| 2 of 5 coordinators and 2 witnesses destroyed | served after 113, 127, 122 ms |
| Put abandoned with 2 replicas | freed after 13.0, 12.9, 13.0 s |
| Video whose gateway dies | freed after 65, 66, 67 s |
| Follower rebuilt | no election; **missed:** the put p99 rises from 6.8, 6.9, 7.9 ms to 11.8, 12.7, 10.5 |
| No majority: followers killed | slowest refusal 4,467, 4,382, 4,458 ms; resumes after 373, 437, 284 |
| The same, paused | 4,026, 4,054, 4,007; 536, 581, 477 |
| Under 3 volumes: killed | 3,641, 3,700, 3,638; 234, 318, 229 |
| The same, paused | 3,529, 3,612, 800; 243, 168, 199 |

Three benchmarks first had to be repaired, because they waited for a state that no longer arises. Two expected exactly 5 witnesses. `InDoubt` sent its puts through an idle gateway,
which admission control limits to 64.

### Under heavy load

With `-gateways 3` and the machine to itself, three runs each. No request failed.

| Event | `-size 400000 -rate 7000`: slowest request | p99 limits hold again after | `-rate 59000`: slowest request | p99 limits hold again after |
|---|---|---|---|---|
| Leader killed | 1,020 ms | 1, 1, 2 s | 778 ms | 7, 5, 1 s, which **misses** 3 s |
| Leader paused | 983 ms | 1, 1, 2 s | 762 ms | 7, 7, 6 s, which **misses** 3 s |
| Volume killed | 126 ms | never exceeded | 63 ms | 0, 2, 0 s |
| Volume paused | 194 ms | 1, 1, 1 s | 173 ms | 3, 1, 1 s |

The limits are 100 ms for puts and 25 ms for gets, in each of the 7 observed seconds. In two further runs at 59,000, they
held again 2 s after the leader's fault and were then exceeded in one second, 5 or 6 s after it. The probable cause is a gateway's
garbage collection, which scans the stacks of the thousands of connections that the outage opened.

![Leader killed at second 2, at 6,000 operations per second with 400 KB photos](../../docs/failover.png)

    go run ./tools/plot -csv journal/runs/data/failover.csv -x second -output docs/failover.png \
      'Requests per second|operations=correct,errors=failed' 'Put p99 (ms)|put_p99_ms=put|100' 'Get p99 (ms)|get_p99_ms=get|25'

## Method

    go test ./test/benchmarks -run NONE -benchtime 1x -timeout 30m -bench .

Each benchmark starts 3 coordinators, 6 volumes and a gateway with default settings and writes 10,000 keys (200 MB at
most). It then applies an open loop of 12% puts and 88% skewed gets through S3. Nothing is retried, every answer is
verified, and all keys are read back at the end. A benchmark fails on a wrong answer, a lost write or an unexpected
error; it only reports times.

| Flag | Default | Selects |
|---|---|---|
| `-rate` | 2000 | operations per second |
| `-size` | 4000 | mean object size in bytes |
| `-gateways` | 1 | gateways that share the load |
| `-connections` | 12000 | limit on requests in flight; latency counts from the scheduled time regardless |
| `-report-directory` | none | where each load's JSON report goes; a fault is at second 2 of its timeline |
| `-overload-duration` | 12s | length of the excess load |

| Benchmark | Details |
|---|---|
| `InDoubt` | 100 Go clients, or a second gateway in the first results, send 5,000 puts while all volumes are paused. Once the leader's `zalstore_txns_in_doubt` reaches 5,000, the fault is injected and the volumes resume. "Decided" is when the successor's `zalstore_txns_inherited` is 0. Each key must then be whole or absent, and writable. |
| `LeaderOutage` | "Served" is the time from the fault until a new put and a get of it have succeeded. |
| `VolumeOutage` | Runs also without the gateway's cache, so that every get reads a volume. |
| `TwoVolumesDestroyed` | No cache. All keys are read before the repair, and a deep `fsck` follows it. |
| `CoordinatorsAndWitnessesDestroyed` | 5 coordinators and no cache. The leader is one of the two destroyed. |
| `AbandonedPut` | 100 MB, as 250 photos or one video, is abandoned at each step. "Freed" is when the volumes' allocated disk blocks are within 3 MB of their earlier total, so the load has only gets. |
| `Follower` | 60,000 keys. Four periods of 2 s without a fault alternate with four that begin with the kill and last until the follower is ready, 2 s at least. |
| `NoMajority`, `TooFewVolumes` | The load includes deletes. Both followers, or 4 volumes, are out until a put and a delete have been refused. |
| `Overload`, `NarrowLink`, `RefusalCost`, `Flood`, `AccessKeys`, `SlowClients` | See [overload.md](overload.md#measurements). |
| `ClosedLoop` | 2,048 connections, none of whose requests may be refused. |
