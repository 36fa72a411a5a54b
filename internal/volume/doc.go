// Package volume is the volume server: it stages, serves and reclaims replicas on behalf of one cluster.
//
// # Freeing bytes (R6, R7, R20)
//
// A delete or the answer "dead" only makes the volume ask every voter. It erases the replicas that a majority find
// dead, or in the deletion queue, in their own stores. An unverified voter (R19) confirms only recent failed writes.
// An answer counts only if it lists the same voters as the leader's last heartbeat reply. The leader tells no volume
// about an abort: a volume resolves what stays staged for 2 s. A removed volume erases its whole store once a majority
// confirms that no row names it, unless it retains replicas.
//
// A majority can also be wrong together, after a rollback of all coordinators, which uses terms and indexes again:
//
//   - Term ID: Each leader logs a random ID for its term. The metadata keeps the last index of each ID.
//   - Mark: Each volume stores a cluster ID, a term ID and an applied index. It sends this mark with every heartbeat
//     and every request to confirm an erasure. A coordinator whose state does not contain it gives no newer mark and
//     confirms nothing. From cluster version 2, the leader has a mark synced before it acknowledges a write.
//   - Ahead: The leader logs a mark that it does not contain. If the state still lacks it when that command applies,
//     the volume is ahead: it frees nothing and casts no vote. With 2 such volumes, the cluster frees nothing and
//     refuses requests.
//   - Way out: A restore or an operator's command dismisses all volumes. Each then joins like a volume from another
//     cluster (R7). So does a volume that the metadata does not list.
//
// All of this begins at the raise (R18), before which a volume obeys one coordinator.
//
// A delete or an overwrite moves the old replicas to their volumes' deletion queues, which are part of the metadata.
// The leader delivers an entry after a grace period (10 minutes by default), so downloads in progress can finish, and
// removes it only after the volume has confirmed, or once another disk has replaced the volume.
//
// A replica whose footer is unreadable has no known owner, and causes an audit (R12). It is erased only after an audit
// throughout which it was damaged, and only if it is then not marked as damaged, queued for deletion or undecided.
//
// Every message that frees bytes carries the cluster ID. A volume that has moved to a restored cluster registers only
// in a term above that of its retained replicas, so none of their names is issued again.
//
// # Disk faults (R11)
//
// Damage before the end of the log is reported, not trimmed. The recovered tail is rewritten and synced before the
// first vote. A full volume refuses to stage and still reads and deletes. Compaction makes the new copy and the index
// durable before it removes the old segment.
//
//   - A read error is damage to what it hits, and never a reason to exit or to free. Bytes that recovery cannot read
//     are kept and scanned again at each start. Nothing is overwritten in place.
//   - After each sync, a volume checks that the file is still at its path, and every 5 s it checks its other segments
//     and its directory. Once one is unlinked, it acknowledges nothing, serves reads and copies, and has its replicas
//     moved.
//   - It probes its disk every 5 s, and reports it as hung after 30 s without progress. It does not register meanwhile.
//
// # Old disks (R12)
//
// The metadata keeps the highest log position of each volume's committed votes. A volume that registers below it has an
// old disk, and serves no client until the leader has checked every replica that the metadata expects on it and logged
// AuditDone. A volume that has just moved to a restored cluster serves reads during that audit. An empty disk gets a
// new volume ID, and the ID that it replaces is lost immediately. Losing a volume also raises its epoch. Heartbeat
// replies repeat that position and the number of heartbeats received, so a running volume that was reverted with its
// memory finds itself behind one of them, and asks for the same audit. A volume also stores its position in each
// deletion queue, and the leader sends its own at least once per epoch. After a gap between them, or an audit, the
// volume resolves all its replicas, which frees those that an old disk brought back.
//
// The leader refuses a second process with the address or the disk ID of a volume whose heartbeats still arrive. From
// cluster version 1 it also logs where each data directory lies within its file system, and refuses an empty directory
// that has moved to the file system below its mount point.
package volume
