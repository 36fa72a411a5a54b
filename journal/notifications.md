# Bucket notifications

## Problem

A thumbnailer could learn of uploads only from the change feed, which needs `client.secret`. The program that decodes untrusted images could
therefore erase every version. The goals were S3's event messages at least once, 25,000 changes per second with a lag below 1 s at p99, and no
effect of a dead consumer on puts, all across cells, moves and restores.

The feed already records each change in the entry that applies it, and bounds its size. Notifications are a logged cursor on it for each bucket,
target and cell. A queue in the gateway was not considered further: it loses events with the gateway, and misses the Go client and lifecycle rules.

## Who signs

| Option | Result |
|---|---|
| Gateways fetch the target's secret | The first design. A gateway has only `client.secret`, so every holder of that could forge messages for good. |
| A coordinator signs any digest that a gateway sends | The secret stays hidden, but the same holder can still forge. |
| Coordinators post the messages | Not built. They hold the root key, and would need a route to every consumer and parse its responses. |
| A coordinator encodes and signs each batch, and a gateway posts it | Chosen. Any voter serves that read. A holder of `client.secret` gets only true messages. |

The signature follows Standard Webhooks, so consumers need no code of ours. The example's verifier passes that specification's test vector.

## When rules are matched

| Option | Result |
|---|---|
| At delivery | Not built. Replacing a rule would drop the events in the backlog, and add some that precede it. A loss would count every change, so a target with a rare prefix would have to list the bucket for events that were not its own. |
| In `Apply` | Chosen. A matched event stores its type, rule IDs and two parts of the sequencer. Other events are unchanged. |

The rules are a field of the bucket's record, which reaches every cell. One setting changes one record, so each cell derives the feed and the cursors
when it installs that record. Storing the rules in the feed's row would have rewritten up to 48 KiB with every batch.

A put could not tell a copy or a form from a direct upload. `Request.origin` now does, from cluster version 3. Reporting all three as `Put` would have been
less code, and wrong for a rule that names only one.

## Cursors and losses

The design made an advance conditional on the previous position. Progress is logged only twice a second, so a small feed would then report losses of events that
had been delivered. Instead, a gateway's checkpoint is valid while the feed still has its position and digest. Every discarded event then precedes it, so no record
of a loss is needed, and logging the checkpoint clears one. A restore gives the cursor a new ID, which invalidates every checkpoint.

[The model](../spec/notifications/model.pml) has two gateways with one cursor, trimming and a restore: 2.3 million states, and a counterexample for each of 5 wrong
rules. It has one cell, and no sequencers.

The design's sequencer was the settings revision, the slot's epoch and the feed's sequence. A cluster without a cell list has neither of the first two, so the sequencer
fell after a restore or a new feed. There, the second part is now a logged Unix time, which both events raise. Like the settings revision, it relies on the clock of the
machine that restores.

A reconciliation restarts the feeds of all cells, so it also discards the backlog of cells that lost nothing. Their consumers must list the bucket anyway.

## Assignment

The design used the reply to `ReportGateway`. That went to one cell every 2 s, so notifications have a report of their own, to each cell every 0.5 s, which also carries the
progress. Assignments are sticky, and a new leader first lets gateways claim theirs, so an election causes no duplicates.

A cursor that fails for 10 s moves to another gateway, in case only one lacks the route. That interacted with two other rules:

- Balancing gave the failing gateway, now the least loaded, another cursor. A test showed it. Such a gateway now gets none from balancing.
- Batches shrink after a timeout, but the next gateway would have started at 1,000 records again, and never have finished one. They start at 1 and double.

## Measurements

[The runs](runs/notifications.md) have every figure. At 25,000 puts per second, one gateway kept up, with a lag of 458 (436–576) ms at p99. The first trial had 1.5 s,
because a gateway that started before its cluster asked for the cluster version only every 2 s.

The coordinators' CPU time per put was 137 µs before, and 138 µs in a bucket without rules. Recording the events adds 19 µs for three coordinators together, and
encoding and signing them 5 µs more. A dead consumer left the p99 of puts in the range without rules. A live one raised it from 69 (45–170) to 237 (177–270) ms. That consumer
shared its process with the load generator, which may be the cause. Runs with separate processes on 3 busy cores were too noisy to tell, so that is open.

A backlog drains at 44,000 events per second. Reading the next batch during a request would raise that, and was not tried.

## Not done

One cursor sends one request at a time, so a cell delivers at most 1,000 events per round trip to a target. Records do not name the requester, which no
command carries. Standard Webhooks allows two signatures during a change of the secret; here the consumer must accept both secrets instead.
