# Failure domains as an invariant

## Problem

Placement only preferred distinct domains. With two of three machines off for 6 minutes, repair put all replicas of all 100
test keys on the third, and a client that reached one domain wrote every put there. Nothing counted such chunks, so
`status` and `fsck` said healthy afterwards.

## Counting the chunks that share a domain

Only the chosen option was built.

| option | why not |
|---|---|
| a scan by each new leader | 10 to 40 minutes at 3 billion keys after every election, and no count in between |
| counters per pair of volumes in `Apply` | they would survive a change of domain, but every put would write 3 of 45,000 counters to the delta log, and the raise would still need a scan |
| `Apply` recounts a page per command | exact, but it reads all rows inside `Apply` |
| the leader recounts pages behind a logged cursor | a row that changes between the read and the command is miscounted, possibly to 0 |
| **one counter in `Apply`, and a recount that adds what changed meanwhile** | chosen |

The recount logs what it found plus the additions since it began. That can be too high, never too low. A separation pass
that finds fewer chunks lowers it. A scan must also count the chunks of removed uploads, which it does not copy: their sweep
decrements the counter later, and would otherwise hide a real chunk.

`spec/domains` has a counterexample for each part: without the recount, its generation or the added count, the counter
can be 0 while a chunk shares a domain. Two copies that are each allowed merge the domains together, with no fault at
all, so the check is in `Apply`. Before the raise the leader locks the chunk and reads its row again instead.

## Slow against unreachable domains

A put must use a slow third domain, and must not fail because of an unreachable one. `Begin` could not tell them apart:
it had one list of avoided volumes.

- Using every avoided volume to gain a domain fails all puts of a client that is cut from one rack.
- Marking the slow ones is not enough. The client abandons each volume of a distant rack after 100 ms, and gives up after 8
  transactions.
- Waiting longer for every vote in a cluster of 3 domains would make one paused volume cost 1 s instead of 0.14.

So the leader names the volumes whose domain is both needed and already suspected, and the client waits 1 s for those.
The first slow volume of a domain still costs only the short timeout. A rack that is paused as a whole now holds a put for up
to the 2 s until it is down. An old client marks nothing as slow, and separation repairs its puts after the raise.

## Wrong guesses

- The first model reported a count of 0 for a shared chunk under the correct rules. Its choices were in hidden variables,
  which Spin does not restore when it backtracks.
- 2 of 100 simulation seeds never became healthy. They destroyed the only volume of a domain and added its replacement to
  another. The lost volume still made a third domain, as R21 says, so `status` was right. The manual says to drain it.
- Converting names to lower case on the volume looked simplest. During a rolling upgrade, an old leader would then see `Rack-1`
  and `rack-1` as two domains. Names are sent as they were given and compared without case.
