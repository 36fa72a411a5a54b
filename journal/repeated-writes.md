# State that a repeated write must not reuse or lose

## A slow retry outlived its outcome

The ID of a put contains its MD5, so its outcome is looked up after the body. A 2 GB video takes 16 minutes at 17 Mbit/s.
An immediate retry found the outcome expired, and brought a deleted key back.

| option | why not |
|---|---|
| an ID without the MD5 | a gateway of the first release derives another ID, so retries would apply twice during a rolling upgrade, which is when they cross gateways |
| a retention that grows with the first attempt's duration | the retry can be slower, and one long expiry keeps a whole generation of outcomes |
| no expiry while any slow write runs | in a large cluster one always does |
| a second index of outcomes, without the MD5 | covers every case, but adds work to each commit and needs cluster version 1 |
| **a link from an ID without the MD5, and renewals during the body** | chosen |

The options were compared by reasoning. The chosen one needs no new command: `RefuseRequest` stores the link, and a
`Commit` of no transaction returns and extends an outcome without storing one. It therefore works with the first release's
coordinators.

A link is a log entry, so a put of one chunk that arrives within a minute writes none. Its slow retry holds all
outcomes instead; [review-of-requests-and-tests.md](review-of-requests-and-tests.md) has the options.

## A copy onto itself

It starts over after a conflict, and two things were stale.

- The caller's hash had already received the first version. The client now resets it. For a writer without `Reset` the
  copy fails, and a retry under its token first skips the attempts that are known conflicts, or it could never succeed.
- The condition was the ETag, which a change of headers keeps. It is now the version, also beside a condition of the
  caller: with `IfAbsent`, a copy could restore a key that was deleted meanwhile. A conflict has its own code, because a
  retry must tell it from the failure of the caller's condition by the stored outcome alone.

An empty object's row has no ID. Adding one would change the row format, so its version is a hash of the row, with its
time and headers. Two versions with equal rows are the same to every reader. The first attempt put that hash into every
description of an object, which changed the output of `dump`; only lookups have it now.

The condition is a logged field and needs cluster version 1. Looking the key up again before the commit would only narrow
the race at version 0, because an earlier transaction can commit in between.

## The cause of a context

The client wrapped `context.Cause`, which under an `errgroup` is another request's error. A stored put then matched
`ErrPreconditionFailed`. Stripping causes at the API's boundary would have left the internal branches on codes exposed, so
no cause is wrapped anywhere on a request's path, and the linter enforces that. Looking for the same kind found two more:
a broken connection matched `io.EOF`, which ends a download as if it were complete, and an unknown outcome could match
`ErrWrongSecret`, which promises no effect.
