// Package consensus replicates a state machine with etcd/raft. It owns the log, linearizable reads, checkpoint
// transfer, cluster formation, membership, and the rules that make an old or empty disk safe (R15 to R17). It does
// not interpret commands.
//
// # Writes and elections
//
// One goroutine runs Raft and never waits for the disk or the network. Commands that arrive during a log sync share the
// next entry, and reads that arrive during a ReadIndex round share the next round, so batching needs no timer.
//
// Workers decode an entry and read its rows while it replicates. Apply then has two stages: one batch is executed while
// the previous one is written to the memtable and answered.
//
// A member reacts to these events:
//
//   - No message from the leader for 400 ms: a follower grants votes, and refuses the reads that their callers do not
//     confirm. After 5 s it refuses all.
//   - None for 500 ms: the first follower campaigns, and each further one 75 ms later.
//   - The leader's connection ends, and its machine rejects a new one: a follower grants votes at once. The first
//     campaigns within 25 ms, and each further one 50 ms later.
//   - The leader hears from no majority for 1 to 2 s: it steps down.
//   - The leader's log write takes 1 s while a majority is ahead, or one Apply takes 5 s: it hands leadership over.
//   - A follower's reads wait 150 ms for Apply: it refuses reads until it has caught up.
//   - An entry has not committed for 5 s: the leader proposes no more; listings, and lookups of the keys that such
//     entries write, fail.
//   - A write or sync fails: the coordinator stops (R11).
//
// An entry's date is the leader's wall clock, unless that is over 0.5 s from the latest time that the clocks of a
// majority of the voters have reached. Followers send their clocks with their Raft messages. From cluster version 1, an
// object's date is also at least that of the version which it replaces.
//
// # Starting and catching up (R16)
//
// An old disk looks like a crash, so every start distrusts the disk. Before it enters Raft, a coordinator:
//
//  1. asks the other members for their term and last log position;
//  2. copies the log that it lacks, from a follower if there is one, or a checkpoint if that log is compacted or if the
//     member is empty and the log exceeds 2 MiB;
//  3. asks again. The highest term and position are its floor. It needs both answers from every voter, or from a
//     majority together with the witnesses. An answer counts only for the address that it names;
//  4. copies up to the floor's position, and takes the floor's term with its vote already spent.
//
// It first calls its own address, and stays out while another process answers there, as the original of a cloned
// directory would.
//
// A running follower that falls behind the leader's in-memory entries leaves Raft and takes the same steps. Neither
// case causes an election while the leader is reachable. Fetching, syncing and applying the log overlap. Six checkpoint
// files are copied at a time, in checksummed parts, and an interrupted transfer keeps its complete files. The source
// retains the log that its receivers will need, until they have been silent for a minute or that log exceeds the normal
// retention plus the checkpoint's size. A receiver stays in contact while it verifies the checkpoint.
//
// A new cluster forms when every initial member is empty and no volume has named a cluster ID for 1 s. The member with
// the lowest address picks the ID, and all record it before any starts Raft. A coordinator whose own address is not
// among its peers never forms a cluster.
//
// # Witnesses (R17)
//
// The witnesses are volumes that each hold a register of a term and a log position. They stand in for a coordinator
// that is down. "The witnesses" means a majority of the applied set and of every later set in the log. Package
// witness lowers some quorums of the sets of 3 and 4, so that they survive the loss of 2, and raises that of a start.
//
//   - An entry commits when every voter holds it, or a majority does and the witnesses have recorded it. The leader
//     turns to them when a voter is 10 ms late, and refreshes them once a second.
//   - A candidate records its term on every voter or on the witnesses before it requests votes.
//   - A member that does not reach the witnesses writes to them through the other voters.
//   - A starting coordinator that misses a voter adds the witnesses to its floor. If the leader did not answer, it then
//     raises the term of the witnesses and of a majority of the voters, which deposes that leader.
//     Both steps need 2 witnesses of every write quorum, which is more than a majority of an odd set or of 4.
//     A learner beside a running majority needs that only for the second step.
//   - One message raises the term of a member or a witness by at most 65,536. A witness fails a call that asks for
//     more.
//   - The log names each register by a random ID, so a witness with an empty disk does not count until it is logged
//     again.
//   - A restore enrolls the registers in the new cluster. A coordinator that finds most of its witnesses enrolled
//     elsewhere is superseded and stays out of Raft. A volume that hears its own leader refuses such an enrollment.
//     Unless a majority of the voters is already running, a start therefore waits until enough witnesses have answered.
//   - Such a start also waits for any later voter that a witness has in its recorded membership.
//
// The leader uses the smallest set that keeps its majority after the loss of any failure domain and one more volume. It
// replaces a witness that has been down, or has not answered its calls, for 30 s.
//
// With 6 or more domains there are 6 witnesses, with 4 or 5 domains 8, and with 3 domains 12, spread evenly. With fewer
// volumes there are 5, 7 or 9 if that survives the same losses. Otherwise there are 6, or 5 if one of several domains
// would hold half of them, and 3 or 4 in a smaller cluster.
//
// # Resuming without the witnesses
//
// zalstore coordinator resume sends each surviving voter a waiver that names the voters which will not return. While it
// holds, the survivors count as "every voter" in the rules above. They elect a leader as usual, which takes an advanced
// enough log, and it removes the abandoned voters. The waiver is in memory, for one start of the process, and lapses 10
// s after the command has ended.
//
// A survivor that is still starting joins under a waiver only if the intact voters are a majority of every active
// configuration. A voter is intact if it has joined since its start, or if the operator asserts that its disk is not an
// old copy. That assertion does not count for one that has not joined since it was empty. Any witness that still
// answers can raise the floor.
//
// # Membership
//
// A new member is a learner until it has caught up; any leader then promotes it. Changes are made one at a time, and
// one that would leave no responsive majority is refused. To replace a coordinator at the same address, start it on an
// empty directory. To move one, add the new address and remove the old one.
//
// A change from or to a single voter flushes the store, because a member with a damaged log learns from its store
// whether there is another to rebuild from.
//
// A non-voting coordinator needs version 1, is never promoted and is outside the limit of 7 members. R18 and R19 bind
// it. It counts in no majority, answers no Resolve, and is no source of a checkpoint or backup.
//
// # Cluster version (R18)
//
// The version is part of the configuration, so a raise is a configuration entry and never overlaps a change of members.
// Members state the version that they support in every Raft message, and the leader proposes a raise only while all of
// them respond and support it. From that entry on, every entry names its version, and a member stops at one that it
// does not support. Such a member is refused as a learner if it answers, and is never promoted.
//
// The member that picks a new cluster's ID also picks its version, the highest that all initial members support. It is
// recorded with the ID and holds from the first entry.
//
// A restored cluster has the version of its backup. A program that does not support the version is treated as follows:
//
//   - Coordinator: It stops at the raise's entry, or refuses its own directory. It never skips a command or a field.
//   - Volume: Its heartbeats are refused, so it counts as down. Apply refuses its registration and its votes.
//   - Gateway or Go client that reads: The coordinator compares the versions after it has read the rows, and refuses.
//   - Gateway or Go client that writes: Apply returns the request's stored outcome if there is one, and otherwise
//     refuses it without effect.
//
// A request that only the new version understands has a method of its own, because an old receiver ignores unknown
// fields.
//
// # Files
//
// The log has 16 MiB segments, preallocated or recycled. A segment has a versioned header and one checksummed record
// per sync, with the hard state and the entries. A record is durable before the next is written, so only the last can
// be torn. Recovery drops a torn record, rewrites the one before it, and starts as an empty member after any other
// damage (R19). The log is truncated only below what the metadata store has flushed (R15).
//
// A running coordinator holds a descriptor of each of its files (package pinnedfs). If one is deleted or replaced, it
// copies the file back before its next sync returns, or within a second, and writes wait meanwhile. It stops if its
// directory is mounted over or unmounted.
//
// A segment ends with a sentinel byte beyond its records, so one that is truncated in place stays too short even after
// the next write. Each sync checks the size of its segment, and all are checked twice a second and before the member
// leaves Raft. The member then flushes the store, writes the hard state and the log's tail from memory into one record
// of a new segment, and removes the others. From the discovery until then it acknowledges nothing.
//
// # Limits
//
//   - Members: 1, 3 or 5 at formation; at most 7.
//   - Log: on disk, 512 MiB or 1/64 of the metadata, whichever is more; the last 32 MiB in memory.
//   - Command: 8 MiB; 16 MiB queued.
//   - Catch-up: 128 MiB/s.
//
// These cases are not covered:
//
//   - At most a minority of the coordinators may have lost state and not yet caught up. Beyond that, witnesses that
//     know a later position keep the cluster from starting, but this is not guaranteed.
//   - A witness with an old disk cannot be detected. One in a set is harmless. More matter only while a coordinator
//     has lost state and another is unreachable. The models in spec/ state the exact bound.
//   - With a coordinator and most witnesses down, nothing commits until one of them returns or an operator resumes
//     service. Until the first witnesses are logged, a start needs every coordinator.
//   - A majority that keeps running answers reads until it reaches its fenced witnesses.
//   - Only a member that is in Raft repairs a truncated log. One that is still joining stops, and rebuilds at its next
//     start.
//   - Nothing holds the content of the store's tables and manifest. If they are truncated in place, the member rebuilds
//     from another once it reads them or restarts. If that happens to all members, restore a backup.
//   - A coordinator's address is its identity, and its data directory refuses another.
package consensus
