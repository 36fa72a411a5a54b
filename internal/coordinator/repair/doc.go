// Package repair makes the volumes' contents converge on the metadata: it declares volumes lost, copies the replicas
// that are lost, damaged, draining, misplaced or in one failure domain, audits old disks and delivers deletions.
//
// All work is derived from logged state, so a new leader resumes it without any handover, and a volume that merely
// misses heartbeats causes none.
//
// # Scans
//
// The scan of the metadata is a cycle. A job joins at its cursor, selects rows by the current state of the volumes and
// ends one cycle later, so no change restarts it. A newly lost or draining volume interrupts a less urgent job once
// that has run for 10 s. The retry of a failed job does so after 5 minutes, or 20 times its own duration if that is
// more. An outage within one failure domain skips the job for chunks with one readable replica. Audits and counts share
// a second scan. Each scan is one goroutine. From cluster version 1 its cursor is logged every 10 s, past the rows
// whose copies or damage marks have applied, with the end of each audit and recount, and a new leader continues there.
// A replica that must move but has no readable source is left to a later scan, because it may be intact.
// The scans read every version, by key and then by version ID, so a cursor may lie among the versions of one key.
//
// The scan feeds up to 8,192 concurrent moves and waits while they are busy, so memory does not depend on the backlog.
// Each move goes to the volume that ranks next for its key, which spreads the work over the cluster. If the copy
// fails there, up to 3 further volumes are tried, and all moves avoid for a minute a volume that alone has failed. One
// volume sends and receives 32 MiB/s of copies at most, each counted as at least 32 KiB; the rate is logged and
// adjustable.
//
// Replicas that a read, a scrubber or an audit reported damaged are queued with their owners and repaired beside these
// scans. A copy normally returns to the same volume. While more than 10,240 are queued (at the default rate), it goes
// to the next-ranked one if that costs no failure domain, so one volume's rate does not limit the repair of an old
// disk.
//
// # Failure domains (R21)
//
// A domain exists while one of its volumes is active or lost. Names are compared without case.
//
//   - With 2 or more: No copy takes a chunk from several domains to one, counting either all its replicas or those on
//     volumes that are not lost.
//   - With 3 or more: A put that cannot span 2 is refused. It spans 3 unless the third has no writable volume, fails,
//     is over 1 s slower than the others, or was silent until 3 s ago.
//   - With 3 or more: Repair moves a replica out of a shared domain whenever the chunk gains a domain by it.
//
// The leader plans by these rules, and Apply checks each commit against the row and the volumes as they then are. Apply
// also counts the chunks that share a domain. After the raise or a volume's change of domain, a scan counts again, and
// the chunks that began to share one meanwhile are added, so the count is never too low.
//
// # Counting chunks at risk
//
// zalstore_chunks_under_replicated adds up the replica counts of unreadable volumes and the damaged replicas. A chunk
// that lacks several counts once, as having 1 or no readable replica, as soon as a background scan has seen it. The
// scan starts when volumes of several failure domains are unreadable, and its repetitions take about 5% of the time at
// most.
package repair
