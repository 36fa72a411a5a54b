# One cluster in three zones

## Problem

The manual required a round trip below 1 ms, so a second site cost a second full copy and lost the latest writes. Failure domains already spread replicas and
witnesses, but nobody had removed a third of a cluster at once under load. Two tools now do: `TestLossOfZoneFailsNoRequestOfOtherZones` on a fake clock, and
`BenchmarkZoneOutage` on real processes. In both, the other two gateways take the lost one's load at once.

## Reading from the own zone

| option | verdict |
|---|---|
| The existing ranking by round trip | It needs a difference of over 2 ms, and zones are often closer. It remains for clients without a name. |
| The volume's domain name in each route | Not built: every reply to `Begin` has 3 routes, so each put would allocate 3 more strings. |
| A hash of the name in each route | Chosen. A name only orders the replicas that are live, not suspected and not slow. |
| Lookups from the own zone's coordinator too | Not built. The read round crosses zones anyway and runs in parallel, and each coordinator would have to cache every row. |

A volume keeps a new object in memory only if it has the replica that readers without a name prefer. Two of three zones therefore read a new object from the disk once.

## Puts while a zone is silent

The first simulation refused puts with 503 after a partition of a follower's zone. Every put needs that zone (R21), so it waited 1 s for one of its volumes and then
for the next, until the heartbeats timed out. At 1.5 times the load, 1.75 s exceeded the gateway's limit on waiting writes. With the leader in the zone nothing was
refused, because an election raises that limit.

| change, in this order | slowest put with a follower's zone; with the leader's, s |
|---|---|
| none | 1.76 and refusals; 1.76 |
| One probe of all the domain's volumes decides for every put, and the stall counts as an election for admission | 1.75; 1.76 |
| A put that the leader had sent to the same slow volume again may leave it too | 1.21 to 1.31; 1.70 to 1.76 |
| The probes start when the leader falls silent | 1.19 to 1.21; 1.09 to 1.16 |

The second row gained nothing although most puts resumed after 1.2 s: a few stuck ones filled the [limit on resuming writes](resuming-writes.md). In the third, no put could
meet the zone before there was a leader to place it.

The remaining second is R21's promise that a slow domain is not given up sooner. Marking a domain down at the leader after 1.25 s without any of its heartbeats was
considered. It would miss a zone that only one gateway cannot reach, and followers get heartbeats only once a second.

The same probe shows when only one machine of a domain is silent. A put then leaves it after the usual 0.1 s instead of 1 s.

**A wrong test.** The first simulated power loss killed the processes, which reset their connections, and the slowest put took 27 ms. A power loss sends nothing.

## The return

The simulation showed no effect of the return. Real TCP did: puts stopped again for 1.3 to 1.7 s. A volume's heartbeats came back first, while the gateways' and the leader's connections to it
were still backing off, and every put was placed on it.

| option | verdict |
|---|---|
| Clients keep avoiding a volume until their own probe succeeds | Not built: each `Begin` would list the whole zone, or an idle client would act on old evidence. It would not help the leader's marks. |
| Repeat each dial every 0.2 s | Not built: it does not help a connection that is established and retransmitting. |
| For 3 s after a silence, no put selects a volume to gain a domain | Chosen. The slowest put of the return took 185 ms instead of 1,669, in one run each on 5 busy cores. |

A silent connection is closed after at most 5 s, and a volume is down after 2, which gives the 3 s. A process that was only restarted has closed its connections, and is used at once. The rule is
ignored unless the other volumes span 2 domains, or a leader that was cut off from all volumes would give up a domain for no reason.

`spec/reconnection` checks the rule. With 0 or 2 s, a put waits for a connection in backoff. Without the exception, a put is refused or omits a domain
although it waits for a reconnecting one anyway.

One put in a later run still took 1.09 s, 4 s after the return. By reading, a connection was pinged only while it had calls, so one whose last call was cancelled during the partition kept backing off.
It is now pinged once it is idle, and so closed.

## Repair

Exactly a third of the volumes is no mass outage, so repair starts after the lost timeout. In the simulation with a timeout of 10 s, it declared the 4 volumes lost, the witnesses changed,
and after the return every chunk spanned 3 zones again, within the p99 limits. Deferring the repair of a whole zone was rejected: all objects would have 2 replicas for 25 more minutes, the copies
are paced, and an operator who expects the zone back can announce a maintenance.

After a return, the separation of the chunks that span 2 zones began at once, at 16,000 copies per second. On a leader with one core, the p99 of the following 10 s was 68 ms for gets and 184 ms for puts.
It now waits for the 3 s above, and starts at 250 copies per second, which the pacers raise by a factor of 1.6 per second. Three later runs of that case had 23 to 26 ms and 52 to 80 ms.

## Delay without netem

The benchmark's kernel has no netem. Each zone is a network namespace with a TUN device, and the benchmark forwards the packets. That gives real TCP and real silence. The fault suite's proxies
were rejected, because they acknowledge data that they hold back, which would have hidden the stall at the return. [The runs](runs/failover.md) have the results.
