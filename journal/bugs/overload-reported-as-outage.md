# An overload was reported as an outage

Found by earlier reviews and checks. It is partly fixed.

## Symptom

In an overload on 55 machines, gets got `ServiceUnavailable` instead of `SlowDown`, refusals took 3.8 s, and a failover
at the peak took 7 s.

## Cause

A coordinator bounded its queue of reads by their number. When that took longer than a caller waits, the caller timed
out and the read still ran.

## Fix

A coordinator measures how fast its queue drains, and refuses a read whose wait it predicts to exceed 2.5 s. That is above the backlog of
an election. The rate is known after 0.5 s, and is the best of five samples, so that a pause refuses nothing. The first fix refused a
read only once it had waited that long. This remains as a fallback, at 2.9 s.

The limiter refused a closed loop of 2,048 connections at 1,000 requests per second, and its test had been lowered to 1,950. It now
admits an overdue request of a single caller whose backlog does not grow, up to 2.5 s of throughput. More would time out.

The runs on 55 machines were not repeated.

## Test

`TestReadsBehindALongQueueAreRefusedBeforeTheirCallersGiveUp`, `TestExcessReadsAreRefusedWithinMaxWaitTime`,
`TestPauseOfTheDiskRefusesNoRead` and `TestSlowClusterRefusesASustainedBacklogButNoClosedLoop`.

## Cost

One reading of the clock per read. Below about 1,000 requests per second, a slight overload by one caller can reach a latency of
3.3 s before its refusals begin.

## What is open

If the throughput falls after a read was queued, its refusal is late, so `TestReadsAreRefusedWithinMaxWaitTimeAfterASlowdown` is expected
to fail. Until 0.8 s, that history equals one in which the read is served. Only refusing every read at 0.8 s would cover it, and
that would refuse the backlog of an election.

The failover at the peak is a matter of throughput, and was not attempted.
