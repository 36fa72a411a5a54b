# Group commit at the leader

## Problem

A log entry costs the 3 coordinators about 3 ms of CPU time whatever its size, and each volume that it touches about 0.5 ms for the
sync of a mark. Entries were spaced only from 2,500 puts per second on. Below that, the coordinators took 40% of a photo's put.

## Decision

A commit or a delete waits 2 ms for each put that is staging, and at most 20 ms. The entry starts when the shortest of these waits ends, so the
last of several callers ends the wait of all, and a lone caller waits for nothing.
