# GOMAXPROCS that follows the load

## Problem

A photo's put cost 5,900 µs, of which the passes over its bytes explain 1,800. The Go profile of the rest is flat, because the rest is hand-offs: a put
passes through about 30 goroutines in 7 processes. While the runtime has an idle processor, each of them wakes a thread, which spins, finds nothing and sleeps again. The goroutine then
often runs on a core with cold caches. Nodes are mostly in that state. A volume at the production peak uses 0.14 cores, and had a processor for every core of its machine.

Earlier work removed [single hand-offs](direct-writes.md), and found that they pay only when the last one of a process goes. It had also seen that
[one core per process](idle-cpu.md) saves 20%, and rejected that as a limit under load.

## Design

Each second, a node sets GOMAXPROCS to its CPU load divided by 0.7, rounded up, between `--min-cores` and `--max-cores`.

| case | rule |
|---|---|
| A burst, or a machine that is short of cores | Below the maximum, a check runs every 50 ms. If the processors were 95% busy, or the check is 25 ms late, the node returns to the maximum at once. Admission sheds load only after three samples of 100 ms. |
| Requests that arrive together | More than 2 runnable goroutines per processor on average add one processor for 10 s. |
| An idle node | Below 0.02 cores it stays at the maximum. The checks would cost more than they save, and the first burst finds all cores. |
| Structures that are sized by GOMAXPROCS | Our worker pools use the maximum, and Pebble is opened at the maximum. |

A change stops the world once, and waits for a running garbage collection to end. After the first change, the runtime no longer follows a changed CPU limit of its cgroup.
