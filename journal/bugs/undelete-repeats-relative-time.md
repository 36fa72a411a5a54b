# Repeating `undelete --at 45m` reverted what it had restored

Found by independent testing of dc80f07. An interrupted run advised repeating the command. The age then named a time
after the mistake, so the second run copied the wrong content back and exited with 0.

## Cause

Each run resolves an age against the current time, and the cluster cannot tell a repetition from a new request.

## Fix

With `--recursive`, an age is accepted only with `--dry-run`. The refusal prints the equivalent absolute times, and so
does the failure of a single key. A local record of unfinished runs was rejected: another machine lacks it, and a stale
one would restore a much older state.

## Test

`test.TestRecursiveUndeleteNeedsATimeThatARepetitionKeeps`.

## Cost

A script that passes an age with `--recursive` must compute the time.
