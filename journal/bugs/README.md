# Bugs

Each file describes one bug: the problem, the evidence, the options and the cost of the fix. The bugs that are still open are in the
[known issues](../../docs/known-issues.md).

## Clocks, dates and expiry

[clock-source-jump-advances-log-time](clock-source-jump-advances-log-time.md), [clock-source-jump-expires-objects](clock-source-jump-expires-objects.md),
[clock-step-reports-overdue-erasure](clock-step-reports-overdue-erasure.md), [clock-step-reports-overdue-scrub](clock-step-reports-overdue-scrub.md),
[dates-too-early-or-equal](dates-too-early-or-equal.md), [due-objects-do-not-expire](due-objects-do-not-expire.md),
[early-date-after-pause](early-date-after-pause.md), [gateway-with-wrong-clock-is-ready](gateway-with-wrong-clock-is-ready.md),
[one-of-two-clocks-dates-objects](one-of-two-clocks-dates-objects.md), [short-age-fails-terraform](short-age-fails-terraform.md),
[stale-clock-reading-expires-objects](stale-clock-reading-expires-objects.md), [undated-put-commits-late](undated-put-commits-late.md),
[upgrade-with-one-wrong-clock](upgrade-with-one-wrong-clock.md)

## Cells

[moves-multiply-outcomes](moves-multiply-outcomes.md),
[cell-misses-new-coordinators](cell-misses-new-coordinators.md), [fragmented-slots-exceed-limit](fragmented-slots-exceed-limit.md),
[fsck-misses-several-owners](fsck-misses-several-owners.md), [stat-waits-for-down-cell](stat-waits-for-down-cell.md),
[cell-flag-selects-another-cell](cell-flag-selects-another-cell.md), [restore-refuses-manifest-of-cell](restore-refuses-manifest-of-cell.md),
[busy-key-blocks-move](busy-key-blocks-move.md), [interrupted-addition-cannot-be-repeated](interrupted-addition-cannot-be-repeated.md),
[move-limits-misfire](move-limits-misfire.md), [log-dump-shows-delivered-secrets](log-dump-shows-delivered-secrets.md),
[status-probes-all-volumes-at-once](status-probes-all-volumes-at-once.md)

## Command line

[all-public-without-confirmation](all-public-without-confirmation.md), [get-long-file-name](get-long-file-name.md),
[get-replaces-redirected-file](get-replaces-redirected-file.md), [interrupted-pipe-is-stored](interrupted-pipe-is-stored.md),
[rm-recursive-undone-by-put](rm-recursive-undone-by-put.md), [rm-undone-by-abandoned-put](rm-undone-by-abandoned-put.md),
[volume-list-omits-directory](volume-list-omits-directory.md)

## Coordinators and witnesses

[cold-start-with-new-addresses](cold-start-with-new-addresses.md), [coordinator-add-denies-learner](coordinator-add-denies-learner.md),
[coordinator-cut-off-from-witnesses](coordinator-cut-off-from-witnesses.md), [election-after-idle-term](election-after-idle-term.md),
[fork-before-first-witnesses](fork-before-first-witnesses.md), [handover-for-flapping-volume](handover-for-flapping-volume.md),
[hung-member-blocks-starts](hung-member-blocks-starts.md), [new-leader-skips-volume-checks](new-leader-skips-volume-checks.md),
[old-sole-voter-leads](old-sole-voter-leads.md), [old-witness-and-old-coordinator](old-witness-and-old-coordinator.md),
[rack-and-witness-stop-small-cluster](rack-and-witness-stop-small-cluster.md), [replaced-disk-is-no-witness](replaced-disk-is-no-witness.md),
[replacement-needs-start-quorum](replacement-needs-start-quorum.md),
[restart-after-resumption](restart-after-resumption.md), [returned-rack-has-no-witness](returned-rack-has-no-witness.md),
[slow-failover-at-peak-load](slow-failover-at-peak-load.md), [slow-link-blocks-join](slow-link-blocks-join.md),
[small-cluster-needs-operator](small-cluster-needs-operator.md), [swapped-witnesses-block-commits](swapped-witnesses-block-commits.md),
[transfer-selects-unresponsive-voter](transfer-selects-unresponsive-voter.md), [wiped-founder-stops-formation](wiped-founder-stops-formation.md),
[witness-writes-reach-clone](witness-writes-reach-clone.md), [witnesses-share-machines](witnesses-share-machines.md)

## Damaged files and disks

[copies-of-a-damaged-store](copies-of-a-damaged-store.md), [damaged-options-without-record](damaged-options-without-record.md),
[erasure-beside-damage](erasure-beside-damage.md), [metadata-damage-passes-checksums](metadata-damage-passes-checksums.md),
[read-error-stops-coordinator](read-error-stops-coordinator.md), [staged-bytes-with-unverified-voter](staged-bytes-with-unverified-voter.md),
[tables-truncated-under-all-coordinators](tables-truncated-under-all-coordinators.md), [unlisted-mount](unlisted-mount.md),
[unsynced-copied-directory](unsynced-copied-directory.md), [volume-without-identity-or-marker](volume-without-identity-or-marker.md)

## Full disks

[btrfs-deletes-free-no-space](btrfs-deletes-free-no-space.md), [full-cluster-refuses-erasure](full-cluster-refuses-erasure.md),
[full-volume-compacts-late](full-volume-compacts-late.md),
[full-coordinators-exit](full-coordinators-exit.md), [full-coordinators-refuse-markers](full-coordinators-refuse-markers.md),
[full-follower-exits-at-checkpoint](full-follower-exits-at-checkpoint.md), [full-leader-transfer-loop](full-leader-transfer-loop.md),
[full-voter-loops-in-volume-shortage](full-voter-loops-in-volume-shortage.md), [leadership-loops-through-full-voter](leadership-loops-through-full-voter.md)

## Gets and routing

[client-loses-cluster](client-loses-cluster.md), [download-ends-within-grace](download-ends-within-grace.md),
[early-backup-serves-without-volumes](early-backup-serves-without-volumes.md), [emptied-cell-answers-for-all](emptied-cell-answers-for-all.md),
[lost-cell-serves-after-restart](lost-cell-serves-after-restart.md),
[get-fails-on-slow-link](get-fails-on-slow-link.md), [other-gets-prolong-unreadable-get](other-gets-prolong-unreadable-get.md),
[paused-caller-blames-the-leader](paused-caller-blames-the-leader.md), [paused-get-reports-unreadable](paused-get-reports-unreadable.md),
[relay-without-leader-is-kept](relay-without-leader-is-kept.md), [slow-link-changes-route](slow-link-changes-route.md),
[slow-payload-counted-as-silence](slow-payload-counted-as-silence.md), [slow-transfer-disables-hedging](slow-transfer-disables-hedging.md),
[small-gets-fail-large-get](small-gets-fail-large-get.md)

## Logs and status

[refusal-logged-as-disconnection](refusal-logged-as-disconnection.md),
[blocked-log-hangs-gateway](blocked-log-hangs-gateway.md), [blocked-log-hangs-nodes](blocked-log-hangs-nodes.md),
[exit-code-4-after-a-change](exit-code-4-after-a-change.md), [exit-codes-deny-effects](exit-codes-deny-effects.md),
[failed-node-waits-for-blocked-log](failed-node-waits-for-blocked-log.md), [false-previews](false-previews.md), [log-omits-deletes](log-omits-deletes.md),
[log-omits-expiries](log-omits-expiries.md), [previews-miss-recent-faults](previews-miss-recent-faults.md), [probe-read-as-success](probe-read-as-success.md),
[relayed-change-hides-caller](relayed-change-hides-caller.md), [slow-log-reader-stops-expiry](slow-log-reader-stops-expiry.md),
[status-counts-unreachable-replicas](status-counts-unreachable-replicas.md), [status-healthy-with-two-voters](status-healthy-with-two-voters.md),
[status-hides-maintenance-refusal](status-hides-maintenance-refusal.md), [status-misses-slow-restart-loop](status-misses-slow-restart-loop.md),
[status-omits-half-of-witnesses](status-omits-half-of-witnesses.md),
[status-names-absent-restore](status-names-absent-restore.md), [status-shows-guesses](status-shows-guesses.md), [target-has-host-name](target-has-host-name.md),
[unprobed-coordinator-links](unprobed-coordinator-links.md), [lock-log-omits-version](lock-log-omits-version.md)

## Maintenance, drains and removal

[address-swap-cancels-drain](address-swap-cancels-drain.md), [cancellation-ends-other-maintenance](cancellation-ends-other-maintenance.md),
[cancelled-drain-delays-repair](cancelled-drain-delays-repair.md), [cancelled-drain-resumes](cancelled-drain-resumes.md),
[copies-stay-in-maintenance](copies-stay-in-maintenance.md), [drain-begins-at-previous-rate](drain-begins-at-previous-rate.md),
[drain-skips-lost-volumes](drain-skips-lost-volumes.md), [drain-waits-without-reason](drain-waits-without-reason.md),
[last-replicas-wait-behind-a-drain](last-replicas-wait-behind-a-drain.md), [maintenance-count-lost-at-failover](maintenance-count-lost-at-failover.md),
[maintenance-end-includes-retired-volumes](maintenance-end-includes-retired-volumes.md), [maintenance-takes-all-replicas](maintenance-takes-all-replicas.md),
[outage-puts-into-maintenance](outage-puts-into-maintenance.md), [overlapping-maintenance-commands](overlapping-maintenance-commands.md),
[put-before-maintenance-is-confirmed](put-before-maintenance-is-confirmed.md),
[puts-beside-lost-volumes-in-maintenance](puts-beside-lost-volumes-in-maintenance.md),
[removal-beside-dead-volume-ends-grace](removal-beside-dead-volume-ends-grace.md), [removal-beside-unreachable-volume](removal-beside-unreachable-volume.md),
[removal-ends-deletion-grace](removal-ends-deletion-grace.md), [repair-copies-into-maintenance](repair-copies-into-maintenance.md),
[waiting-removal-ends-at-restart](waiting-removal-ends-at-restart.md)

## Mirror, feed and migration

[feed-omits-unknown-cell](feed-omits-unknown-cell.md),
[expiry-after-the-last-read-of-the-feed](expiry-after-the-last-read-of-the-feed.md), [hung-requests-delay-mirror](hung-requests-delay-mirror.md),
[migration-misses-changes](migration-misses-changes.md), [mirror-alters-tag](mirror-alters-tag.md), [mirror-compares-only-md5](mirror-compares-only-md5.md),
[mirror-misses-later-lock](mirror-misses-later-lock.md), [mirror-copies-lost-delete](mirror-copies-lost-delete.md), [mirror-deletes-after-restore](mirror-deletes-after-restore.md),
[mirror-deletes-after-rollback](mirror-deletes-after-rollback.md), [mirror-dies-on-closed-output](mirror-dies-on-closed-output.md),
[mirror-gives-up](mirror-gives-up.md), [mirror-keeps-deleted-key](mirror-keeps-deleted-key.md),
[mirror-pending-keys-after-rollback](mirror-pending-keys-after-rollback.md), [mirror-retries-starve-listing](mirror-retries-starve-listing.md),
[mirror-rewrites-state-file](mirror-rewrites-state-file.md), [mirror-stalls-on-slow-link](mirror-stalls-on-slow-link.md),
[resync-destroys-unmirrored-writes](resync-destroys-unmirrored-writes.md), [stopped-resync-is-forgotten](stopped-resync-is-forgotten.md),
[watch-omits-events](watch-omits-events.md), [oldest-events-out-of-order](oldest-events-out-of-order.md),
[watch-omits-line-in-progress](watch-omits-line-in-progress.md), [watch-repeats-event-of-another-feed](watch-repeats-event-of-another-feed.md),
[watch-saves-oldest](watch-saves-oldest.md)

## Overload and memory

[chunk-lists-outside-budget](chunk-lists-outside-budget.md), [close-wait-bypasses-admission](close-wait-bypasses-admission.md),
[idle-clients-exhaust-descriptors](idle-clients-exhaust-descriptors.md), [late-refusals](late-refusals.md),
[access-key-download-livelock](access-key-download-livelock.md), [superlinear-work](superlinear-work.md),
[list-buckets-loads-policies](list-buckets-loads-policies.md), [overload-reported-as-outage](overload-reported-as-outage.md),
[reply-queue-overflow](reply-queue-overflow.md), [restaging-on-a-saturated-link](restaging-on-a-saturated-link.md),
[stalled-https-downloads](stalled-https-downloads.md), [stalled-payload-blocks-volume](stalled-payload-blocks-volume.md),
[unsigned-request-memory](unsigned-request-memory.md), [uploads-collapse-on-a-saturated-link](uploads-collapse-on-a-saturated-link.md),
[xml-body-memory](xml-body-memory.md)

## Recovery of retained writes

[discard-refuses-former-replicas](discard-refuses-former-replicas.md), [reinstate-reports-unset-lock](reinstate-reports-unset-lock.md),
[concurrent-completions-lose-record](concurrent-completions-lose-record.md), [deleted-retention-erases-writes](deleted-retention-erases-writes.md),
[lost-part-never-reported](lost-part-never-reported.md), [lost-record-of-open-upload](lost-record-of-open-upload.md),
[moved-null-version-as-later-write](moved-null-version-as-later-write.md), [moved-version-looks-like-a-later-write](moved-version-looks-like-a-later-write.md),
[read-error-shortens-retention](read-error-shortens-retention.md), [recovery-misses-added-volumes](recovery-misses-added-volumes.md),
[recovery-omits-equal-content](recovery-omits-equal-content.md), [recovery-omits-named-parts](recovery-omits-named-parts.md),
[recovery-skips-volumes](recovery-skips-volumes.md), [refused-completion-ends-recovery](refused-completion-ends-recovery.md),
[reinstate-destroys-null-version](reinstate-destroys-null-version.md), [reinstate-races-with-suspension](reinstate-races-with-suspension.md),
[reinstate-replaces-original](reinstate-replaces-original.md), [reinstate-reverts-tags](reinstate-reverts-tags.md),
[release-erases-redundancy](release-erases-redundancy.md), [release-leaves-content](release-leaves-content.md),
[release-without-recovery](release-without-recovery.md), [released-retention-returns](released-retention-returns.md),
[removal-during-retention](removal-during-retention.md), [upload-after-raise-has-no-record](upload-after-raise-has-no-record.md),
[reinstatement-drops-lock](reinstatement-drops-lock.md), [reinstate-holds-a-mutex](reinstate-holds-a-mutex.md)

## Repair

[conversion-takes-space-of-repair](conversion-takes-space-of-repair.md),
[dns-failure-stops-repair-and-elections](dns-failure-stops-repair-and-elections.md), [former-replicas-ignored](former-replicas-ignored.md),
[faulty-disk-blocks-conversion](faulty-disk-blocks-conversion.md), [last-replica-waits-behind-backlog](last-replica-waits-behind-backlog.md),
[mass-outage-never-ends](mass-outage-never-ends.md), [outage-marks-intact-replicas](outage-marks-intact-replicas.md),
[repair-livelock-on-slow-link](repair-livelock-on-slow-link.md), [repair-raises-stuck-writes-alert](repair-raises-stuck-writes-alert.md),
[repair-retries-four-destinations](repair-retries-four-destinations.md), [repair-retries-one-destination](repair-retries-one-destination.md),
[repair-stalls-under-one-megabit](repair-stalls-under-one-megabit.md), [slow-destination-is-not-avoided](slow-destination-is-not-avoided.md),
[slow-source-delays-repair](slow-source-delays-repair.md), [slow-source-suspects-all-destinations](slow-source-suspects-all-destinations.md),
[slow-volume-delays-other-copies](slow-volume-delays-other-copies.md), [unreachable-volume-awaits-audit](unreachable-volume-awaits-audit.md),
[unreachable-volume-is-never-repaired](unreachable-volume-is-never-repaired.md),
[unreachable-volumes-leave-one-replica](unreachable-volumes-leave-one-replica.md), [urgent-repair-skipped-in-a-round](urgent-repair-skipped-in-a-round.md)

## Restores and fences

[backup-names-sort-by-clock](backup-names-sort-by-clock.md), [rolled-back-backup-sorts-last](rolled-back-backup-sorts-last.md),
[backup-waits-for-raise](backup-waits-for-raise.md), [commands-ignore-pin](commands-ignore-pin.md),
[dismissal-lacks-lease](dismissal-lacks-lease.md), [new-disk-escapes-fence](new-disk-escapes-fence.md),
[earlier-leader-undoes-fence](earlier-leader-undoes-fence.md), [failed-restore-blocks-witnesses](failed-restore-blocks-witnesses.md),
[fence-skips-moved-disk](fence-skips-moved-disk.md), [fenced-leader-accepts-settings](fenced-leader-accepts-settings.md),
[fenced-leader-trusts-new-disk](fenced-leader-trusts-new-disk.md), [forced-recover-needs-every-volume](forced-recover-needs-every-volume.md),
[foreign-root-key-hash](foreign-root-key-hash.md), [foreign-volumes-supersede-cluster](foreign-volumes-supersede-cluster.md),
[half-fenced-witnesses-block-start](half-fenced-witnesses-block-start.md), [moves-blocked-after-skipped-fence](moves-blocked-after-skipped-fence.md),
[new-client-joins-foreign-cluster](new-client-joins-foreign-cluster.md), [old-leader-undoes-fence](old-leader-undoes-fence.md),
[paused-coordinators-write-after-fence](paused-coordinators-write-after-fence.md), [pending-move-undoes-fence](pending-move-undoes-fence.md),
[raise-after-restore-repeats-data-key](raise-after-restore-repeats-data-key.md), [recover-applies-discarded-entries](recover-applies-discarded-entries.md),
[recover-omits-acknowledged-write](recover-omits-acknowledged-write.md), [recover-trusts-old-copy](recover-trusts-old-copy.md),
[recover-trusts-survivor](recover-trusts-survivor.md), [recover-trusts-terms-of-rollback](recover-trusts-terms-of-rollback.md),
[repeated-ids-hide-writes](repeated-ids-hide-writes.md), [restore-fences-former-witnesses](restore-fences-former-witnesses.md),
[survivor-chosen-by-index](survivor-chosen-by-index.md), [versions-repeat-after-restore](versions-repeat-after-restore.md)

## Rollbacks and marks

[reverted-follower](reverted-follower.md), [disjoint-witness-quorums](disjoint-witness-quorums.md),
[checkpoint-replaces-other-history](checkpoint-replaces-other-history.md), [coordinator-outlives-rollback](coordinator-outlives-rollback.md),
[current-coordinators-exit-beside-stale-majority](current-coordinators-exit-beside-stale-majority.md),
[dismissal-erases-other-volumes](dismissal-erases-other-volumes.md), [empty-coordinator-skips-mark-check](empty-coordinator-skips-mark-check.md),
[entry-before-log-has-no-checksum](entry-before-log-has-no-checksum.md), [mark-sync-delays-every-put](mark-sync-delays-every-put.md),
[old-metadata-before-marks](old-metadata-before-marks.md), [retry-skips-mark-sync](retry-skips-mark-sync.md),
[rollback-to-before-the-move](rollback-to-before-the-move.md), [rolled-back-coordinators-answer-data-keys](rolled-back-coordinators-answer-data-keys.md),
[routers-ignore-rolled-back-leader](routers-ignore-rolled-back-leader.md), [rules-run-after-rollback](rules-run-after-rollback.md),
[short-rollback-unnoticed](short-rollback-unnoticed.md), [slow-link-delays-marks](slow-link-delays-marks.md),
[volumes-added-after-snapshot](volumes-added-after-snapshot.md)

## Secrets and access

[client-commits-without-replicas](client-commits-without-replicas.md), [config-inside-another-struct](config-inside-another-struct.md),
[every-role-yields-the-password](every-role-yields-the-password.md), [limits-of-role-secrets](limits-of-role-secrets.md),
[revoked-key-open-requests](revoked-key-open-requests.md), [volume-secret-stops-cluster](volume-secret-stops-cluster.md),
[example-cannot-list-control-characters](example-cannot-list-control-characters.md), [failover-procedure-omits-settings](failover-procedure-omits-settings.md),
[import-restores-revoked-key](import-restores-revoked-key.md), [key-import-stops-at-refused-key](key-import-stops-at-refused-key.md), [dump-shows-target-url](dump-shows-target-url.md)

## Tests

[backup-test-races-with-compaction](backup-test-races-with-compaction.md), [history-check-times-out](history-check-times-out.md),
[intermittent-unit-tests](intermittent-unit-tests.md), [fsck-test-races-with-scrubber](fsck-test-races-with-scrubber.md),
[removed-volume-exit-code](removed-volume-exit-code.md)

## Versioning and undelete

[bulk-delete-retry-after-enabling-versioning](bulk-delete-retry-after-enabling-versioning.md),
[erasure-exposes-earlier-version](erasure-exposes-earlier-version.md), [erasure-skips-keys-after-raise](erasure-skips-keys-after-raise.md),
[repeated-undelete-reverts-later-writes](repeated-undelete-reverts-later-writes.md), [undelete-deletes-older-key](undelete-deletes-older-key.md),
[undelete-misjudges-changes](undelete-misjudges-changes.md), [undelete-misreads-promotions](undelete-misreads-promotions.md),
[undelete-repeats-relative-time](undelete-repeats-relative-time.md), [undelete-reverts-put-in-doubt](undelete-reverts-put-in-doubt.md),
[undelete-skips-overwrites](undelete-skips-overwrites.md), [unreadable-version-blocks-undelete](unreadable-version-blocks-undelete.md),
[version-listing-repeats-key](version-listing-repeats-key.md), [versioned-bucket-deletion-race](versioned-bucket-deletion-race.md)

## Volumes and placement

[small-chunks-stay-replicated](small-chunks-stay-replicated.md), [stripes-too-wide-for-domains](stripes-too-wide-for-domains.md),
[clone-replaces-silent-volume](clone-replaces-silent-volume.md), [duplicate-address-takes-over](duplicate-address-takes-over.md),
[healthy-nodes-marked-slow](healthy-nodes-marked-slow.md), [large-volume-exceeds-put-share](large-volume-exceeds-put-share.md),
[restart-in-one-way-partition-is-refused](restart-in-one-way-partition-is-refused.md),
[shared-address-counts-as-replacement](shared-address-counts-as-replacement.md), [slow-volume-avoided-late](slow-volume-avoided-late.md),
[volume-misses-replacement-of-coordinators](volume-misses-replacement-of-coordinators.md)

## Writes, retries and the S3 API

[copy-of-striped-object-refused](copy-of-striped-object-refused.md),
[earlier-leader-names-field-number](earlier-leader-names-field-number.md),
[copy-omits-version-id](copy-omits-version-id.md), [copy-onto-itself-keeps-failing](copy-onto-itself-keeps-failing.md),
[deletes-need-the-leaders-connections](deletes-need-the-leaders-connections.md),
[deletes-succeed-beside-silent-volumes](deletes-succeed-beside-silent-volumes.md), [empty-xml-number](empty-xml-number.md),
[failed-copy-looks-successful](failed-copy-looks-successful.md), [form-truncates-file](form-truncates-file.md),
[ignored-write-restrictions](ignored-write-restrictions.md), [late-write-after-delayed-close](late-write-after-delayed-close.md),
[latin1-header-changes](latin1-header-changes.md), [long-non-ascii-tags](long-non-ascii-tags.md),
[multipart-calls-on-upload-of-put](multipart-calls-on-upload-of-put.md), [prepared-put-commits-after-its-deadline](prepared-put-commits-after-its-deadline.md),
[presigned-write-applied-twice](presigned-write-applied-twice.md), [put-deadline-in-the-window](put-deadline-in-the-window.md),
[repeated-version-2-put-reverts-tags](repeated-version-2-put-reverts-tags.md), [repeated-version-2-put-undone](repeated-version-2-put-undone.md),
[repeated-writes-at-cluster-version-0](repeated-writes-at-cluster-version-0.md), [retried-copy-names-another-source](retried-copy-names-another-source.md),
[repetition-confirmed-by-md5](repetition-confirmed-by-md5.md), [signed-write-applied-again](signed-write-applied-again.md),
[retry-misses-first-result](retry-misses-first-result.md), [stale-version-after-raise](stale-version-after-raise.md),
[version-2-retry-is-refused](version-2-retry-is-refused.md), [version-2-urls-drop-conditions](version-2-urls-drop-conditions.md),
[encrypting-copy-refused](encrypting-copy-refused.md), [missing-round-trip-sample](missing-round-trip-sample.md)
