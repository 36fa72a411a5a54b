# Handing a slot over

## Problem

Two Raft logs must agree on when a slot changes its owner, while writes continue and either cell may fail. Two owners lose writes, and no owner is an outage.
The rules are R30 and R31.

## Decision

The hand-over is a two-phase commit whose coordinator is the source's log. The destination votes with `Accept`, and the source decides with `Release` or `Unseal`.

| Choice | Alternative | Reason |
|---|---|---|
| One hand-over, digest and journal for all slots of a move | one for each slot | 4,096 journals and digests would only shorten a wait that is 20 to 60 ms. |
| The leaders run it | the command does | A command that dies after `Seal` would leave the slots without writes. |
| The command asks for it | the source polls the copy's backlog | Without the command nothing copies the last changes, so each seal would stop writes in vain. |
| The destination's term is raised | renumbering the versions | IDs must stay, and `Resolve` finds a version by its ID. |
| The slot table has its own row | a field of the state row | The state row is written and cloned with each batch, and the table can have 4,096 ranges. |
| A lookup compares two pointers to the table | reading the table from its snapshot | The row cache reads no snapshot. The pointer names both tables while a batch commits. |

The wait was measured on real processes from the leaders' logs: 23, 29 and 59 ms from `Seal` to `Activate`.

In a prototype without the raised term, one put after an import gave its key a lower version ID, and **all of the destination's coordinators declared their metadata
damaged.** The design checked the term only at `Accept`. Each import now checks it too, because a forced reconciliation can make a copy the owner without `Accept`. The raise
costs the destination an election of about 0.5 s, so it adds 16 terms, and later moves from that source need none.

## Outcomes

Without the stored outcomes, a retry applies twice and revives a deleted key.

| Option | Result |
|---|---|
| Stay sealed until they have expired | Writes would stop for 15 minutes. |
| Put new outcomes into the journal, and seal once the older ones have expired | It passed a model, but every move takes at least 15 minutes. |
| Also add the existing outcomes to the journal | Not built. It needs a scan with its own commands, and a move still waits for 15 minutes after the raise, because earlier rows have no slot. An old outcome could also follow a newer one of the same request. |
| Read the table of outcomes by position, and copy those of the slots and all without a slot | Chosen. That table is already a log. Nothing waits, and a sole cell need not record slots. The first move copies every live outcome, which is up to 15 minutes of writes. |

Log time stands still in a cell that is down, so an imported outcome lives 15 minutes longer than in the source. A lower bound of 15 minutes was rejected, because R28 needs
a refusal to outlive the success that follows it.

A retry with a later deadline stores its outcome again. A sealed or released source therefore answers only retries that its stored expiry already covers.

## Counterexamples

[The model](../spec/handover/model.pml) holds in 5 searches of up to 1.5 million states, and fails for each of these rules. `metadata/moves_test.go` has those that the store prevents.

| Incorrect rule | Result |
|---|---|
| The phase is checked only at `Prepare`. | A put commits behind the seal, and is lost. |
| `Seal` keeps transactions in doubt, or any phase accepts `Prepare`. | A put commits with an ID below an imported version's. |
| Expiry applies to a sealed slot. | A deleted key returns. The first design had this fault. |
| `Accept` omits the digest, or imports continue after it. | A write is lost, or a deleted key returns. |
| The destination activates without `Release`, or the source resumes after a timeout. | Two owners |
| The destination reverts after a timeout, or a vote omits the epoch. | The slot has no owner. |
| Outcomes do not move, or only new ones do, or only those with a slot. | A retry applies twice. |
| `Resolve` ignores rows that are not readable. | Imported replicas are erased. |
| A drop ignores the phase. | A delayed command deletes a key after the slot's return. |
| A lookup checks only before, only after, or without the epoch. | A stale read |
| `Release` has no read scope. | A lagging follower gives a stale read. |
| A listing ignores coverage. | It omits an existing key. |

The model has one key, a perfect digest and no rollback. It assumes that the volumes' marks expose one, so a rollback that R20 misses can give two owners.
