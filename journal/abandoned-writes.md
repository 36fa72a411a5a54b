# Abandoned writes

## Problem

A gateway finished every request that it had read, whatever had become of its sender. Two reproductions showed the harm:

- A paused gateway held a presigned put. nginx timed out and repeated it on another gateway, the user deleted the key,
  and the first gateway then stored it again.
- A put timed out on a paused volume and its sender closed the connection. After a delete of the key, the gateway began
  another transaction, and the key returned.

Neither request had an idempotency token, so R5 did not apply. R4 protected only a transaction that was already prepared.

## When to look at the socket

| option | result |
|---|---|
| a goroutine that reads each connection, as in `net/http` | costs what [http-server.md](http-server.md) saved, and a paused process may run the write before that goroutine |
| one check before the position is taken | `WITH_CHECK_BEFORE_POSITION`: the gateway pauses between the two |
| one check before `Commit` | `WITH_CHECK_AFTER_STAGE`: the leader's poll commits 3 staged replicas without the gateway |
| one check per request | `WITH_CHECK_IN_FIRST_ATTEMPT_ONLY`: the second reproduction |
| **one `poll` for `POLLRDHUP` in each attempt, between the position and the first `Stage`** | chosen |

The names are counterexamples in `spec/abandon`. A peek at the socket would not do: TLS's `close_notify`, or a pipelined
request, hides the end of the stream. macOS has no `POLLRDHUP`, so there the check reads the TCP state. That code is
compiled and was not run.

## Positions of mutations

A delete has no transaction, so nothing ordered it before it arrived at the leader.

| option | why not |
|---|---|
| a `Prepare` without volumes | a second log entry per delete, and a new command, so no fix before the cluster version is raised |
| a counter as the position, and a table of each key's last write | needs no timeout, but nothing waits for a position, so a delete of a busy key is void every time |
| an entry in the queue, with puts beginning behind it | a mutation aborts every earlier `Prepare`, so deletes in a loop would abort every attempt of every put |
| the same, with the mutation naming the last transaction that it may abort | a new logged field, and a key's version IDs would no longer ascend |
| **an entry in the queue, with `Begin` deferred while the key has a position** | chosen |

These were compared by reasoning. With the chosen one, 8 clients that put and 8 that delete one key, 10 times each, need
no second transaction (`TestPutsAndDeletesOfABusyKeyDoNotAbortEachOther`). A request for a position waits behind the
deferred puts, or deletes would starve puts in turn. A mutation of the first release takes its position on arrival, and so
no longer waits for transactions that began after it.

A position carries a random ID of the leadership. A counter per member is not enough: the model finds a member that is
replaced at the same address and grants the same number again (`WITH_MEMBER_AS_LEADERSHIP_ID`).

## Cost

A put of one chunk makes one more system call and still takes 3 round trips (`TestOneChunkPutChecksItsSenderOnce`).
Deletes, empty puts, parts and completions take one more round trip, which writes nothing to the log.

## What else this uncovered

- The queue of large writes passes an outage on to the writes behind it. A disconnect looked like one, so a sender that
  closed its connection would have failed other senders' puts.
- The first version also checked before each chunk of an upload. That raced with the reader of a truncated body, whose
  sender then got an error about the disconnect instead of `IncompleteBody`. Only the last step of an upload checks now.
- A void position can answer the repetition of a mutation whose first reply was lost. The position, the check and the
  mutation are therefore one attempt of one routed call, which remembers that the outcome is unknown.
- After a timeout, a large put sent `AbortUpload`, which overtook its own waiting completion. The completion's refusal
  then was the token's outcome for 15 minutes. A write now cleans up only if it certainly had no effect, and otherwise
  leaves its chunks to the 60 s lease. Parts had the same fault.

## Limits

The rule starts when the close reaches the gateway's kernel. A partition delays that, and so does a body that is still in
the sender's buffer; reading the whole body first covers only the second. A later write that is refused, for example by
its condition, aborts nothing.
