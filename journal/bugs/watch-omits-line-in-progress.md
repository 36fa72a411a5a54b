# `watch` omitted the event that its consumer was processing

Found by independent testing of 2af64ad. That event was lost after Ctrl-C, after a kill during 7 s of work, and after a
failure on the last line of `--once`.

## Cause

An open pipe was taken for a processed line at a signal, after 5 s and at the end.

## Fix

Before the cursor passes an unconfirmed line, its event is saved in a second file, and the next run prints it first.

The end of a successful `--once` was first exempt, so that a run without new events printed nothing. That still lost the last event of a
reader that failed on it, so the exemption is gone.

No other fix exists. A reader that succeeds and one that fails on the last line both read every byte and then close the
pipe, possibly after `watch` has exited. The next run therefore has the same input in both cases, but must print nothing in
one and that line in the other. A further byte after the last line would show that the reader wants more, but
`for line in sys.stdin` returns it as a line that is not JSON. Repeating the line only before a new event would delay
it for as long as the bucket is quiet.

## Tests

`test.TestInterruptedWatchRepeatsItsLastLine` and `test.TestWatchOnceRepeatsTheLastLineOfAFailedReader`.

## Cost

Every run into a pipe repeats one event. Output to a file is unchanged.
