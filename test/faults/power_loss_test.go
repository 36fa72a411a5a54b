package faults_test

import (
	"fmt"
	"testing"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/test/faults/inject"
	"github.com/zalvora/zalstore/test/testcluster"
)

func TestPowerLossOfAllNodes(t *testing.T) {
	s := startScenario(t, scenarioOptions{volumeCount: 3})
	s.cutPowerRepeatedly()
	s.verifyPromises()
}

// cutPowerRepeatedly kills all nodes at once, which drops the unsynced writes to the volumes' segments. Repair could
// hide a replica that only 1 or 2 volumes have lost, so a volume that needs an audit afterwards is a violation too.
func (s *scenario) cutPowerRepeatedly() {
	for range 4 {
		heal := s.startDiskFault(inject.SlowSync, s.Volumes...)
		s.waitForOperations(s.stores, s.recorder.GetTime(), workersPerStore, selectSuccesses(isPayloadPut))
		s.logStep("killing all nodes")
		testcluster.KillNodes(s.GetNodes()...)
		heal()
		startNodes(s.GetNodes()...)
		s.waitForReport("puts are accepted", func(report *operator.Report) bool { return report.AcceptsPuts })
	}
	for _, volume := range s.Volumes {
		if volume.WaitUntilReady(); wasAudited(volume) {
			s.violations = append(s.violations, fmt.Errorf("%w: %s", errNotDurable, volume.Name))
		}
	}
}
