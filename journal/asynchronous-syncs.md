# Waiting for a volume's syncs in the poller

## Problem

At the production peak a volume stages 250 replicas per second, so nearly every replica and every mark has a sync of its own. While a thread
blocks in `fdatasync`, the Go runtime's monitor thread wakes up every few tens of microseconds to look at it.
The monitor had 19% of the volumes' profile even under saturation.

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

The first guess was that one system call instead of two would gain. It gains little. An earlier prototype
released the processor before the call, with a similar effect, but had to link to the runtime's internals.

## Decision

Syncs and direct writes of sparse files go through the AIO contexts that [direct reads](direct-reads.md) already use. If none is free, or the kernel
refuses the request, a blocking call does the work. A sync that the kernel has accepted is never repeated, because the second would hide the
failure of the first (R11).

A large batch takes two requests, a write and a sync. One request with `RWF_DSYNC` would save a wake-up, but its `ENOSPC` does not say whether the write
failed, which is repeated with the reserve, or the sync, which stops the volume.

## Most of the apparent gain has only moved

The table suggested half of the CPU time. But the sync now runs on a kernel worker, whose time no process is charged for, and waking that worker costs
about as much as the monitor did. **The volumes' own CPU time therefore overstates the gain, also in any comparison with another release or store.**

| µs per put, 3 alternated runs | blocking calls | AIO |
|---|---|---|
| [Idle machine](second-sync.md#measurements), saturated with 4 KB on 30 volumes: puts/s | 8,977; 9,178; 8,238 | 10,208; 10,193; 9,838 |
| the whole machine | 1,724; 1,752; 1,728 | 1,616; 1,617; 1,694 |
| Idle machine, 500 puts/s of 4 KB: volumes | 2,530; 2,760; 2,708 | 1,973; 2,141; 1,998 |
| the whole machine, sampled at ticks | 5,767; 6,682; 6,501 | 6,736; 7,791; 7,801 |
| Idle machine, 500 puts/s of 400 KB: volumes | 3,643; 3,975; 3,737 | 2,864; 3,074; 2,870 |
| the whole machine, sampled at ticks | 8,910; 9,751; 9,142 | 9,491; 10,314; 9,551 |
| 4 busy cores, 500 puts/s of 4 KB: volumes | 1,921; 1,798; 2,001 | 1,204; 1,256; 1,356 |
| with those cores' kernel workers, from `schedstat` | 2,002; 1,852; 2,061 | 1,776; 1,889; 1,983 |
| 4 busy cores, 500 puts/s of 400 KB: volumes | 2,369; 2,391; 2,672 | 1,730; 1,831; 2,300 |
| with those cores' kernel workers | 2,392; 2,431; 2,721 | 2,102; 2,209; 2,690 |

The first blocking run of 400 KB on the busy cores had 200 failed requests at a load average of 134. Their errors were not recorded.

AIO stays because it gains where cores are scarce: 14% of the saturated rate, and 6 to 9% of the volumes' CPU time on busy cores, which is within the runs' range. On a
mostly idle machine it appears to cost 4 to 20% more, which the sampling cannot settle.

## What remains

A volume at that rate makes about 10 context switches per sync. In its profile, the monitor thread has 22%, the scheduler 26% and the check of the files' links 5%.
Each system call that may block wakes the monitor if it sleeps. A raw call would not, but `pwritev`, `io_submit` and `stat` can all wait for a stalled disk,
which would then stop the garbage collector and the heartbeats.

The mark's file has its link checked before the write instead of after the sync, which saves one such wake-up. At 500 puts of 4 KB per second on a busy machine, the volumes
took 1,441; 1,387; 1,569 µs per put, against 1,591; 1,464; 1,783 in alternated runs. A segment keeps its check after the sync, because a vote must not follow an unlink
during a long stall.
