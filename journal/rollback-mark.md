# Detecting a rollback of all coordinators

When every coordinator returned to a copy of its disk, all of them agreed that the newer replicas were dead, and the
volumes erased them. No majority helps there. Only the volumes know better.

## The mark

An index or a term proves nothing, because the rolled-back cluster uses both again. Each term therefore gets a random ID.
`spec/rollback` has a counterexample for each choice below.

- A term's range ends at the next term's first entry. Ending it at the next ID, which needs no hook in `Apply`, credits the
  new term's first entries to the old ID.
- A reply advances the mark only if the mark that the heartbeat carried is still the volume's. Otherwise a slow reply
  replaces a later mark with one that was checked against an earlier.
- Only the leader gives marks. With marks from followers, a leader that had applied less would log needless checks.

The mark has a file of its own, written when it advances, so twice a second under load and never when idle. A damaged file
means no mark: refusing to start would lose availability, and two other volumes are enough to stop all erasures.

## What dismissal does

| option | result |
|---|---|
| Clear the flag and the mark | The volume erases its newer replicas at once, on one command that may be a mistake. The cluster also issues transaction IDs that are already on that disk. |
| Declare the volume lost | After a full rollback every volume is ahead, so none would be left. |
| **Treat it as a move to a restored cluster** | It retains everything, the term rises past its replicas, it is audited, and the tools for retained writes apply. A restore then only has to dismiss too. |

A wrong guess: the first regression test reverted only the coordinators. It stopped working once a starting majority had to
hear the witnesses, which then refuse the old log. The test now reverts the witnesses too. The mark is the second defence.

At cluster version 0 nothing can be logged about a mark. A volume that has one still demands a majority that contains it,
and the leader takes it out of placement and reports it, but lookups are answered from the old metadata.

## A volume that is reverted with its memory

It keeps its epoch, and the log position was compared only at registration.

| option | result |
|---|---|
| The coordinator compares the position in a heartbeat | A heartbeat can be older than a vote that has committed, so healthy volumes would be audited. |
| `Apply` requires each vote to exceed the position at its `Prepare` | Exact, but adds three positions to every transaction in doubt. |
| **The reply carries the committed position and the heartbeats received, and the volume compares** | No false alarm and no cost per put. New writes hide only the first gap, and a partition only the second. |

A revert by less than a heartbeat, followed by new writes before the next one, is not noticed. Only reads and `fsck` find
its missing replicas.

## Terms that a request can use up

A registration that claimed a replica of the last term made the leader raise its term to the limit, after which no
coordinator started and no restore worked. A limit per request alone can be repeated, and a ceiling alone lets one request
make all later moves impossible. The leader allows 65,536 terms per request, and none beyond half of all terms. A volume
refuses to stage a transaction of a distant term, so a client cannot make it unmovable either.
