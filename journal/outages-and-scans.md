# Outages, counts and scans that do not restart

## Problem

- A leader that was cut from 12 of 18 volumes declared them lost and moved their replicas into one site.
- A volume that ran for 2 s every 4 minutes was never lost.
- Any change of a volume's logged state restarted repair from the first key. Beside two volumes that displaced each other,
  0 of 12,000 replicas were repaired in 10 minutes.
- Three dead disks in three racks looked like a reboot, although photos were unreadable.

The options below were compared on paper. Only the chosen ones were built, and none was timed at full size.

## Down and lost

| question | rejected | chosen |
|---|---|---|
| how downtime ends | a reset after a minute of uptime: a volume that runs for 61 s at a time is never lost | it falls by a quarter of the uptime, so a volume that is down for over 20% of the time is lost eventually |
| after a lost volume returns | 0: an unstable volume is repaired a third of the time; the full timeout: one missed heartbeat loses it again | 90% of the timeout |
| what the other voters confirm | their own downtime, in a new call: the first release lacks it, and a restart resets it | 4 s of "down" in the view that they already serve |
| when the leader gives way | whenever a follower has more live volumes: flaps cause elections | when the volumes that it has missed for 10 s outnumber those that the follower misses |

## Sharing a scan

A job joins a scanner at its cursors and ends one cycle later. Its selection reads the current state of the volumes for
each row, so nothing needs a restart. One scanner feeds copies and runs at their rate. The other serves audits and counts.
The cursors are in memory: an election still costs up to one cycle.

Running all copy jobs at once, with the less urgent ones skipping rows while an urgent copy is in progress, was rejected.
Among 300 volumes one is always down, so some chunk of a lost volume always has one readable replica, and the ordinary
repair would skip nearly every row. The jobs run one at a time instead. Only a newly lost or draining volume interrupts a less urgent
job, and only after that has run for 10 s.

## Counting by readable replicas

| option | why not |
|---|---|
| totals for a fixed set of unreadable volumes, as before | every flap discards the scan |
| totals that follow the current set | a flap of 3 s leaves false unreadable chunks in the count for a whole cycle |
| **counts per combination of unreadable volumes** | chosen; at most 262,144 combinations |

The combinations stay valid when a volume returns, and a running scan is a lower bound at once. Three dead disks among 300
share about 670 of 3 billion chunks (computed), so the first should appear within a small part of a cycle.
