# Retries of a copy onto itself kept failing

Found by independent testing of dc80f07.

## Symptom

After a copy onto a busy key had got 503, every retry with the same invocation ID got 503 from an idle cluster.

## Cause

A token had 8 attempts, and each conflict was the stored outcome of one.

## Fix

A call whose last attempt already has a stored conflict uses the next 8.

## Test

`TestCopyOntoItselfCanBeRepeatedAfterItsAttemptsConflicted`.

## Cost

With a token, a copy onto itself logs one more command.
