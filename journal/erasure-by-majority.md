# Erasing a replica on the word of a majority

One flipped bit in a follower's manifest made it call live replicas dead, and two volumes erased 100 each. A discard from
any holder of the secret erased 50 of 50 published keys. There were three paths that removed a replica (discard, delete,
"dead") and three loops that asked (staged replicas, the sweep, the scrubber). Each trusted one message.

## Who counts the majority

| option | result |
|---|---|
| The leader collects confirmations and then sends the delete | The volume still obeys one message, so a damaged leader or a stray caller erases. |
| Every `Resolve` goes to all voters | Triples the scrubber's cold lookups, of which nearly all say "live". |
| **One coordinator proposes, and the volume asks all voters about the garbage only** | One more round per batch. Publishing and the scrubber's usual answers cost what they did. |

For a batch of the deletion queue the voters are not sent owners. Reading the footers would cost a disk read per replica,
and each voter a lookup of a cold object row. They get the batch's queue positions, and scan that range of their own queue.

The first plan had each voter check the grace period too. A follower's log time trails the leader's by up to a second, and
the grace is a flag of each coordinator, so under steady deletes the newest entries of every batch would never be
confirmed. Only the leader checks it. Erasing a deleted replica early can cut a download, but loses no data.

## Which answers count

`spec/erasure` has a counterexample for each of these rules.

- The answer names its sender. Two addresses that lead to one damaged coordinator were a majority.
- The voters come from the leader's heartbeat reply, not from the answer. A store that lists only itself was a majority.
- The answer lists the same voters. A volume that still knew a lone coordinator obeyed it after the group had grown.

Requiring a majority of every list that the answers contain was the first design. Equality is simpler, and costs only that
nothing is erased for one heartbeat after a change of voters.

## Discards

Keeping them as a hint to resolve would free an aborted put's bytes sooner, but every abort would then cause a `Resolve`
and a confirmation round of its own, during the overload that causes aborts. The volume's round every 2 s batches them.

## Removed volumes

A drain leaves the old replicas in the deletion queue, and the removal drops that queue, so the disk kept every photo.
Waiting with the removal until the queue is empty would take the grace period, and never end for a dead volume. The volume
now deletes its store when a majority confirms the removal. It keeps its identity, so it cannot rejoin as a new disk.

Tests that dropped a replica by sending a delete stopped working, which was the point. They now edit the stopped store.
