package faults_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/slot"
	"github.com/zalvora/zalstore/test/history"
	"github.com/zalvora/zalstore/test/testcluster"
)

func TestOutagesOfCells(t *testing.T) {
	const cellCount = 3
	s := startScenario(t, scenarioOptions{cellCount: cellCount, volumeCount: 3, usesVersions: true})
	key, err := s.directClient.CreateAccessKey(t.Context(), "leaked", []client.Grant{{Bucket: bucket}})
	require.NoError(t, err)
	access := s.Manifest.S3
	access.AccessKeyID, access.SecretAccessKey = key.ID, key.Secret

	s.logStep("killing the home cell, and restarting the gateway")
	homeNodes := testcluster.SelectCell(s.GetNodes(), 0)
	testcluster.KillNodes(homeNodes...)
	s.Gateways[0].Restart()
	homeSlots := slot.DivideEqually(0, cellCount)
	isInHomeCell := func(operation history.Operation) bool { return homeSlots.ContainsKey(bucket, operation.Key) }
	startTime := s.recorder.GetTime()
	s.waitForOperations(s.stores, startTime, 2, selectSuccesses(func(operation history.Operation) bool {
		return isPayloadPut(operation) && !isInHomeCell(operation)
	}))
	for _, operation := range s.selectOperations(startTime, isGet) {
		require.Equal(t, !isInHomeCell(operation), operation.Outcome.IsAnswer(), "%v", operation)
	}

	report := s.GetReport()
	require.Equal(t, []health.State{health.StateDown, health.StateHealthy, health.StateHealthy},
		[]health.State{report.Cells[0].State, report.Cells[1].State, report.Cells[2].State}, "%q", report.Problems)
	testcluster.WaitUntil(t, func() error {
		if gateways := s.GetReport().Gateways; len(gateways) != len(s.Gateways) {
			return fmt.Errorf("the status has the gateways %v, expected %d", gateways, len(s.Gateways))
		}
		return nil
	})
	require.Contains(t, s.Run("key", "revoke", "--yes", key.ID).Stderr, "revoked in 2 of 3 cells")
	testcluster.WaitUntil(t, func() error {
		_, err := testcluster.NewS3Client(access).GetBytes(t.Context(), bucket, "key")
		if err != nil && strings.Contains(err.Error(), "InvalidAccessKeyId") {
			return nil
		}
		return fmt.Errorf("a get with the revoked key has returned %w", err)
	})
	startNodes(homeNodes...)
	s.waitUntilHealthy()
	s.MustRun("key", "revoke", "--yes", key.ID)

	s.logStep("pausing the leader of cell 1, and cutting the clients off from cell 2")
	leader := s.WaitForCellLeader(1)
	leader.Pause()
	heal := s.partition(s.listClients(), testcluster.SelectCell(slices.Concat(s.Coordinators, s.Volumes), 2))
	s.WaitForCellLeader(1)
	s.waitForOperations(s.stores, s.recorder.GetTime(), 2, selectSuccesses(isPayloadPut))
	heal()
	leader.Resume()
	s.verifyPromises()
}
