// Package txn is the leader's side of two-phase commit: it places and prepares transactions, proposes their decisions
// in per-key order, decides abandoned ones, and tells volumes the applied outcomes.
//
// Safety does not depend on this package's memory. The state machine takes the first decision in the log (R2), so a
// duplicate or late proposal is harmless, and a new leader rebuilds everything from the in-doubt transactions.
//
// # Order of writes (R4, R23)
//
// The leader holds a decision back until the earlier transactions of its key have theirs. It waits 100 ms for a stalled
// predecessor, twice as long for each retry of that predecessor's request, and 3.2 s at most. Chunks of uploads are
// outside this queue.
//
// Suppose that a gateway's machine has received the close of a write's connection, and another write of that key then
// begins and takes effect. The first takes effect earlier or never. In the Go client, the end of the context is the
// close.
//
//  1. Each attempt reads the whole body, takes a position in the key's queue, and only then checks the socket. It sends
//     no Stage and no mutation unless that check passes. A failed check is not an outcome.
//  2. A put's position is its transaction. A delete, an empty put and a completion ask the leader for one, which costs
//     a round trip and no log entry. Parts queue on their upload, and changes of a bucket on the bucket.
//  3. The leader proposes mutations in the order of their positions, and begins no put behind one. A position is void
//     after the term, after a successor has waited as long as R4 says, or after 6.4 s without use. The leader refuses
//     its mutation, and the client starts another attempt.
//
// # Repeated requests (R5)
//
// Outcomes outlive their deadlines; those of requests with an idempotency token, such as an AWS SDK's invocation ID,
// are kept for 15 minutes. An abort is no outcome: the request may try another transaction. An entry has the log time
// of its proposal, so once it has not committed for 5 s, the reads that it or a prepared put can change fail until it
// has. No read therefore contradicts a deadline, or shortens a deletion grace, by more than that.
//
// The ID of a put or a part depends on its MD5. One that has several chunks, or took a minute, first stores a link to
// that ID under an ID without the MD5. A write that is still reading its body renews the link and the outcome once a
// minute, and fails if it could not within its first 2 minutes, or later for 8. From cluster version 1, the renewals of
// a body of at most 8 MiB also hold all outcomes for 30 minutes past their expiry, because an earlier attempt may have
// stored no link. The write then asks for its own as of its start, and fails if it has taken longer than that.
//
// # Uploads
//
// An object of several chunks is an upload. Each chunk is a transaction that commits into the upload's rows, and a
// single CompleteUpload command then points the key at them. The leader refuses it while one of those chunks has no
// undamaged replica on a serving volume. From cluster version 1 on, the client first commits one more chunk, the
// completion record, which lists the parts with their sizes and MD5s. After a restore it proves that the retained
// chunks are the whole object.
//
// # Deciding an in-doubt transaction
//
// A client sends a keepalive every 250 ms until Commit. The leader acts on these events:
//
//   - The client sends Commit or Abort: the leader proposes it, in the order of R4.
//   - No keepalive for 1 s: it polls the volumes; commits with 3 votes, and otherwise aborts; does neither if a
//     keepalive or a decision arrives during the poll.
//   - It has just been elected: it polls at once and commits whatever has 3 votes; the rest gets 1 s for keepalives to
//     resume.
//
// A client's decision or delete waits up to 20 ms to share a log entry with the puts that are staging.
//
// A poll is one call per volume for all transactions, and waits 500 ms at most. All timers and queues are discarded
// with the term, and a command is accepted only in the term that created it.
//
// # Bounds
//
// Begin is refused as overloaded beyond 32,768 in-doubt transactions. Beyond 256 MiB of in-doubt payload on a volume,
// the next-ranked volume is used if that costs no failure domain. Repair copies count towards both bounds and take at
// most a quarter of each. They are never refused, so overload does not stop repair.
package txn
