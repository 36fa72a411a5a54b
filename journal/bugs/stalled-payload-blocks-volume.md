# Paused senders made volumes refuse all puts

Found by independent testing of dc80f07.

## Symptom

24 gateways that were paused within 4 puts each filled the volumes' 512 MiB for requests, until they resumed.

## Cause

A request counts from its header on, and the read of its payload had no deadline.

## Fix

A connection ends when a payload or a large message receives no byte for 10 checks, one per second. Counting checks
keeps the receiver's own pause from ending it.

## Test

`TestServerWaitsForASlowPayloadButNotForAStalledOne`.

## Cost

One timer per payload. A sender that pauses for over 10 s stages its puts again.
