# An abandoned write arrived before the close of its connection

Found by independent testing of dc80f07.

## Symptom

A client timed out behind a partition, closed its connection and put the key through another gateway. When the link
returned, its earlier delete destroyed that photo in 10 of 10 cases. A paused HAProxy had the same effect.

## Cause

R23 took "no close has arrived" for "connected". After a partition, the kernel retransmits the request one round trip
before the FIN.

## Fix

A closed socket answers new data with a reset, so an acknowledged write proves that the sender was still connected. At
the end of its body, a write needs such a proof from the last 200 ms plus a round trip, and after taking its position
one from the last second. The previous response or `100 Continue` often is that proof. Otherwise the gateway sends the
next byte of `HTTP/1.1 `, with which every response begins, and polls `TCP_INFO` for its acknowledgment.

These were rejected by reasoning:

| option | why not |
|---|---|
| wait two round trips for the FIN | fails if the FIN is lost again |
| probe after every position | a delayed acknowledgment adds 40 ms to each write while it holds its key's queue, and a silent peer holds it longer |
| a TCP keepalive as the probe | a closed socket that has yet to deliver its FIN acknowledges it |
| order writes by their signed date | clients' clocks may be off by 15 minutes, a presigned URL is days old, and a deleted key keeps no date |

## Test

`TestS3/TestWriteThatArrivesBeforeTheCloseOfItsConnectionUndoesNothing`, and `WITHOUT_PROBE` in `spec/abandon`.

## Cost

A write on a new or idle connection, or with a slow body, takes one more round trip to its client, and up to that
client's delay of acknowledgments. Every write makes two more system calls.

## What cannot be fixed

A proxy that forwards a request after its client has gone, and keeps its own connection open, sends exactly the packets
that it would send for a client that has just connected. That write must succeed, so the abandoned one does too. With a
presigned URL no byte differs, and a signed date differs by no more than the permitted clock skew. HAProxy needs `option
abortonclose`.

No message can prove that a sender is connected now, so a write can still take its position for about 1 s and a round
trip after a close that the network delays. A request has 9 probes before its status, and after them notices only a
close that has arrived. Only Linux reports acknowledgments.
