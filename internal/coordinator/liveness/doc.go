// Package liveness decides which volumes are live, and which nodes are slow (R22). Every coordinator tracks heartbeats
// in memory, so a flap adds nothing to the log and a new leader already knows which volumes are live.
//
// # Heartbeats
//
// Each volume sends a heartbeat to every coordinator twice a second, or to followers once a second while all
// coordinators answer and name the same leader.
//
//   - The heartbeat connection closes, 2 s pass without a heartbeat, or the disk hangs for 30 s: the volume is down: no
//     new replicas go to it, and its replicas count as missing.
//   - Heartbeats resume: it is live at once, but other volumes are preferred for 1 s, doubling with each outage up to
//     16 s. For 3 s after a silence, no put selects it to gain a failure domain, if the other volumes span 2.
//   - Down, or silent as a witness, for 30 s: it stops being a witness.
//   - Down for 5 minutes in total (--volume-lost-timeout), as a majority of the voters confirms: it is logged as lost,
//     and its replicas are copied elsewhere, except in maintenance or a mass outage (R22).
//   - Down for 10 s at the leader, and live at a follower that has more volumes: that follower is made the leader.
//   - 2 volumes have seen changes that the metadata lacks: requests are refused, and nothing is freed (R20).
//   - Fewer than 3 volumes are live: puts and deletes are refused; if a follower hears 3, it is made the leader after
//     0.3 s.
//
// These times count only while the coordinator itself is running, and time spent down only while it hears some volume.
//
// # Slow and lost nodes (R22)
//
//   - The leader alone decides who is slow. It puts nothing in the Raft log, and lists slow nodes in its view.
//   - Clients report the latency of votes in batches. A vote is late if the client gave up on it, or it took over twice
//     as long as its transaction's second vote plus 2 ms. A second vote that took over 4 times the first plus 10 ms is
//     no reference.
//   - A second of a volume's votes is bad if its share of late votes exceeds twice the median volume's plus 50%, or the
//     root mean square of their delays twice the median volume's plus 10 ms. After 3 consecutive bad seconds it is slow
//     for 10 s. It is slow at once for twice as long, up to 60 s, if its votes since the return are bad and 3 are late,
//     until a good second after 3 s.
//   - Placement and the choice of witnesses prefer other volumes, within R21. Reads try a slow volume last, until 3 s
//     after its return, while at most an eighth of the volumes are slow.
//   - Each second a coordinator reports its mean log write and Apply, and the root mean square of its round trips to a
//     majority, counting unfinished ones. It is slow after 3 consecutive seconds with a sum above twice that of a
//     majority of the voters plus 10 ms, and until 10 s after the last such second. Lookups try it last, like one that
//     has not answered the leader for 1 s.
//   - A slow leader transfers to the fastest voter, and succeeds no slow leader for 10 minutes. A voter ignores a
//     leader whose replies take 0.5 s while a majority answers within 0.1 s.
//   - status also names a coordinator that clients or live volumes have not reached for 3 s.
//   - Reads prefer nodes whose round trip is at most twice the nearest one's plus 2 ms. That is the minimum of 5
//     probes, a second apart.
//   - A client that has not heard the leader for 0.5 s sends its writes through a follower that reaches it.
//   - A volume is down without a heartbeat, without a connection, or when a read or its disk probe has hung for 30 s.
//   - Its downtime adds up across returns and falls by a quarter of its uptime. It is lost once that reaches the lost
//     timeout and a majority of the voters has found it down for 4 s in all.
//   - A leader gives way to a voter that more volumes reach.
//   - The replicas of a lost volume wait while it is in maintenance, or while more than 2 volumes and over a third of
//     all are down. A chunk with one readable replica never waits. Neither does a draining or replaced volume, and
//     those do not count.
package liveness
