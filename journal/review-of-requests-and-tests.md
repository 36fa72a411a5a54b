# Review of the request path and of changed tests

A model that wrote none of the code read `client`, `gateway`, `routing`, `rpc` and `coordinator/txn` for wrong answers,
and compared every changed test with a603ce5. Each fixed fault has a test that failed before the fix.

## Fixed

### The slow retry of a fast put applied again

A put of one chunk that arrives within a minute stores no link. Its retry learns the request ID only at the end of its
body, and restored a deleted key if the outcome had expired by then (`TestLateRepetitionOfAFastPutTakesNoEffect`).

| option | verdict |
|---|---|
| A link or a second index entry for every put | Work in each commit. |
| An ID without the MD5 from cluster version 1 | A retry that crosses the raise would apply twice. |
| Refuse small bodies that are slow | Protects only the retries that start early, or refuses ordinary mobile uploads. |
| Look at the key's current version | A delete leaves no trace. |
| **The slow write holds all outcomes, and asks for its own as of its start** | Chosen. |

The options were compared by reasoning. A hold is one flag per generation, which delays its removal by 30 minutes.
Other requests skip expired generations, so they probe no more filters than before. Where slow uploads never stop, 45
minutes of outcomes are kept instead of 15: at 25,000 puts a second, an estimated 135 MB more of filters on each
coordinator. The hold must end, so a body of at most 8 MiB that takes over 30 minutes is refused, also on its first
attempt. The field is logged, so cluster version 0 keeps the fault.

### A late first renewal counted as if it had been on time

A retry began 11 minutes after a copy, and could not reach the cluster for 5 minutes. The outcome expired, the first
renewal found nothing, and the deleted key returned: the limit of 8 minutes assumed an earlier renewal. The first one
now has 2 minutes, and a failed one is repeated after 5 s. The first guess was a video, which was safe only because its
upload's lease expired.

### A new client took whichever cluster answered first

It did so also while its own cluster was electing a leader, and took a replaced cluster if that was nearer than the restored
one. Before its first choice it now compares the volumes that all configured addresses list. It waits, 1 s at most, only
for an address that the candidate does not list as a member, so a correct configuration costs nothing.

## Not fixed

- A `client.Config` in an unexported field prints its secret. Package `fmt` calls no method there and prints any string
  by reflection. Only a pointer would hide it, and that breaks every program that sets or reads `Secret`.
- A struct that embeds `client.Config` inherits its `MarshalJSON` and `Format`, and so omits its own fields (read).
- A new client takes a foreign cluster if every configured address of its own is down.

## Suspicions that reading refuted

- A void position or `ABORTED` hiding an earlier attempt's effect: only `MutateAtPosition` returns that code as an error,
  and its caller remembers the unknown outcome.
- A put that begins behind a position, a position of an earlier term, or an abandoned part that replaces a completed one.
- A deduplicated put caching its payload: the entry has the ID of an aborted transaction, which no row names.
- `${filename}` evading a policy or injecting a header: the policy is checked after the expansion.
- Signature Version 2 reaching the new ACL and configuration operations through unsigned parameters.
