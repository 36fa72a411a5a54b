package health

import "slices"

// Severity is the effect of a failed check.
type Severity int

const (
	// SeverityProblem makes the cluster unhealthy, so 'zalstore status --wait' waits for it to end.
	SeverityProblem Severity = iota
	// SeverityWarning names a risk that breaks no promise now and that stopping one node does not increase.
	SeverityWarning
)

// Check is one condition that 'zalstore status' reports.
type Check struct {
	Severity Severity
	// Describe returns one line for the operator, or "" if the condition is absent.
	Describe func(*Report) string
	// Alert names the rule in deploy/prometheus that fires for the same condition, and Procedure the heading in
	// docs/operations.md, docs/troubleshooting.md or docs/disaster-recovery.md that says what to do.
	Alert, Procedure string
}

// Checks lists every check in the order of the output.
var Checks = slices.Concat(clusterChecks, cellChecks, gatewayChecks)

// clusterChecks concern several cells together.
var clusterChecks = []Check{
	{SeverityProblem, describeDownCells, "ZalstoreNoLeader", "A cell is down"},
	{SeverityProblem, describeUnreconciledCells, "ZalstoreCellNotReconciled", "A cell is suspended or fenced"},
	{SeverityProblem, describeUnconfirmedCells, "ZalstoreCellUnconfirmed", "A restarted cell is unconfirmed"},
	{SeverityProblem, describeMisownedSlots, "ZalstoreSlotsWithoutOneOwner", "Slots lack exactly one owner"},
	{SeverityWarning, describeAbandonedMoves, "ZalstoreMoveAbandoned", "A move is abandoned"},
	{SeverityWarning, describeOldCopies, "ZalstoreSlotCopiesKept", "A copy of slots remains"},
}

// gatewayChecks concern the gateways, which every cell lists.
var gatewayChecks = []Check{
	{SeverityWarning, describeFailedGateways, "ZalstoreNodeDown", "A gateway fails"},
	{SeverityWarning, describeExpiringCertificates, "ZalstoreCertificateExpiring", "A gateway fails"},
}

// cellChecks concern one cell.
var cellChecks = []Check{
	{SeverityProblem, describeAheadVolumes, "ZalstoreVolumesAhead", "The coordinators were rolled back"},
	{SeverityProblem, describeMissingRootKey, "ZalstoreRootKeyMissing", "The root key is missing"},
	{SeverityProblem, describeFailedLookup, "ZalstoreNoLeader", "Requests fail"},
	{SeverityProblem, describeRefusedPuts, "ZalstoreTooFewWritableVolumes", "Requests fail"},

	{SeverityProblem, describeCoordinatorsIn(StateDown), "ZalstoreNodeDown", "A coordinator fails"},
	{SeverityProblem, describeCoordinatorsIn(StateLagging), "ZalstoreCoordinatorLagging", "A coordinator fails"},
	{SeverityProblem, describeVoterCount(2), "ZalstoreTooFewCoordinators", "Change coordinators"},
	{SeverityProblem, describeBrokenLinks, "ZalstoreNodesSlow", "A node is slow or not ready"},
	{SeverityProblem, describeDifferentMetadata, "ZalstoreMetadataDiffers", "A coordinator's metadata is damaged"},
	{SeverityProblem, describeRebuildingCoordinators, "ZalstoreMetadataRebuilding", "A coordinator's metadata is damaged"},
	{SeverityProblem, describeUnverifiedCoordinators, "ZalstoreMetadataUnverified", "A coordinator's metadata is damaged"},
	{SeverityWarning, describeRebuildEvidence, "ZalstoreMetadataWasRebuilt", "A coordinator's metadata is damaged"},

	{SeverityProblem, describeLostWitnesses, "ZalstoreWitnessMajorityLost", "Most witnesses are lost"},

	{SeverityProblem, describeUnlinkedFiles, "ZalstoreVolumeFilesUnlinked", "A volume's files were deleted"},
	{SeverityProblem, describeHungDisks, "ZalstoreDiskHung", "A volume fails"},
	{SeverityProblem, describeRefusedRegistrations, "ZalstoreVolumesRefused", "A node does not start"},
	{SeverityProblem, describeOverdueResolutions, "ZalstoreStagedBytesNotReclaimed", "A volume fails"},
	{SeverityProblem, describeUnconfirmedErasures, "ZalstoreErasuresUnconfirmed", "A volume fails"},
	{SeverityProblem, describeOverdueErasures, "ZalstoreErasureOverdue", "A volume fails"},
	{SeverityWarning, describeOverdueScrubs, "ZalstoreScrubOverdue", "A volume fails"},

	{SeverityProblem, describeVolumesIn(StateLost), "ZalstoreNodeDown", "A volume fails"},
	{SeverityProblem, describeVolumesIn(StateDown), "ZalstoreNodeDown", "A volume fails"},
	{SeverityProblem, describeFlappingVolumes, "ZalstoreNodeDown", "A volume fails"},
	{SeverityProblem, describeVolumesIn(StateAuditing), "ZalstoreNodeDown", "A volume fails"},
	{SeverityProblem, describeReadOnlyVolumes, "ZalstoreDiskHung", "A volume fails"},
	{SeverityProblem, describeUnreachableVolumes, "ZalstoreVolumesUnreachable", "A volume fails"},

	{SeverityWarning, describeUnreadyNodes, "ZalstoreNodeDown", "A node is slow or not ready"},
	{SeverityWarning, describeSlowNodes, "ZalstoreNodesSlow", "A node is slow or not ready"},
	{SeverityWarning, describeRestartLoops, "ZalstoreNodeDown", "A volume fails"},
	{SeverityWarning, describeDowntime, "ZalstoreNodeDown", "A volume fails"},

	{SeverityProblem, describeStoppedMaintenance, "ZalstoreNodeDown", "Maintenance"},
	{SeverityProblem, describeMaintenanceOnlyChunks, "ZalstoreVolumesInMaintenance", "Maintenance"},
	{SeverityProblem, describeMassOutage, "ZalstoreMassOutage", "Many volumes are down"},
	{SeverityWarning, describeMaintenance, "ZalstoreVolumesInMaintenance", "Maintenance"},

	{SeverityProblem, describeUnreadableChunks, "ZalstoreChunksUnreadable", "Many volumes are down"},
	{SeverityProblem, describeSingleReplicas, "ZalstoreChunksWithOneReplica", "Many volumes are down"},
	{SeverityProblem, describeSharedDomains, "ZalstoreChunksShareDomain", "Failure domains"},
	{SeverityProblem, describeUnseparableStripes, "ZalstoreStripesUnseparable", "Failure domains"},
	{SeverityWarning, describeDomainRecount, "ZalstoreChunksShareDomain", "Failure domains"},
	{SeverityProblem, describeUnderReplication, "ZalstoreChunksUnderReplicated", "A volume fails"},
	{SeverityProblem, describeDamagedReplicas, "ZalstoreReplicasDamaged", "A volume fails"},
	{SeverityWarning, describeRepairBacklog, "ZalstoreRepairStalled", "A volume fails"},

	{SeverityProblem, describeFullCoordinators, "ZalstoreCoordinatorFull", "Disks fill up"},
	{SeverityWarning, describeCopiesWithoutDestination, "ZalstoreCopiesWithoutDestination", "Disks fill up"},
	{SeverityWarning, describeFullVolumes, "ZalstoreVolumeAlmostFull", "Disks fill up"},
	{SeverityWarning, describeLowUsableSpace, "ZalstoreClusterAlmostFull", "Disks fill up"},
	{SeverityWarning, describeNegativeHeadroom, "ZalstoreNoHeadroom", "Disks fill up"},
	{SeverityWarning, describeLowCoordinatorSpace, "ZalstoreCoordinatorAlmostFull", "Disks fill up"},
	{SeverityWarning, describeLowInodes, "ZalstoreInodesAlmostUsedUp", "Disks fill up"},

	{SeverityWarning, describeTooFewDomains, "ZalstoreTooFewFailureDomains", "Failure domains"},
	{SeverityWarning, describeVoterDomains, "ZalstoreCoordinatorsShareDomain", "Failure domains"},
	{SeverityWarning, describeWitnessDomains, "ZalstoreTooFewFailureDomains", "Failure domains"},
	{SeverityWarning, describeGatewaysOutsideDomains, "ZalstoreTooFewFailureDomains", "Failure domains"},
	{SeverityWarning, describeVoterCount(1), "ZalstoreTooFewCoordinators", "Change coordinators"},
	{SeverityWarning, describeRestoredFiles, "ZalstoreCoordinatorFilesDeleted", "A coordinator fails"},
	{SeverityWarning, describeSmallCaches, "ZalstoreMetadataCacheTooSmall", "Restart or upgrade"},
	{SeverityWarning, describePendingRaise, "ZalstoreClusterVersionNotRaised", "Restart or upgrade"},
	{SeverityWarning, describeUnsavedRootKey, "ZalstoreRootKeyNotBackedUp", "Back up the metadata"},
	{SeverityWarning, describeOverdueBackup, "ZalstoreBackupOverdue", "Back up the metadata"},
	{SeverityWarning, describeRetention, "ZalstoreReplicasRetained", "Recover writes after a restore"},
	{SeverityWarning, describePausedConversion, "ZalstoreConversionStalled", "Objects are not converted"},
	{SeverityWarning, describeFailedConversion, "ZalstoreConversionStalled", "Objects are not converted"},
	{SeverityWarning, describeLaggingNotifications, "ZalstoreNotificationsLagging", "Notifications lag"},
	{SeverityWarning, describeNotificationBacklogs, "ZalstoreNotificationBacklogHigh", "Notifications lag"},
	{SeverityWarning, describeSuspendedLifecycles, "ZalstoreLifecyclesSuspended", "Lifecycle rules are suspended"},
	{SeverityWarning, describeSuspendedRemovals, "ZalstoreRemovalsSuspended", "Removals are suspended"},
	{SeverityWarning, describeWaitingLifecycles, "ZalstoreNodeDown", "Cold start"},
}

// AssessHealth sets Problems, Warnings and IsHealthy. Whoever changes another field calls it again.
func (r *Report) AssessHealth() {
	r.Problems, r.Warnings = []string{}, []string{}
	checks := Checks
	if r.isMerged {
		checks = slices.Concat(clusterChecks, gatewayChecks)
	}
	for _, check := range checks {
		switch line := check.Describe(r); {
		case line == "":
		case check.Severity == SeverityProblem:
			r.Problems = append(r.Problems, line)
		default:
			r.Warnings = append(r.Warnings, line)
		}
	}
	r.Problems, r.Warnings = append(r.Problems, r.cellProblems...), append(r.Warnings, r.cellWarnings...)
	r.IsHealthy = len(r.Problems) == 0
}
