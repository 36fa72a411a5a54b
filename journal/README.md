# Journal

Each file records one design decision: the problem, the options with their measurements, what failed, and the choice. A file describes
the code at the time of that decision. The [manual](../README.md#manual) describes today's product.

[bugs/](bugs/README.md) has a file for each bug, and [runs/](runs/README.md) has the measurements.

## Design and code structure

- [The baseline commit for measurements](baseline.md)
- [Sharding the metadata](sharding.md)
- [Why cells](why-cells.md)
- [Handing a slot over](slot-hand-over.md)
- [Copying the rows of a move](slot-move.md)
- [Routing to cells](cell-routing.md)
- [One change feed over several cells](feed-across-cells.md)
- [Settings between cells](cell-settings.md)
- [Reconciling and adding cells](cell-reconciliation.md)
- [The cell lease](cell-lease.md)
- [Interfaces for other chunk layouts and for cells](layout-and-cell-interfaces.md)
- [The code layout and the ID types](code-layout.md)
- [Rules, schema and store as three packages](metadata-layout.md)
- [A review of packages and types](design-review.md)
- [Design review of the control plane](design-review-control-plane.md)
- [Design review of the data plane](design-review-data-plane.md)
- [What breaks only at production scale](production-scale-audit.md)
- [The cost of the safety rules](cost-of-the-safety-rules.md)
- [Why the rules R17 to R26 are worded as they are](protocol-reasons.md)
- [Bugs without a possible fix](bugs-without-a-fix.md)
- [Where the main job's time goes](where-the-time-goes.md)

## Writes

- [Sequential or overlapped prepare](overlapped-prepare.md)
- [Ordering a key's decisions](per-key-decision-order.md)
- [Abandoned writes](abandoned-writes.md)
- [Writes with one signature](replayed-writes.md)
- [State that a repeated write must not reuse or lose](repeated-writes.md)
- [Entries that commit long after their proposal](overdue-entries.md)
- [Modelling the write protocol](write-model.md)
- [The leader's timeouts under load](leader-timeouts.md)
- [The leader's limit was a mutex](leader-mutex.md)
- [The CPU time of a commit](cost-of-a-commit.md)
- [The apply goroutine limits commits](apply-throughput.md)
- [Pacing writes to reduce the packets at the leader](write-pacing.md)
- [Batching the leader's calls](batched-commits.md)
- [Group commit at the leader and on the volumes](group-commit.md)
- [How much of a put's tail is the disk's](put-latency-for-minutes.md)
- [The rate of DeleteObjects](bulk-deletes.md)
- [MD5 in the put path](md5.md)
- [Prototypes for cheaper puts](put-prototypes.md)

## Stripes

- [Why one stripe per chunk](stripe-per-chunk.md)
- [The shapes of stripes](stripe-shapes.md)
- [A stripe's names in memory](stripe-rows.md)
- [Converting chunks to stripes](stripe-conversion.md)
- [The speed and space of stripes](stripe-speed.md)

## Reads

- [What a lookup waits for](read-index.md)
- [One round trip for a lookup](client-rounds.md)
- [A window for read rounds](round-window.md)
- [Reads from memory on the connection's goroutine](inline-reads.md)
- [Writes without waking the connection's writer](direct-writes.md)
- [Lookups on the leader or on every coordinator](lookup-routing.md)
- [Reading and storing object rows](metadata-read-path.md)
- [Reads that reach the disk](metadata-on-disk.md)
- [The size of the metadata cache](metadata-cache-size.md)
- [Object rows without Pebble's block cache](table-index.md)
- [Reads during a flush](pebble-flush-race.md)
- [Direct reads and the volume's cache](direct-reads.md)
- [CPU and disk reads on the payload path](payload-path.md)
- [Prototypes for cheaper gets](get-prototypes.md)
- [Grouped writes for a round's lookups and reads](grouped-writes.md)
- [The rest of a get's time](rest-of-a-get.md)
- [Running a get to completion (rejected)](run-to-completion.md)
- [Timer slack for the runtime's monitor thread](timer-slack.md)
- [Videos, ranges, listings and the other reads](other-reads.md)

## Consensus, witnesses and failover

- [Starting a coordinator on an old or empty disk](coordinator-start-and-witnesses.md)
- [Modelling a coordinator's start on an old disk](restart-model.md)
- [The cost of the witnesses while a coordinator is down](witness-write-latency.md)
- [Resuming service after the loss of most witnesses](resuming-without-witnesses.md)
- [Raft log format](raft-log-format.md)
- [Catching up under load](catch-up-under-load.md)
- [Election timing](election-timing.md)
- [Returning to normal latency after a fault](leader-recovery.md)
- [The backlog of an election](backlog-of-an-election.md)
- [How a client leaves a failed or paused node](client-failover.md)
- [Dates from a majority of clocks](dates.md)
- [Prototypes for a faster failover](failover-prototypes.md)
- [Noticing that the leader has exited](leader-exit.md)
- [Gets without a leader](leaderless-gets.md)
- [Resuming writes after an election](resuming-writes.md)

## Metadata store

- [A coordinator that proves its state (R19)](metadata-self-check.md)
- [Short-lived state in the metadata store](metadata-short-lived-state.md)
- [Storage failures under the metadata store](metadata-storage-failures.md)
- [Files that are deleted under a running coordinator](unlinked-coordinator-files.md)
- [A coordinator's memory](coordinator-memory.md)
- [Counting the bytes of a bucket](bucket-usage.md)

## Volumes and erasure

- [The volume's log: format, position and reclamation](volume-log.md)
- [The volume index: in memory, not in Pebble](volume-index.md)
- [Buffered or direct I/O for segments](direct-io.md)
- [Waiting for a volume's syncs in the poller](asynchronous-syncs.md)
- [One request that writes and syncs](durable-writes.md)
- [Allocation on an aged file system](aged-volumes.md)
- [Starting a volume with a damaged file](volume-file-damage.md)
- [A volume that checks its surroundings](volume-surroundings.md)
- [Full disks](full-disks.md)
- [Deletion queues](deletion-queues.md)
- [Erasing a replica on the word of a majority](erasure-by-majority.md)
- [Erasing and scrubbing under load](erasure-and-scrubbing.md)
- [An old disk that lacks only deletions](old-disk-deletions.md)

## Placement, liveness and repair

- [Ranking volumes](placement-ranking.md)
- [Placement by free space](free-space.md)
- [Failure domains as an invariant](failure-domains.md)
- [One cluster in three zones](zones.md)
- [Avoiding slow volumes without skewing placement](write-avoidance.md)
- [Judging volumes](volume-liveness.md)
- [Sick nodes](sick-nodes.md)
- [Scheduling repair](repair-scheduling.md)
- [Repair beside the peak load](repair-pacing.md)
- [Scans that survive elections, and the other jobs that read everything](logged-scans.md)
- [Outages, counts and scans that do not restart](outages-and-scans.md)
- [Scanning every version](scanning-versions.md)
- [One pacer for all background work](one-pacer.md)
- [Photos beside videos and background work](background-work.md)
- [Checking a cluster that keeps changing](live-fsck.md)

## Backups, restores and rollbacks

- [Verifying a backup with the restore's own code](backup-verification.md)
- [Restoring metadata without erasing replicas](restore.md)
- [One volume lease against fenced coordinators](volume-lease.md)
- [Telling an earlier cluster from a later one](predecessors.md)
- [Recovering the writes that a restored backup lacks](recovering-retained-writes.md)
- [Detecting a rollback of all coordinators](rollback-mark.md)
- [Why a put keeps its second sync](second-sync.md)
- [One function compares histories](comparing-histories.md)

## Overload and memory

- [Admission control in the client](client-admission.md)
- [Admission, slow clients and shares](admission-and-slow-clients.md)
- [Queues that the limiter did not see](hidden-queues.md)
- [The order of work in a gateway that is short of CPU](gateway-scheduling.md)
- [Bounds on what one caller costs a gateway](gateway-bounds.md)
- [Slow S3 clients and the gateway's sockets](slow-s3-clients.md)
- [Buffer memory of uploads and downloads](client-memory.md)
- [Memory of a video transfer](video-memory.md)
- [The API at its limits](limits-of-the-api.md)

## Network and runtime

- [The HTTP server](http-server.md)
- [Which socket tunings stay](socket-tuning.md)
- [Packet loss on every link](packet-loss.md)
- [Backing off from a peer that is too busy for handshakes](backing-off-from-a-busy-peer.md)
- [Connections across a gateway's stop and a failure of DNS](stopping-gateways-and-dns-failures.md)
- [The CPU time and the garbage of a request](cost-of-a-request.md)
- [Garbage collection set the p99](gateway-garbage-collection.md)
- [Go runtime settings of a node](go-runtime-settings.md)
- [GOMAXPROCS that follows the load](adaptive-gomaxprocs.md)
- [CPU time of an idle cluster](idle-cpu.md)

## Security

- [Encryption at rest](encryption.md)
- [Ciphertext outside TLS](ciphertext-outside-tls.md)
- [A credential for each role](role-credentials.md)
- [Checking who answers](peer-identity.md)
- [Where a bucket policy is evaluated](public-reads.md)
- [What Terraform's bucket module needs](terraform.md)
- [A log of every write, on by default](request-log.md)
- [AES-GCM in vector assembly (rejected)](vector-gcm.md)

## Features for applications

- [What the gateway accepts and what it refuses](s3-strictness.md)
- [Object versions](object-versions.md)
- [Tags, and versions that never repeat](tags-and-versions.md)
- [Undelete, and who may remove a version](undelete.md)
- [Lifecycle expiry](lifecycle.md)
- [Object Lock, and the results of ceph/s3-tests](object-lock.md)
- [Temporary credentials](temporary-credentials.md)
- [Bucket notifications](notifications.md)
- [The change feed](change-feed.md)
- [The mirror](mirror.md)
- [The same access keys at a second site](key-import.md)
- [The photo-service features, tried as a user](photo-service.md)

## Operation and upgrades

- [Commands that know machines, and gateways in the status](machines-and-gateways-in-the-status.md)
- [Settings that were not meant, and exits that were not restarted](settings-and-exit-codes.md)
- [Following the manual under systemd](following-the-manual.md)
- [Where the cluster version is logged](version-in-the-configuration.md)
- [Old volumes and callers after the raise](old-programs-after-the-raise.md)
- [Serving only from cluster version 2, and only with a root key](serving-only-from-version-2.md)
- [Testing an upgrade against the real previous release](upgrade-test.md)

## Tests and measurement

- [Simulating whole clusters](simulation.md)
- [Checking the promises from outside](fault-suite.md)
- [Damaging every kind of file, and the gateway in the simulation](damage-to-every-file.md)
- [Ports for multi-process tests](test-ports.md)
- [The duration of the product's tests](test-durations.md)
- [The promise check on one machine](promise-check-on-one-machine.md)
- [Checking the promises with cells, stripes, locks and notifications](promise-check-with-cells-and-stripes.md)
- [Checking the promises across an upgrade and with damaged files](promise-check-with-damaged-files.md)
- [Checking the promises with encryption, role secrets and one-round-trip gets](promise-check-with-encryption.md)
- [Checking the promises with versions, expiry and the change feed](promise-check-with-versions-and-expiry.md)
- [Checking the promises again, and checking the checks](final-promise-check.md)
- [The load generator](load-generator.md)
- [Measuring faults on real processes](failure-benchmarks.md)
- [Repeatable runs on separate machines](measuring-on-machines.md)
- [Where the main job's time goes](where-the-time-goes.md)
- [Do the published figures still hold?](confirming-the-figures.md)

## Reviews

- [Review of the coordinators' new rules](review-of-the-coordinators.md)
- [Review of the volumes, repair and the recovery tools](review-of-volumes-and-repair.md)
- [Review of fences and upgrades](review-of-fences-and-upgrades.md)
- [Review of leaderless reads and batching](review-of-leaderless-reads-and-batching.md)
- [Review of versions and expiry](review-of-versions-and-expiry.md)
- [Review of encryption, credentials, the table index and one-round-trip lookups](review-of-encryption-and-credentials.md)
- [Review of the request path and of changed tests](review-of-requests-and-tests.md)
- [Review of repeated writes, saturated links and mirrors](review-of-repeated-writes-and-mirrors.md)
- [Review of cells](review-of-cells.md)
- [Review of stripes](review-of-stripes.md)
- [Review of reads, writes, zones and stripes in combination](review-of-combined-mechanisms.md)
- [Review of Object Lock, temporary credentials and notifications](review-of-application-features.md)
- [Review of pairs of features](review-of-feature-pairs.md)
- [Review of the tests that changed after dc80f07, 33daf671, ac98e300 and 6261bab9](review-of-changed-tests.md)
- [Review of the cell lease, announcements, former replicas and scheduling](review-of-leases-and-scheduling.md)
