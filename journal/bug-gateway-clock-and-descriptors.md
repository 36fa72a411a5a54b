# A gateway that could serve nothing stayed ready

Found by independent testing of dc80f07.

## Symptom

A gateway whose clock was 8 hours ahead refused every signature and passed `/readyz`. With a limit of 128 descriptors,
idle clients left a gateway none for its volumes.

## Cause

A gateway knew no other clock. It kept 1/8 of its descriptors, however many volumes it had.

## Fix

The reply to a gateway's report has the time that most coordinators' clocks have reached, so one wrong coordinator makes
no gateway unready. A gateway that is off by more than 15 minutes is not ready.

The limit of S3 connections leaves 7 descriptors for each known volume and 80 more, up to 3/4 of all.

## Test

`TestGatewayMeasuresItsClockAgainstMostCoordinators`, `TestS3/TestGatewayWithAWrongClockIsNotReady` and
`TestLoweredLimitEvictsAnIdleConnection`.

## Cost

A gateway with few descriptors accepts fewer connections. If most coordinators' clocks are wrong, no gateway is ready.
