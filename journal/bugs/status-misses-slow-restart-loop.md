# `status` missed a slow restart loop

Found by earlier reviews and checks. A volume that kept restarting was not named if it ran for over 32 s each time.

## Cause

Only the short history that decides placement counted restarts.

## Fix

A separate count covers the registrations that follow each other within 10 minutes. `status` warns from 5 on. It is no
problem, because repeated rolling restarts look the same.

## Test

`regressions.TestSlowRestartLoopIsReported`.

## Cost

None.
