# Alert rules for one cluster, grouped by the promise that is at risk. They expect the --metrics-listen address of
# every node to be scraped by a job named "zalstore". With several cells, coordinators and volumes need the label
# "cell", which a coordinator's /targets sets.
groups:
  - name: zalstore-durability
    rules:
      - alert: ZalstoreChunksUnderReplicated
        expr: max by (cell) (zalstore_chunks_under_replicated) > 0
        # 5 minutes until a volume is declared lost, and 30 for its repair.
        for: 35m
        labels: {severity: critical}
        annotations:
          summary: Chunks have had fewer than 3 available replicas for 35 minutes.
          action: Restart the volumes that 'zalstore status' lists as down, or raise 'zalstore repair-rate'.
      # A coordinator that is cut off finds every volume down, so these rules believe only the leader.
      - alert: ZalstoreChunksUnreadable
        expr: max by (cell) (zalstore_chunks_unreadable and zalstore_raft_is_leader == 1) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} chunks have no readable replica, so gets of their objects fail."
          action: Bring back any of the volumes that 'zalstore status' lists as down, and erase none of their disks.
      - alert: ZalstoreChunksWithOneReplica
        expr: max by (cell) (zalstore_chunks_one_readable and zalstore_raft_is_leader == 1) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} chunks have one readable replica, so the next disk failure can lose them."
          action: Stop no volume. Restart those that are down, or drain them to begin their repair at once.
      - alert: ZalstoreMassOutage
        expr: max by (cell) (zalstore_repair_mass_outage and zalstore_raft_is_leader == 1) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Over a third of the volumes are down, so only chunks with one readable replica are repaired.
          action: Restore their power or network, and drain those that will not return.
      - alert: ZalstoreChunksShareDomain
        expr: max by (cell) (zalstore_chunks_sharing_domain + zalstore_chunks_sharing_domain_recounting) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Chunks have had several replicas in one failure domain, or an unknown number may have, for an hour.
          action: Repair separates them once a third domain has a writable volume. Restart or add one.
      - alert: ZalstoreStripesUnseparable
        expr: max by (cell) (zalstore_stripes_unseparable) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Some stripes are too wide for the failure domains, so the loss of one domain can lose content.
          action: Add volumes in further domains, or undo the change of --failure-domain.
      - alert: ZalstoreVolumesInMaintenance
        expr: max by (cell) (zalstore_volumes_in_maintenance) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} volumes have been exempt from repair for an hour."
          action: When the work is done, run 'zalstore volume maintenance' with --end.
      - alert: ZalstoreRepairStalled
        expr: >-
          max by (cell) (zalstore_repair_backlog_replicas - zalstore_repair_deferred_replicas) > 0
          and sum by (cell) (rate(zalstore_repair_copies_total[5m])) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Replicas wait for repair and none is being copied.
          action: Add a volume if no destination has space. 'zalstore fsck' lists chunks without a readable source.
      - alert: ZalstoreReplicasDamaged
        expr: max_over_time(zalstore_volume_damaged_replicas[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: Replicas on {{ $labels.instance }} have failed verification.
          action: Repair replaces them. If it recurs, drain the volume and replace its disk.
      - alert: ZalstoreVolumesAhead
        expr: max by (cell) (zalstore_volumes_ahead) > 0
        labels: {severity: critical}
        annotations:
          summary: Volumes have seen changes that the metadata lacks, so the coordinators were probably rolled back.
          action: Restore the newest metadata or, if there is none, run 'zalstore volume dismiss'.
      - alert: ZalstoreErasuresUnconfirmed
        expr: sum by (cell) (increase(zalstore_volume_unconfirmed_erasures_total[5m])) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: No majority of the coordinators confirms erasures, so disk space is not freed.
          action: Resolve what 'zalstore status' reports about the coordinators, and check that volumes reach all of them.
      - alert: ZalstoreClusterVersionNotRaised
        expr: max by (cell) (zalstore_cluster_version) < min by (cell) (zalstore_cluster_version_supported)
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The coordinators are upgraded, but the cluster still follows the rules of the previous version.
          action: When a rollback is no longer needed, run 'zalstore cluster-version raise'.
      - alert: ZalstoreNodeDown
        expr: up{job="zalstore"} == 0 or zalstore_node_ready == 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.instance }} is down or not ready, so fewer further failures are tolerated.
          action: Read its log and restart it. A restart on an empty disk is safe.
      - alert: ZalstoreTooFewFailureDomains
        expr: max by (cell) (zalstore_failure_domains_writable) < 3
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Fewer than 3 failure domains have a writable volume, so replicas of a new object share one.
          action: Restart or add volumes in a third domain, or correct their --failure-domain.
      - alert: ZalstoreCoordinatorsShareDomain
        expr: 2 * max by (cell) (sum by (cell, failure_domain) (zalstore_coordinator_is_voter{failure_domain!=""})) >= max by (cell) (zalstore_raft_voters)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: One failure domain has at least half of the voting coordinators, so its loss stops the cluster.
          action: Replace a coordinator with one in another domain, or correct its --failure-domain.
      - alert: ZalstoreTooFewCoordinators
        expr: max by (cell) (zalstore_raft_voters) < 3
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Fewer than 3 coordinators vote, so the failure of one stops the cluster.
          action: Run 'zalstore coordinator add'.
      - alert: ZalstoreRootKeyMissing
        expr: max by (cell) (zalstore_root_key_missing) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The cluster lacks its root key, so it refuses volumes or does not encrypt.
          action: Run 'zalstore status', and follow what it says.
      - alert: ZalstoreRootKeyNotBackedUp
        expr: max by (cell) (zalstore_root_key_not_backed_up) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: No backup holds the root key, without which no object can be decrypted.
          action: Run 'zalstore backup'.
      - alert: ZalstoreBackupOverdue
        expr: max by (cell) (zalstore_backup_age_seconds) > 26 * 3600
        labels: {severity: warning}
        annotations:
          summary: The metadata has had no verified backup for 26 hours.
          action: Run 'zalstore backup', and check the job that should have.
      - alert: ZalstoreReplicasRetained
        expr: max by (cell) (zalstore_volumes_retaining) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Volumes retain replicas from before a restore, which are neither repaired nor freed.
          action: Run 'zalstore retained recover', reinstate what the application confirms, and release the rest.
      - alert: ZalstoreConversionStalled
        expr: max by (cell) (zalstore_conversion_stalled) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Objects that are due for STANDARD_IA are not being converted, so their space does not return.
          action: Run 'zalstore status', which names the cause.
      - alert: ZalstoreNotificationsLagging
        expr: max by (bucket, target) (zalstore_notification_lag_seconds) > 60
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Events of bucket {{ $labels.bucket }} have not reached target {{ $labels.target }} for over a minute.
          action: Run 'zalstore status', which names the cause, and 'zalstore target test'.
      - alert: ZalstoreNotificationBacklogHigh
        expr: max by (bucket, target) (zalstore_notification_backlog_ratio) >= 0.5
        for: 0m
        labels: {severity: critical}
        annotations:
          summary: Target {{ $labels.target }} is about to lose events of bucket {{ $labels.bucket }}.
          action: Repair the target, or raise the limits with 'zalstore bucket feed enable'.
      - alert: ZalstoreLifecyclesSuspended
        expr: max by (cell) (zalstore_lifecycles_suspended) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Lifecycle rules are suspended after a restore or rollback, so nothing expires in their buckets.
          action: Repeat the lost changes of rules and tags, then run 'zalstore bucket lifecycle resume'.
      - alert: ZalstoreRemovalsSuspended
        expr: max by (cell) (zalstore_removals_suspended) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: No version can be removed in buckets with Object Lock, because a restore or rollback may have lost locks.
          action: Set the lost legal holds and retentions again, then run 'zalstore bucket lock resume'.
      - alert: ZalstoreVolumeFilesUnlinked
        expr: zalstore_volume_unlinked_files == 1
        for: 0m
        labels: {severity: critical}
        annotations:
          summary: Volume {{ $labels.instance }} has files that were deleted or moved while it was running.
          action: Do not stop it until 'zalstore volume list' shows that it holds no replica.
      - alert: ZalstoreDiskHung
        expr: zalstore_volume_disk_stall_seconds >= 30
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Volume {{ $labels.instance }} completes no disk operation.
          action: Check the kernel log. The cluster repairs it like a dead disk.
      - alert: ZalstoreVolumesRefused
        expr: zalstore_volumes_refused > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A volume cannot join, because of a duplicate address, a cloned directory or a missing mount.
          action: The command 'zalstore status' names it and the cause.
      - alert: ZalstoreScrubOverdue
        expr: zalstore_volume_scrub_pass_age_seconds > 7 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Volume {{ $labels.instance }} has not verified all its replicas within 7 days.
          action: This is expected after a day of downtime. Otherwise its disk is too slow.

  - name: zalstore-availability
    rules:
      - alert: ZalstoreCertificateExpiring
        expr: (zalstore_gateway_certificate_expiry_timestamp_seconds > 0) - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate of gateway {{ $labels.instance }} has expired, or does within 14 days.
          action: Install a new one; the gateway loads it by itself.
      - alert: ZalstoreNoLeader
        expr: >-
          absent(zalstore_raft_is_leader == 1)
          or (group by (cell) (up{job="zalstore", cell!=""}) unless on (cell) zalstore_raft_is_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No coordinator of a cell is the leader, so all requests for its keys are refused.
          action: Restart or reconnect the coordinators that 'zalstore status' lists as down.
      - alert: ZalstoreCellNotReconciled
        expr: min by (cell) (zalstore_cell_unreconciled) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: A cell is suspended or fenced, so no setting can change. A suspended one serves none of its keys.
          action: Run 'zalstore cell reconcile', or repeat an interrupted 'zalstore cell add'.
      - alert: ZalstoreCellUnconfirmed
        expr: min by (cell) (zalstore_cell_unconfirmed) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A cell has restarted while other cells are down, and serves none of its keys.
          action: Start every cell, or run 'zalstore cell resume'.
      - alert: ZalstoreSlotsWithoutOneOwner
        expr: sum(max by (cell) (zalstore_slots_owned)) != 4096
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The cells own {{ $value }} slots instead of 4,096, or Prometheus does not scrape all of them.
          action: Run 'zalstore status', which names the slots. Start the cells of their move, or run 'zalstore cell reconcile'.
      - alert: ZalstoreWitnessMajorityLost
        expr: max by (cell) (zalstore_raft_witness_majority_lost) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Most witnesses do not answer, so service stops if a coordinator is down or most restart.
          action: Start the volumes that 'zalstore status' names, or see "Most witnesses are lost" in the manual.
      - alert: ZalstoreCoordinatorFilesDeleted
        expr: increase(zalstore_coordinator_restored_files_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: Something truncated or deleted files of the running coordinator {{ $labels.instance }}, which restored them.
          action: Stop whatever deletes them. The files of a stopped coordinator would be lost.
      - alert: ZalstoreFrequentElections
        expr: max by (cell) (delta(zalstore_raft_term[10m]) and zalstore_raft_term offset 10m > 0) > 5
        labels: {severity: warning}
        annotations:
          summary: There were more than 5 elections in 10 minutes.
          action: Check the coordinators' network and the latency of their log syncs.
      - alert: ZalstoreClocksDisagree
        expr: max by (cell) (zalstore_clocks_disagree) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The clocks of the reachable coordinators disagree, so puts and deletes are refused.
          action: Correct the wrong clock, or start the coordinator that is down.
      - alert: ZalstoreTooFewWritableVolumes
        expr: max by (cell) (zalstore_volumes_accept_puts) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Fewer than 3 volumes are writable, or all are in one failure domain, so puts are refused.
          action: Restart volumes that are down, or add volumes if the others are full.
      - alert: ZalstoreNodesSlow
        expr: max by (cell) (max_over_time(zalstore_volumes_slow[2m])) + max by (cell) (max_over_time(zalstore_coordinators_slow[2m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes are much slower than the others, and requests avoid them."
          action: "'zalstore status' names each node and its symptom. Check its disk and its link."
      - alert: ZalstoreVolumesUnreachable
        expr: max by (cell) (zalstore_volumes_unreachable) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} volumes send heartbeats but do not answer, so their replicas are neither served nor repaired."
          action: Find them with 'zalstore status'. Correct the firewall or --advertise, or stop them so that repair begins.
      - alert: ZalstoreVolumeAlmostFull
        expr: zalstore_volume_free_bytes / zalstore_volume_capacity_bytes < 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Volume {{ $labels.instance }} has less than 10% free space.
          action: Add volumes, or remove other files from its disk.
      - alert: ZalstoreClusterAlmostFull
        expr: >-
          3 * max by (cell) (zalstore_cluster_usable_bytes) < 0.15 * sum by (cell) (zalstore_volume_stored_bytes + zalstore_volume_free_bytes)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Less than 15% of the volumes' space is usable for new objects.
          action: Add volumes to the failure domains with the least free space.
      - alert: ZalstoreNoHeadroom
        expr: max by (cell) (zalstore_cluster_headroom_bytes) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The other volumes lack the space to repair the loss of a failure domain.
          action: Add volumes outside the domain that 'zalstore status' names.
      - alert: ZalstoreCopiesWithoutDestination
        expr: max by (cell) (zalstore_repair_without_destination) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} chunks need a copy that no volume can take."
          action: Add volumes, start those that are down, or cancel a drain.
      - alert: ZalstoreCoordinatorAlmostFull
        expr: zalstore_coordinator_disk_free_ratio < 0.2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The disk of coordinator {{ $labels.instance }} is over 80% used.
          action: Remove other files from it, enlarge it, or replace the coordinator.
      - alert: ZalstoreCoordinatorFull
        expr: zalstore_coordinator_disk_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The disk of coordinator {{ $labels.instance }} is full. Puts are refused if commits need it.
          action: Remove other files from it, enlarge it, or replace the coordinator.
      - alert: ZalstoreInodesAlmostUsedUp
        expr: zalstore_disk_free_inode_ratio < 0.2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The file system of {{ $labels.instance }} has used over 80% of its inodes.
          action: Remove other files from it.
      - alert: ZalstoreRequestsFailing
        expr: >-
          sum(rate(zalstore_gateway_errors_total{code=~"InsufficientStorage|InternalError|ServiceUnavailable|SlowDown"}[5m]))
          > 0.001 * sum(rate(zalstore_gateway_request_duration_seconds_count[5m]))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: More than 0.1% of S3 requests fail with a server error.
          action: SlowDown means overload. For other codes, read 'zalstore status' and the gateways' logs.
      - alert: ZalstoreStripeInconsistent
        expr: sum(increase(zalstore_client_inconsistent_stripes_total[1h])) > 0
        for: 0m
        labels: {severity: critical}
        annotations:
          summary: Fragments that match their checksums did not decode to their chunk.
          action: Find the key in the gateway's log, run 'zalstore fsck --deep', and copy the key onto itself.
      # The gateways' durations include their clients' transfers, so a video or a slow phone would trigger them.
      - alert: ZalstoreRequestsSlow
        expr: >-
          histogram_quantile(0.99, sum by (cell, le, operation) (rate(zalstore_coordinator_request_duration_seconds_bucket{operation="lookup"}[5m]))) > 0.025
          or histogram_quantile(0.99, sum by (cell, le, operation) (rate(zalstore_coordinator_request_duration_seconds_bucket{operation="put"}[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 of a {{ $labels.operation }} is above 25 ms for lookups or 100 ms for puts.
          action: Read 'zalstore status', and the stage times in the gateways' logs.
      - alert: ZalstoreMetadataDiffers
        expr: zalstore_metadata_differs == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The metadata of {{ $labels.instance }} differs from another coordinator's, and no majority decides.
          action: Start every coordinator that is down, then follow "A coordinator's metadata is damaged" in the manual.
      - alert: ZalstoreMetadataRebuilding
        expr: zalstore_metadata_rebuilding == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Coordinator {{ $labels.instance }} has damaged metadata, and serves nothing until it has a copy.
          action: Keep the other coordinators running, and check that its disk has room for a second copy.
      - alert: ZalstoreMetadataUnverified
        expr: zalstore_metadata_verified == 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: The metadata of {{ $labels.instance }} is a copy that has not been verified.
          action: Start every coordinator that is down. No space is freed while most voters are down or unverified.
      - alert: ZalstoreMetadataWasRebuilt
        expr: zalstore_metadata_evidence_kept == 1
        labels: {severity: warning}
        annotations:
          summary: Coordinator {{ $labels.instance }} found damage in its data directory.
          action: Check its disk and memory, then delete the subdirectory 'damaged'.
      - alert: ZalstoreMetadataCacheTooSmall
        expr: zalstore_metadata_filter_cache_ratio > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The Bloom filters and table indexes of {{ $labels.instance }} need over 80% of their cache.
          action: Raise --metadata-cache-size, or add memory, and restart the coordinators one at a time.
      - alert: ZalstoreCoordinatorLagging
        expr: zalstore_raft_applied_index < on (cell) group_left max by (cell) (zalstore_raft_applied_index offset 2m)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Coordinator {{ $labels.instance }} is more than 2 minutes behind the log.
          action: This is expected while it rebuilds from a checkpoint. Otherwise check its disk and network.

  - name: zalstore-reclamation
    rules:
      # Under load some writes are always in progress, so both rules compare the backlog with 30 s of throughput.
      - alert: ZalstoreWritesStuckInDoubt
        expr: >-
          max by (cell) (min_over_time(zalstore_puts_in_doubt[1m]) and zalstore_raft_is_leader == 1)
          > 30 * sum by (cell) (rate(zalstore_coordinator_request_duration_seconds_count{operation="put"}[1m]))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Prepared writes are not being decided.
          action: Run 'zalstore coordinator transfer-leadership'; a new leader decides them all.
      - alert: ZalstoreStagedBytesNotReclaimed
        expr: min_over_time(zalstore_volume_staged_bytes[3m]) > 30 * rate(zalstore_volume_written_bytes_total[3m])
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Volume {{ $labels.instance }} holds staged bytes that are due to be reclaimed within 5 minutes.
          action: Check that it can reach the coordinators.
      - alert: ZalstoreErasureOverdue
        expr: zalstore_volume_garbage_age_seconds > 3600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Volume {{ $labels.instance }} still holds bytes of replicas that it removed over an hour ago.
          action: This is expected after a mass deletion. Otherwise its disk is too slow or full.
      - alert: ZalstoreMoveAbandoned
        expr: max by (cell) (zalstore_move_idle_seconds and zalstore_raft_is_leader == 1) > 600
        labels: {severity: warning}
        annotations:
          summary: No command has continued a move of slots for 10 minutes. After 24 hours its progress is discarded.
          action: Repeat 'zalstore cell move', or run 'zalstore cell cancel'.
      - alert: ZalstoreSlotCopiesKept
        expr: max by (cell) (zalstore_slots_released) > 0
        for: 24h
        labels: {severity: warning}
        annotations:
          summary: A cell has kept copies of moved slots for 24 hours, with content that may have been deleted since.
          action: Run 'zalstore cell drop'.
      - alert: ZalstoreDeletionsNotDelivered
        # The queue normally holds the deletes of the last 10 minutes, each of which is a command.
        expr: >-
          max by (cell) (min_over_time(zalstore_metadata_queued_deletions[2h]))
          > 3 * sum by (cell) (increase(zalstore_coordinator_request_duration_seconds_count{operation=~"put|mutation"}[1h]))
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Deleted objects still occupy disk space.
          action: Restart or remove the volumes that 'zalstore status' lists as down or lost.
