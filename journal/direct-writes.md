# Writes without waking the connection's writer

**Problem.** Every RPC frame was queued for its connection's writer goroutine. In a process with an idle core, that wakes another thread, which
costs about 22 µs on both ends, against 10 to 15 µs for the write itself. At moderate load, a profile showed 26 of a coordinator's 73 µs per get
in the scheduler and its wake-ups, and 23 more in the volume.

## Design

One goroutine at a time owns a connection's writes. If none does, another goroutine than the writer may take the queued frames:

| goroutine | writes |
|---|---|
| a server's reading goroutine | the replies of inline handlers, just before its next read, so that a batch of requests gets one write |
| a caller that is about to wait, or a handler that has ended | its own frame, unless the process has other calls that may share a small write |
| the last lookup of a [round](round-window.md) | the round's requests and all its lookups |

A direct write never waits for the peer. TLS cannot resume a partial write, so the socket below it accepts every record, and keeps what the kernel
refuses. The writer goroutine then becomes the owner, and sends that copy under the usual deadline. A batch over 64 KiB is written directly only if the
socket reports room for it, because a partial `splice` would also cost a new pipe, and one over 2 MiB never is. The bytes on the wire are unchanged.

A reply from any other goroutine still wakes the writer, unless it opts in. The leader replies under a mutex, which must not be held during a system call.

The simulated network has no sockets, so simulations take the writer's path. `direct_write_test.go` and the tests with real processes cover the other.

## Results

[All runs](runs/hand-offs.md). **Wrong guess: that this would gain by itself.** It gained nothing measurable for gets, and the runs at 1,000/s were even 18% worse.
A get's handlers ran on workers, so only the replies to rounds took the new path, and the thread that a worker's wake-up had started probably ran the writer
too. Hand-offs pay only when the last one of a process goes, which [inline reads](inline-reads.md) then did.

| when a client writes a volume's read itself | photos at 4,500/s, µs | 4 KB saturated, µs | 4 KB at 1,000/s, µs |
|---|---|---|---|
| below 4 calls in progress | 883; 814; 826 | 152; 171; 174 | 1,093; 924; 965 |
| always | 833; 765; 785 | 171; 169; 179 | 994; 839; 911 |

Always writing loses the batches of small reads: at saturation the volumes took 43 instead of 37 µs. Large reads use four connections and rarely share a write,
so they are always written directly, and small ones only below 4 calls.

**Not built.** Each read of a socket is followed by one that finds nothing, at about 1.5 µs. Waiting first would lose wake-ups, because the runtime's poller
forgets earlier readiness at the start of each read.
