# Waiting for a volume's syncs in the poller

## Problem

At the production peak a volume stages 250 replicas per second, so nearly every replica and every mark has a sync of its own. While a thread
blocks in `fdatasync`, the Go runtime's monitor thread wakes up every few tens of microseconds to look at it. On a virtual machine, those
wake-ups cost more CPU time than the sync. The monitor had 19% of the volumes' profile even under saturation.

## Options

A program wrote and synced every millisecond, 200 times per cell, on ext4 without a journal and a busy machine. The cells are the µs of the process's CPU time
per write in two rounds. They include 38 to 82 µs for the timer, and exclude the kernel's workers.

| | 4 KiB in place | 8 KiB appended | 400 KiB appended |
|---|---|---|---|
| buffered write, `fdatasync` | 234; 365 | 332; 469 | 567; 572 |
| buffered write with `RWF_DSYNC` | 313; 303 | 357; 474 | 435; 596 |
| direct write, `fdatasync` | 299; 310 | 509; 410 | 563; 440 |
| direct write with `RWF_DSYNC` | 284; 284 | 338; 382 | 317; 453 |
| **buffered write, sync through AIO** | 178; 170 | 146; 235 | 340; 320 |
| direct write with `RWF_DSYNC` through AIO | 196; 159 | 241; 207 | 208; 197 |

The first guess was that one system call instead of two would gain. It gains little: the blocked thread is the cost. An earlier prototype
released the processor before the call, with a similar effect, but had to link to the runtime's internals.

## Decision

Syncs and direct writes of sparse files go through the AIO contexts that [direct reads](direct-reads.md) already use. If none is free, or the kernel
refuses the request, a blocking call does the work. A sync that the kernel has accepted is never repeated, because the second would hide the
failure of the first (R11).

A large batch takes two requests, a write and a sync. One request with `RWF_DSYNC` would save a wake-up, but its `ENOSPC` does not say whether the write
failed, which is repeated with the reserve, or the sync, which stops the volume.

The sync now runs on a kernel worker, so a part of the gain in the process's CPU time has only moved. [The measurements](second-sync.md#measurements)
therefore include the whole machine.

## What remains

A volume at that rate makes about 10 context switches per sync. In its profile, the monitor thread has 22%, the scheduler 26% and the check of the files' links 5%.
Each system call that may block wakes the monitor if it sleeps. A raw call would not, but `pwritev`, `io_submit` and `stat` can all wait for a stalled disk,
which would then stop the garbage collector and the heartbeats.

The mark's file has its link checked before the write instead of after the sync, which saves one such wake-up. At 500 puts of 4 KB per second on a busy machine, the volumes
took 1,441; 1,387; 1,569 µs per put, against 1,591; 1,464; 1,783 in alternated runs. A segment keeps its check after the sync, because a vote must not follow an unlink
during a long stall.
