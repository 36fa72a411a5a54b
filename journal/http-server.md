# The HTTP server

At 4 KB the gateways used 15 of 23 server cores. A profile put 19% of a gateway in `net/http` outside the handler and 11%
in the scheduler. That server starts a goroutine per request to notice a disconnected client, and then interrupts it.

| option | 4 KB closed loop, 1,024 in flight: ops/s | ops per server core-second | get p99, ms |
|---|---|---|---|
| `net/http` server (before 1b630f1) | 81,819; 85,707; 86,938 | 4,545; 4,719; 4,766 | 37; 35; 30 |
| own connection loop around `http.ReadRequest` | 85,375; 94,693; 96,278 | 5,013; 5,376; 5,447 | 31; 29; 30 |

The loop gains 10% in rate and 14% per core by itself, and nothing at 400 KB. fasthttp was not tried: it would replace the
handler interface and the request parser, which is where the risk is. A test sends the same bytes to both servers and
compares the responses. The first version still refused a CRLF between requests and `Expect` in HTTP/1.0. The cost is
that a disconnected client no longer cancels its request, so every wait needs its own timeout.

## Socket options that were not kept

One run each, in ops per core-second. Three control runs gave 3,455 to 3,643 at 4 KB and 506 to 526 at 400 KB.

| change | 4 KB | 400 KB |
|---|---|---|
| raw system calls, bypassing the Go scheduler's handoff | 3,409 | 541 |
| Reno instead of BBR on internal, or on all, connections | 3,557 or 3,574 | 543 or 548 |
| one connection for large transfers instead of four | 3,365 | 532 |
| no `TCP_NOTSENT_LOWAT` | 3,462 | 547 |

Raw system calls were the expected winner, because profiles showed the runtime retaking processors.
