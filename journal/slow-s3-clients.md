# Slow S3 clients and the gateway's sockets

## Problem

Phones upload and download slowly, or stop. Thousands of them must not starve fast clients, and a slow transfer must not
time out. All figures are from a 32-core VM that was also running other work.

## Timeouts

| Option | Result |
| --- | --- |
| `http.Server.ReadTimeout` and `WriteTimeout` | Not built: they bound the whole transfer. |
| Small writes, each with a new deadline | Not built: more system calls for every fast client, and still a minimum speed. |
| Resume a timed-out write while it makes progress | Chosen. It has to sit below TLS, whose state does not survive a write timeout. |

Reads are simpler: each `Read` of the body returns as soon as there is a byte, so it just extends the deadline. The
gateway offers only HTTP/1.1, so a socket belongs to one request at a time.

## Kernel memory

The wrong assumption was that the client package's buffer budget bounds what stalled transfers cost. A test with 2,000
stalled uploads and 2,000 stalled downloads of 24 MiB passed, but `/proc/net/sockstat` showed that each download had
filled a send buffer of 4 MiB. The machine's `tcp_mem` pressure threshold was 8,053 MiB, and beyond it every socket
suffers, including those to coordinators and volumes.

| Option | Peak TCP memory | Duration of the test |
| --- | --- | --- |
| Kernel defaults | 7,780 MiB | 16 s |
| `TCP_NOTSENT_LOWAT` of 128 KiB (chosen) | 525 MiB | 10 s |
| A small `SO_SNDBUF` | Not built: it also limits bytes in flight, and so the speed of distant clients. | |

Each figure is one run. With the limit, one download reached 1,363 MB/s; the rate without it was not measured.

## One system call per photo

net/http flushes after the first 4 KiB of a response, so a 4 KB photo with its headers takes two writes. The socket can
defer small writes and send them together with the next one. Gets of 4 KB through 3 gateways, closed loop, alternating
runs of 3 s at load average 25:

| | Gets per second | Gateway CPU per get |
| --- | --- | --- |
| Two writes | 70,338; 52,159; 70,586 | 181; 164; 167 µs |
| One write (chosen) | 81,738; 81,418; 81,878 | 160; 154; 162 µs |

The cost is a copy of up to 20 KiB. (The deferral has since moved into the server: [http-server.md](http-server.md).)
A later profile of the mixed workload put 38% of a gateway's CPU in the handler
(3.5% in signature verification), 17% in the rest of net/http, 23% in the RPC connections and 18% in the scheduler.
