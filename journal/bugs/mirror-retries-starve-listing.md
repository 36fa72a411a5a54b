# Failing keys stopped the mirror's comparison of all keys

Found by independent testing of dc80f07. With 4 workers and 100 keys that the destination refused, a mirror that had
fallen behind the feed copied 0 of 50 healthy photos in 90 s.

## Cause

Retries stayed in the queue of events, which had strict priority and so never emptied.

## Fix

Retries have a third queue, below the others. Every eighth visit ignores the priorities, so no queue starves.

## Test

`mirror.TestFailingKeysDoNotStarveAComparison`.

## Cost

After an outage during a comparison, the keys that failed get a smaller share of the workers than before.
