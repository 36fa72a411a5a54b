# Input of 'promtool test rules'. Series have one sample per 30 s.
rule_files: [../../../deploy/prometheus/zalstore.rules.yml]
evaluation_interval: 30s
tests:
  - name: a busy, healthy cluster raises no alert
    interval: 30s
    input_series:
      - {series: zalstore_backup_age_seconds, values: 90000+0x150}
      - {series: zalstore_raft_voters, values: 3+0x150}
      - {series: zalstore_failure_domains_writable, values: 3+0x150}
      - {series: zalstore_volumes_retaining, values: 0+0x150}
      - {series: zalstore_lifecycles_suspended, values: 0+0x150}
      - {series: zalstore_removals_suspended, values: 0+0x150}
      - {series: zalstore_notification_lag_seconds, values: 1+0x50 90 1+0x99}
      - {series: zalstore_notification_backlog_ratio, values: 0.4+0x150}
      - {series: zalstore_conversion_stalled, values: 0+0x150}
      - {series: zalstore_client_inconsistent_stripes_total, values: 0+0x150}
      - {series: zalstore_gateway_certificate_expiry_timestamp_seconds, values: 0+0x150}
      - {series: 'up{job="zalstore"}', values: 1+0x150}
      - {series: zalstore_node_ready, values: 1+0x150}
      - {series: zalstore_volumes_ahead, values: 0+0x150}
      - {series: zalstore_volume_unconfirmed_erasures_total, values: 0+0x100 9+0x50}
      - {series: zalstore_cluster_version, values: 0+0x20 1+0x130}
      - {series: zalstore_cluster_version_supported, values: 1+0x150}
      - {series: zalstore_raft_is_leader, values: 1+0x150}
      - {series: zalstore_raft_term, values: 2+0x150}
      - {series: zalstore_coordinator_restored_files_total, values: 0+0x150}
      - {series: zalstore_metadata_differs, values: 0+0x150}
      - {series: zalstore_metadata_filter_cache_ratio, values: 0.7+0x150}
      - {series: zalstore_metadata_rebuilding, values: 0+0x150}
      - {series: zalstore_metadata_evidence_kept, values: 0+0x150}
      - {series: zalstore_metadata_verified, values: 0+0x100 1+0x50}
      - {series: zalstore_raft_witness_majority_lost, values: 0+0x150}
      - {series: 'zalstore_raft_applied_index{instance="a"}', values: 1000+9000x150}
      - {series: 'zalstore_raft_applied_index{instance="b"}', values: 0+9000x150}
      - {series: zalstore_puts_in_doubt, values: 500+0x150}
      - {series: 'zalstore_coordinator_request_duration_seconds_count{operation="put"}', values: 0+750000x150}
      - {series: zalstore_metadata_queued_deletions, values: 11000000+0x150}
      - {series: zalstore_chunks_under_replicated, values: 0+0x150}
      - {series: zalstore_repair_backlog_replicas, values: 90000-100x150}
      - {series: zalstore_repair_copies_total, values: 0+100x150}
      - {series: zalstore_volumes_accept_puts, values: 1+0x150}
      - {series: zalstore_volumes_in_maintenance, values: 0+0x150}
      - {series: zalstore_chunks_unreadable, values: 0+0x150}
      - {series: zalstore_chunks_one_readable, values: 0+0x150}
      - {series: zalstore_chunks_sharing_domain, values: 0+0x150}
      - {series: zalstore_stripes_unseparable, values: 0+0x150}
      - {series: zalstore_chunks_sharing_domain_recounting, values: 0+0x150}
      - {series: zalstore_repair_mass_outage, values: 0+0x150}
      - {series: zalstore_repair_deferred_replicas, values: 0+0x150}
      - {series: zalstore_volumes_slow, values: 0+0x150}
      - {series: zalstore_coordinators_slow, values: 0+0x150}
      - {series: zalstore_volumes_unreachable, values: 0+0x150}
      - {series: zalstore_volume_damaged_replicas, values: 0+0x150}
      - {series: zalstore_volume_free_bytes, values: 20+0x150}
      - {series: zalstore_volume_stored_bytes, values: 60+0x150}
      - {series: zalstore_cluster_usable_bytes, values: 6+0x150}
      - {series: zalstore_cluster_headroom_bytes, values: 1+0x150}
      - {series: zalstore_repair_without_destination, values: 0+0x150}
      - {series: zalstore_coordinator_disk_free_ratio, values: 0.5+0x150}
      - {series: zalstore_coordinator_disk_full, values: 0+0x150}
      - {series: zalstore_disk_free_inode_ratio, values: 1+0x150}
      - {series: zalstore_volume_capacity_bytes, values: 100+0x150}
      - {series: zalstore_volume_staged_bytes, values: 2000000+0x150}
      - {series: zalstore_volume_unlinked_files, values: 0+0x150}
      - {series: zalstore_volume_disk_stall_seconds, values: 2+0x150}
      - {series: zalstore_volumes_refused, values: 0+0x150}
      - {series: zalstore_volume_scrub_pass_age_seconds, values: 500000+30x150}
      - {series: zalstore_volume_garbage_age_seconds, values: 700+0x150}
      - {series: zalstore_volume_written_bytes_total, values: 0+3000000000x150}
      - {series: 'zalstore_gateway_errors_total{code="NoSuchKey"}', values: 0+100x150}
      - {series: zalstore_gateway_request_duration_seconds_count, values: 0+1000x150}
      - {series: 'zalstore_coordinator_request_duration_seconds_bucket{operation="put",le="0.1"}', values: 0+995x150}
      - {series: 'zalstore_coordinator_request_duration_seconds_bucket{operation="put",le="1"}', values: 0+1000x150}
      - {series: 'zalstore_coordinator_request_duration_seconds_bucket{operation="put",le="+Inf"}', values: 0+1000x150}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 70m, exp_samples: []}

  - name: a copy that stays unverified raises its alert
    interval: 1m
    input_series:
      - {series: zalstore_metadata_verified, values: 0+0x400}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing", alertname=~"ZalstoreMetadata.*"})
        eval_time: 370m
        exp_samples:
          - {labels: '{alertname="ZalstoreMetadataUnverified"}', value: 1}

  - name: each fault raises its alert
    interval: 30s
    input_series:
      - {series: zalstore_backup_age_seconds, values: 100000+0x150}
      - {series: zalstore_root_key_missing, values: 1+0x150}
      - {series: zalstore_root_key_not_backed_up, values: 1+0x150}
      - {series: zalstore_raft_voters, values: 2+0x150}
      - {series: zalstore_failure_domains_writable, values: 2+0x150}
      - {series: zalstore_volumes_retaining, values: 1+0x150}
      - {series: zalstore_lifecycles_suspended, values: 1+0x150}
      - {series: zalstore_removals_suspended, values: 1+0x150}
      - {series: zalstore_notification_lag_seconds, values: 0+30x150}
      - {series: zalstore_notification_backlog_ratio, values: 0+0.01x150}
      - {series: zalstore_conversion_stalled, values: 1+0x150}
      - {series: zalstore_client_inconsistent_stripes_total, values: 0+1x150}
      - {series: zalstore_gateway_certificate_expiry_timestamp_seconds, values: 86400+0x150}
      - {series: zalstore_node_ready, values: 0+0x150}
      - {series: zalstore_volumes_ahead, values: 2+0x150}
      - {series: zalstore_volume_unconfirmed_erasures_total, values: 0+9x150}
      - {series: zalstore_cluster_version, values: 0+0x150}
      - {series: zalstore_cluster_version_supported, values: 1+0x150}
      - {series: zalstore_raft_is_leader, values: 1+0x100 0+0x50}
      - {series: zalstore_raft_term, values: 2+1x150}
      - {series: zalstore_coordinator_restored_files_total, values: 0+0x100 3+0x50}
      - {series: zalstore_metadata_filter_cache_ratio, values: 0.9+0x150}
      - {series: zalstore_metadata_differs, values: 1+0x150}
      - {series: zalstore_metadata_rebuilding, values: 1+0x150}
      - {series: zalstore_metadata_evidence_kept, values: 1+0x150}
      - {series: zalstore_metadata_verified, values: 1+0x150}
      - {series: zalstore_raft_witness_majority_lost, values: 1+0x150}
      - {series: 'zalstore_raft_applied_index{instance="a"}', values: 0+9000x150}
      - {series: 'zalstore_raft_applied_index{instance="b"}', values: 0+0x150}
      - {series: zalstore_puts_in_doubt, values: 500+0x150}
      - {series: 'zalstore_coordinator_request_duration_seconds_count{operation="put"}', values: 0+0x150}
      - {series: zalstore_metadata_queued_deletions, values: 10+0x150}
      - {series: zalstore_chunks_under_replicated, values: 1+0x150}
      - {series: zalstore_repair_backlog_replicas, values: 1+0x150}
      - {series: zalstore_repair_copies_total, values: 7+0x150}
      - {series: zalstore_clocks_disagree, values: 1+0x150}
      - {series: zalstore_volumes_accept_puts, values: 0+0x150}
      - {series: zalstore_volumes_in_maintenance, values: 1+0x150}
      - {series: zalstore_chunks_unreadable, values: 1+0x150}
      - {series: zalstore_chunks_one_readable, values: 1+0x150}
      - {series: zalstore_chunks_sharing_domain, values: 1+0x150}
      - {series: zalstore_stripes_unseparable, values: 1+0x150}
      - {series: zalstore_chunks_sharing_domain_recounting, values: 0+0x150}
      - {series: zalstore_repair_mass_outage, values: 1+0x150}
      - {series: zalstore_repair_deferred_replicas, values: 0+0x150}
      - {series: zalstore_volumes_slow, values: 1+0x150}
      - {series: zalstore_coordinators_slow, values: 1+0x150}
      - {series: zalstore_volumes_unreachable, values: 1+0x150}
      - {series: zalstore_volume_damaged_replicas, values: 0+0x100 1 0+0x50}
      - {series: zalstore_volume_free_bytes, values: 5+0x150}
      - {series: zalstore_volume_stored_bytes, values: 95+0x150}
      - {series: zalstore_cluster_usable_bytes, values: 1+0x150}
      - {series: zalstore_cluster_headroom_bytes, values: -1+0x150}
      - {series: zalstore_repair_without_destination, values: 7+0x150}
      - {series: zalstore_coordinator_disk_free_ratio, values: 0.01+0x150}
      - {series: zalstore_coordinator_disk_full, values: 1+0x150}
      - {series: zalstore_disk_free_inode_ratio, values: 0.1+0x150}
      - {series: zalstore_volume_capacity_bytes, values: 100+0x150}
      - {series: zalstore_volume_staged_bytes, values: 4096+0x150}
      - {series: zalstore_volume_unlinked_files, values: 1+0x150}
      - {series: zalstore_volume_disk_stall_seconds, values: 0+30x150}
      - {series: zalstore_volumes_refused, values: 1+0x150}
      - {series: zalstore_volume_scrub_pass_age_seconds, values: 604800+30x150}
      - {series: zalstore_volume_garbage_age_seconds, values: 3000+30x150}
      - {series: zalstore_volume_written_bytes_total, values: 9000+0x150}
      - {series: 'zalstore_gateway_errors_total{code="SlowDown"}', values: 0+2x150}
      - {series: zalstore_gateway_request_duration_seconds_count, values: 0+1000x150}
      - {series: 'zalstore_coordinator_is_voter{failure_domain="zone-a"}', values: 1x150}
      - {series: 'zalstore_coordinator_request_duration_seconds_bucket{operation="put",le="0.1"}', values: 0+900x150}
      - {series: 'zalstore_coordinator_request_duration_seconds_bucket{operation="put",le="1"}', values: 0+1000x150}
      - {series: 'zalstore_coordinator_request_duration_seconds_bucket{operation="put",le="+Inf"}', values: 0+1000x150}
    promql_expr_test:
      - expr: group by (alertname) (max_over_time(ALERTS{alertstate="firing"}[70m]))
        eval_time: 70m
        exp_samples:
          - {labels: '{alertname="ZalstoreBackupOverdue"}', value: 1}
          - {labels: '{alertname="ZalstoreRootKeyMissing"}', value: 1}
          - {labels: '{alertname="ZalstoreRootKeyNotBackedUp"}', value: 1}
          - {labels: '{alertname="ZalstoreTooFewCoordinators"}', value: 1}
          - {labels: '{alertname="ZalstoreCoordinatorsShareDomain"}', value: 1}
          - {labels: '{alertname="ZalstoreTooFewFailureDomains"}', value: 1}
          - {labels: '{alertname="ZalstoreReplicasRetained"}', value: 1}
          - {labels: '{alertname="ZalstoreLifecyclesSuspended"}', value: 1}
          - {labels: '{alertname="ZalstoreRemovalsSuspended"}', value: 1}
          - {labels: '{alertname="ZalstoreNotificationsLagging"}', value: 1}
          - {labels: '{alertname="ZalstoreNotificationBacklogHigh"}', value: 1}
          - {labels: '{alertname="ZalstoreConversionStalled"}', value: 1}
          - {labels: '{alertname="ZalstoreStripeInconsistent"}', value: 1}
          - {labels: '{alertname="ZalstoreCertificateExpiring"}', value: 1}
          - {labels: '{alertname="ZalstoreChunksUnderReplicated"}', value: 1}
          - {labels: '{alertname="ZalstoreChunksUnreadable"}', value: 1}
          - {labels: '{alertname="ZalstoreChunksWithOneReplica"}', value: 1}
          - {labels: '{alertname="ZalstoreMassOutage"}', value: 1}
          - {labels: '{alertname="ZalstoreChunksShareDomain"}', value: 1}
          - {labels: '{alertname="ZalstoreStripesUnseparable"}', value: 1}
          - {labels: '{alertname="ZalstoreVolumesInMaintenance"}', value: 1}
          - {labels: '{alertname="ZalstoreRepairStalled"}', value: 1}
          - {labels: '{alertname="ZalstoreReplicasDamaged"}', value: 1}
          - {labels: '{alertname="ZalstoreVolumesAhead"}', value: 1}
          - {labels: '{alertname="ZalstoreErasuresUnconfirmed"}', value: 1}
          - {labels: '{alertname="ZalstoreClusterVersionNotRaised"}', value: 1}
          - {labels: '{alertname="ZalstoreNodeDown"}', value: 1}
          - {labels: '{alertname="ZalstoreNoLeader"}', value: 1}
          - {labels: '{alertname="ZalstoreWitnessMajorityLost"}', value: 1}
          - {labels: '{alertname="ZalstoreCoordinatorFilesDeleted"}', value: 1}
          - {labels: '{alertname="ZalstoreFrequentElections"}', value: 1}
          - {labels: '{alertname="ZalstoreClocksDisagree"}', value: 1}
          - {labels: '{alertname="ZalstoreTooFewWritableVolumes"}', value: 1}
          - {labels: '{alertname="ZalstoreNodesSlow"}', value: 1}
          - {labels: '{alertname="ZalstoreVolumesUnreachable"}', value: 1}
          - {labels: '{alertname="ZalstoreVolumeAlmostFull"}', value: 1}
          - {labels: '{alertname="ZalstoreClusterAlmostFull"}', value: 1}
          - {labels: '{alertname="ZalstoreNoHeadroom"}', value: 1}
          - {labels: '{alertname="ZalstoreCopiesWithoutDestination"}', value: 1}
          - {labels: '{alertname="ZalstoreCoordinatorAlmostFull"}', value: 1}
          - {labels: '{alertname="ZalstoreCoordinatorFull"}', value: 1}
          - {labels: '{alertname="ZalstoreInodesAlmostUsedUp"}', value: 1}
          - {labels: '{alertname="ZalstoreRequestsFailing"}', value: 1}
          - {labels: '{alertname="ZalstoreRequestsSlow"}', value: 1}
          - {labels: '{alertname="ZalstoreMetadataDiffers"}', value: 1}
          - {labels: '{alertname="ZalstoreMetadataRebuilding"}', value: 1}
          - {labels: '{alertname="ZalstoreMetadataWasRebuilt"}', value: 1}
          - {labels: '{alertname="ZalstoreMetadataCacheTooSmall"}', value: 1}
          - {labels: '{alertname="ZalstoreCoordinatorLagging"}', value: 1}
          - {labels: '{alertname="ZalstoreWritesStuckInDoubt"}', value: 1}
          - {labels: '{alertname="ZalstoreStagedBytesNotReclaimed"}', value: 1}
          - {labels: '{alertname="ZalstoreVolumeFilesUnlinked"}', value: 1}
          - {labels: '{alertname="ZalstoreDiskHung"}', value: 1}
          - {labels: '{alertname="ZalstoreVolumesRefused"}', value: 1}
          - {labels: '{alertname="ZalstoreScrubOverdue"}', value: 1}
          - {labels: '{alertname="ZalstoreErasureOverdue"}', value: 1}
          - {labels: '{alertname="ZalstoreDeletionsNotDelivered"}', value: 1}

  - name: unreadable chunks alert within a minute, and only by the leader's count
    interval: 30s
    input_series:
      - {series: 'zalstore_raft_is_leader{instance="a"}', values: 1+0x20}
      - {series: 'zalstore_raft_is_leader{instance="b"}', values: 0+0x20}
      - {series: 'zalstore_chunks_unreadable{instance="a"}', values: 0+0x9 32+0x10}
      - {series: 'zalstore_chunks_unreadable{instance="b"}', values: 1000+0x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m, exp_samples: []}
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{alertname="ZalstoreChunksUnreadable"}', value: 1}]

  - name: copies on a cluster without puts are not stuck writes
    interval: 30s
    input_series:
      - {series: zalstore_raft_is_leader, values: 1+0x20}
      - {series: zalstore_txns_in_doubt, values: 8+0x20}
      - {series: zalstore_puts_in_doubt, values: 0+0x20}
      - {series: 'zalstore_coordinator_request_duration_seconds_count{operation="put"}', values: 7+0x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 8m, exp_samples: []}

  - name: cells are judged separately
    interval: 30s
    input_series:
      - {series: 'up{job="zalstore", cell="0"}', values: 1+0x3000}
      - {series: 'up{job="zalstore", cell="1"}', values: 1+0x3000}
      - {series: 'zalstore_raft_is_leader{cell="0"}', values: 1+0x3000}
      - {series: 'zalstore_raft_is_leader{cell="1"}', values: 1+0x20 0+0x10 1+0x2970}
      - {series: 'zalstore_raft_applied_index{cell="0"}', values: 9000000+9000x3000}
      - {series: 'zalstore_raft_applied_index{cell="1"}', values: 0+9000x3000}
      - {series: 'zalstore_slots_owned{cell="0"}', values: 2048+0x3000}
      - {series: 'zalstore_slots_owned{cell="1"}', values: 2048+0x20 1024+0x10 2048+0x2970}
      - {series: 'zalstore_cell_unreconciled{cell="0"}', values: 0+0x20 1+0x10 0+0x2970}
      - {series: 'zalstore_cell_unconfirmed{cell="1"}', values: 0+0x20 1+0x10 0+0x2970}
      - {series: 'zalstore_slots_released{cell="0"}', values: 2048+0x3000}
      - {series: 'zalstore_move_idle_seconds{cell="0"}', values: 9+0x20 700+30x10 0+0x2970}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 9m, exp_samples: []}
      - expr: group by (alertname, cell) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples:
          - {labels: '{alertname="ZalstoreCellNotReconciled", cell="0"}', value: 1}
          - {labels: '{alertname="ZalstoreCellUnconfirmed", cell="1"}', value: 1}
          - {labels: '{alertname="ZalstoreMoveAbandoned", cell="0"}', value: 1}
          - {labels: '{alertname="ZalstoreNoLeader", cell="1"}', value: 1}
          - {labels: '{alertname="ZalstoreSlotsWithoutOneOwner"}', value: 1}
      - expr: group by (alertname, cell) (ALERTS{alertstate="firing"})
        eval_time: 24h30m
        exp_samples: [{labels: '{alertname="ZalstoreSlotCopiesKept", cell="0"}', value: 1}]
