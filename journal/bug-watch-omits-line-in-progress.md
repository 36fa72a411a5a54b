# `watch` omitted the event that its consumer was processing

Found by independent testing of 2af64ad. That event was lost after Ctrl-C, after a kill during 7 s of work, and after a
failure on the last line of `--once`.

## Cause

An open pipe was taken for a processed line at a signal, after 5 s and at the end.

## Fix

Before the cursor passes an unconfirmed line, its event is saved in a second file, and the next run prints it first.

The end of a successful `--once` stays open. `watch` cannot see its reader's exit status, so it could only repeat the
last line in every run, which would break "continues where this one has ended".

## Test

`test.TestInterruptedWatchRepeatsItsLastLine`.

## Cost

A pipeline that a signal has ended repeats one event.
