# A get whose process was paused failed as unreadable

Found by independent testing of 073afa6. After SIGSTOP for 5 s, 4 of 100 runs of `zalstore get` exited with 4.

## Cause

The pause expired the dials to all three replicas. `readFromVolumes` counted the pause towards `UnavailableTimeout`, and
so made no further attempt.

## Fix

A read that fails after a pause, which `HedgedCall.PausedTime` reports, returns `chunkio.ErrInterrupted`. That restarts
the timeout, as [a slow transfer](get-fails-on-slow-link.md) does. The script then had 0 failures in 100.

## Test

`client.TestGetSurvivesAPauseThatExpiresItsDials`, which fails with the old logic.

## Cost

In a real outage, a paused get fails up to 3.5 s later.
