package benchmarks_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/test/testcluster"
)

const minWitnessCount = 5

func BenchmarkTwoVolumesDestroyed(b *testing.B) {
	b.Run("empty-disks", func(b *testing.B) {
		measureRepair(b, func(destroyed []*node, _ time.Time) {
			for _, volume := range destroyed {
				volume.Start()
			}
		})
	})
	b.Run("never-return", func(b *testing.B) {
		measureRepair(b, func(_ []*node, faultTime time.Time) {
			time.Sleep(time.Until(faultTime.Add(protocol.DefaultVolumeLostTimeout)))
		})
	})
}

// measureRepair destroys two volumes of one key. triggerRepair returns when the cluster has a reason to repair them.
func measureRepair(b *testing.B, triggerRepair func(destroyed []*node, faultTime time.Time)) {
	s := startScenario(b, scenarioOptions{disablesCache: true})
	destroyed := s.findTwoWitnessesOfOneKey()
	load := s.startLoad()
	faultTime := time.Now()
	destroyNodes(destroyed)
	s.verifyKeys()
	triggerRepair(destroyed, faultTime)
	report := s.waitForReport("every chunk has 3 replicas", func(report *health.Report) bool {
		return report.Repair.CopiedCount > 0 && report.Repair.UnderReplicatedCount == 0
	})
	b.ReportMetric(time.Since(faultTime).Seconds(), "repaired-s")
	b.ReportMetric(float64(report.Repair.CopiedCount), "copies")
	s.reportLatencies(load.finish())

	result, err := fsck.CheckCluster(b.Context(), s.admin, fsck.Options{IsDeep: true, OnProgress: func(string) {}})
	require.NoError(b, err)
	for _, problem := range result.Problems {
		require.Equal(b, fsck.ProblemUncheckedVolume, problem.Kind, "%+v", problem)
	}
}

func BenchmarkCoordinatorsAndWitnessesDestroyed(b *testing.B) {
	s := startScenario(b, scenarioOptions{coordinatorCount: 5, disablesCache: true})
	witnesses := s.findTwoWitnessesOfOneKey()
	load := s.startLoad()
	leader, followers := s.findLeader()
	faultTime := time.Now()
	destroyNodes(append(witnesses, leader, followers[0]))
	s.waitForService()
	s.reportMillis(time.Since(faultTime), "served")
	time.Sleep(observationDuration)
	s.reportLatencies(load.finish())
}

func destroyNodes(nodes []*node) {
	testcluster.KillNodes(nodes...)
	for _, target := range nodes {
		target.WipeData()
	}
}

// findTwoWitnessesOfOneKey relies on the default cluster, in which at most one volume is not a witness.
func (s *scenario) findTwoWitnessesOfOneKey() (volumes []*node) {
	s.b.Helper()
	report := s.waitForReport("all witnesses are selected", func(report *health.Report) bool {
		return len(listWitnessAddresses(report)) >= minWitnessCount
	})
	s.waitForService()
	object, err := fsck.InspectObject(s.b.Context(), s.admin, bucket, probeKey)
	require.NoError(s.b, err)
	for _, replica := range object.Chunks[0].Replicas {
		if slices.Contains(listWitnessAddresses(report), replica.Address) {
			volumes = append(volumes, s.FindNode(replica.Address))
		}
	}
	return volumes[:2]
}

func listWitnessAddresses(report *health.Report) (addresses []string) {
	for _, volume := range report.Volumes {
		if volume.IsWitness {
			addresses = append(addresses, volume.Address)
		}
	}
	return addresses
}

func (s *scenario) waitForReport(description string, isExpected func(*health.Report) bool) (report *health.Report) {
	s.b.Helper()
	s.waitUntil(description, func() bool {
		var err error
		report, err = s.admin.GetReport(s.b.Context())
		return err == nil && isExpected(report)
	})
	return report
}
