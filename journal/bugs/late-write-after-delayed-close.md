# An abandoned write arrived before the close of its connection

Found by independent testing of dc80f07. It is partly fixed.

## Symptom

A client timed out behind a partition, closed its connection and put the key through another gateway. When the link
returned, its earlier delete destroyed that photo in 10 of 10 cases. A paused HAProxy had the same effect.

## Cause

R23 took "no close has arrived" for "connected". After a partition, the kernel retransmits the request one round trip
before the FIN.

## Fix

After its body, a write acknowledges it and waits for two of the connection's lowest round trips and 5 ms. It skips that
if the client has acknowledged data from the last 200 ms, such as the previous response, because a closed socket answers
new data with a reset.

| option | why not |
|---|---|
| send the first bytes of the status line, and wait for their acknowledgment | built, and it also noticed a lost FIN, but [browsers read it as a success](probe-read-as-success.md) |
| the smoothed round-trip time | built: a retransmitted request acknowledges the previous response, so the whole partition became a sample, and 15 to 32 of 60 busy connections passed as recent |
| an unrequested `100 Continue`, or urgent data, as the probe | not tried: every client and proxy would have to skip it |
| a TCP keepalive as the probe | not tried: a closed socket that has yet to deliver its FIN acknowledges it |
| order writes by their signed date | It would refuse ordinary writes: see the proof below. A deleted key also keeps no date. |

## Test

`TestCloseArrivesDuringTheWaitAfterAnOldRequest`.
`TestS3/TestWriteThatArrivesBeforeTheCloseOfItsConnectionUndoesNothing` loses every FIN, and is expected to fail.

## Cost

A write on a new or idle connection, or with a slow body, waits for 5 ms and two round trips to its client. Every write
makes one more system call.

## What cannot be fixed

A proxy that forwards a request after its client has gone, and keeps its own connection open, sends exactly the packets
that it would send for a client that has just connected. That write must succeed, so the abandoned one does too. With a
presigned URL no byte differs, and a signed date differs by no more than the permitted clock skew.

In independent tests, which still had the probe, a paused HAProxy let 60 of 60 abandoned writes through with its
defaults. With `option abortonclose`, a few of 60 passed in 6 of 12 runs. One run with nginx had none.

Without a probe, the same holds for a close that is lost again after the link has returned, or that a partition delays
after the request has arrived. Only Linux has the wait.

## Ordering by date is unsound

Take a delete with the date T that arrives at T + 10 s, on a new connection of a proxy, after a put at T + 5 s. If its sender's
clock is right, it was abandoned and must fail. If that clock is 10 s slow, it was sent after the put and must succeed. The gateway
receives the same bytes at the same times. Comparing with the put's own date fails likewise, because another machine may have sent it.

## A longer wait for old requests

Independent testing of 7d63908 found that the wait was too short if the round trip rose from 20 to 80 ms after the partition.

A date cannot justify a refusal, but it can select the wait. A request whose signature is 2 s old, or has no date, now waits for 100 ms,
or for 1 s if its connection was silent for 1 s. A connection in use still does not wait. Each cell is one run with 20 abandoned
writes that fit in a packet:

| link after the partition | undid a later write before | now |
|---|---|---|
| 80 ms instead of 20 | 8 | 0 |
| 500 ms | not run | 0 |
| loses each FIN once | 20 | 0 |
| twice | not run | 0 |
| five times | not run | 20 |

A paused HAProxy with `abortonclose` passed 6 of 6 runs both before and after, so the gain of the 100 ms is not measured. No finite wait
covers a link that keeps losing the FIN, because the gateway's machine then receives what a waiting client sends.

The tests are `TestWaitForACloseGrowsWithTheEvidenceOfADelay` and the search `abandon.delayed_close`. That has counterexamples for no wait,
for the former wait, and for the open case of a close beyond the wait.

The cost is that wait for clients with slow clocks, slow uploads, older presigned URLs and all Version 2 URLs. A client whose clock
is fast by the length of the partition gets only the short wait.
