# An overload was reported as an outage

Found by earlier reviews and checks. It is partly fixed.

## Symptom

In an overload on 55 machines, gets got `ServiceUnavailable` instead of `SlowDown`, refusals took 3.8 s, and a failover
at the peak took 7 s.

## Cause

A coordinator bounded its queue of reads by their number. When that took longer than a caller waits, the caller timed
out and the read still ran.

## Fix

A read that has waited 2.5 s is refused as overloaded while others are queued. That is above the backlog of an election.
The runs on 55 machines were not repeated.

## Test

`TestReadsBehindALongQueueAreRefusedBeforeTheirCallersGiveUp`.

## Cost

One reading of the clock per read.

## What is open

Such a refusal takes 2.5 to 3.5 s, so `TestExcessReadsAreRefusedWithinMaxWaitTime` is expected to fail.

The failover at the peak is a matter of throughput, and was not attempted. The
limiter also refuses a closed loop of 2,048 connections at 1,000 requests per second, which
`TestSlowClusterServesAClosedLoopOf2048Connections` is expected to show.
