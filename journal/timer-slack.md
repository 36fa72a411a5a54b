# Timer slack for the runtime's monitor thread

**Problem.** In a mix of 4 KB, the Go runtime's monitor thread had 16% of the volumes' samples and 10% of the coordinators'. A blocking system call wakes it, and it then sleeps for 20 µs at a
time. The runtime has no setting for that, but the kernel lengthens each sleep by the thread's timer slack, which is 50 µs by default.

| way to set it | verdict |
|---|---|
| `prctl` in all threads | `syscall.AllThreadsSyscall` fails in a binary that links cgo, as a plain `go build` does. |
| `/proc/TID/timerslack_ns` of that thread | It needs `CAP_SYS_NICE`. |
| The node executes itself again | Not built. It would also serve containers, but slows every start. |
| The launcher sets it, and all threads inherit it | Chosen: 300 µs in the systemd units and in `zalstore dev`. |

An idle machine with 32 cores ran 3 coordinators, 3 gateways and 6 volumes, in alternated runs of 2.5 s. The cells are µs of server CPU time per operation.

| | 50 µs | 300 µs |
|---|---|---|
| mix of 4 KB | 281; 249; 251 | 249; 241; 224 |
| its rate | 57,138; 63,929; 63,136 | 58,498; 62,127; 65,520 |
| its get p99, ms | 6.7; 6.5; 6.3 | 6.9; 6.6; 6.3 |
| gets of 4 KB at 40,000/s, which make no blocking call | 168; 162; 142 | 159; 160; 143 |

A second series alternated the two commits:

| | 50 µs | 300 µs |
|---|---|---|
| gets of 4 KB | 151; 133; 136 | 130; 133; 132 |
| mix of 4 KB | 255; 256; 262 | 238; 238; 247 |
| gets of photos | 667; 710; 690 | 669; 694; 668 |
| mix of photos from memory, at the disk's limit | 1,671; 1,267; 1,230 | 1,109; 1,201; 1,183 |
| its put p99, ms | 152; 397; 326 | 451; 487; 365 |
| a lone caller's median put, ms | 4.3; 3.8; 4.1 | 3.6; 3.5; 3.9 |

The put p99 of photos was higher in all three pairs. The disk was saturated, and the runs with more slack always came second, so the cause is unknown.

One pair without [adaptive GOMAXPROCS](adaptive-gomaxprocs.md) gave 283 and 269 for the mix. An [earlier trial](cost-of-a-request.md#wrong-guesses) with puts had gained as much, within its noise.

**Cost.** Every timer may fire 0.25 ms later, and a processor is taken later from a thread that blocks. On 4 busy cores, unlike on the idle machine, a lone caller's median put took 4.2; 4.6; 4.0 ms instead of 3.5; 3.6; 4.3. Small
gets from the disk at 5,000/s had a median of 3.2; 3.6; 2.9 ms instead of 2.6; 5.9; 3.7.
