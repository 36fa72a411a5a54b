# Reads from memory on the connection's goroutine

**Problem.** A lookup and a volume's read each went from the reading goroutine to a worker, because they may wait for the disk. Mostly they do not. Of a volume's
104 µs per get of 4 KB at moderate load, reading the bytes took 5 and sending them 15. The rest included 7 for waking the worker, 23 in the scheduler, and 16 for
the runtime's monitor thread, which every ordinary system call wakes in an idle process.

The reading goroutine now tries a path that cannot wait for the disk, and leaves every miss and every error to a worker, as before. Its replies share one
[direct write](direct-writes.md). An earlier attempt at inline lookups [gained little](cost-of-a-request.md), because the reply still woke the writer.

| request | answered inline if |
|---|---|
| lookup | the caller runs the round, and the row cache has a row that answers it. A public lookup also needs the cached policy. |
| read of a whole large replica | the volume's read or write cache has it, and the connection's reply window has room |
| read of a replica of up to 64 KiB | the page cache has all of its pages, and that window has room |

## Reading the page cache without waiting

A stalled disk must not stop a connection's other calls. In a raw system call, it would also stop the garbage collector, and so the process.

| option | verdict |
|---|---|
| `preadv2` with `RWF_NOWAIT` | Not enough. A miss may start a disk read, for which ext4 may wait for a block of the extent tree. An update of the access time may wait for the journal. |
| small replicas in the volume's own cache | Not built. It would duplicate a small part of the page cache, which uniform reads would rarely hit. |
| a blocking read, and a timer that starts another reading goroutine | Not built. It keeps the monitor thread's cost, and adds a timer. |
| `cachestat` first, then `preadv2`, with `O_NOATIME` and without readahead | Chosen. `cachestat` costs 2.5 µs. |

A page can still be evicted in the microseconds between the two calls. That waits only if the extent tree's block is absent too, and then only in that disk's volume.
`cachestat` needs Linux 6.5, and the volume's systemd unit allows it. Without it, or on a file system without `RWF_NOWAIT`, small reads use the workers.

## Results

[All runs](runs/hand-offs.md), medians in µs per get:

| | 4 KB, saturated | 4 KB, 16,000/s | the same, 30 volumes | photos, 4,500/s |
|---|---|---|---|---|
| volumes, before and after inline reads | 67; 38 | 105; 63 | 172; 84 | 212; 157 |
| all servers | 226; 193 | 343; 348 | 381; 358 | 1,040; 1,027 |
| coordinators, before and after inline lookups | 32; 23 | 86; 72 | 78; 59 | 197; 157 |
| all servers | 193; 177 | 348; 338 | 358; 347 | 1,027; 941 |

**Wrong guess: that the volumes' gain would be the total's.** In open loops the gateways and coordinators lost it again. With shorter queues on the shared cores, rounds ended
sooner and each served fewer lookups. The median latency fell from 4.4 to 1.4 ms instead, and the [round window](round-window.md) turned that back into CPU time.

**Cost.** One goroutine answers all cached lookups of a connection, at about 10 µs each, so one client gets at most about 100,000 per second from a coordinator (computed).
