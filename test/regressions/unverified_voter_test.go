package regressions

import (
	"bytes"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

// requireRefusedPutIsFreed refuses a put while the third voter is down. The second becomes an unverified copy, before
// the put unless isRebuiltAfterPut is set.
func requireRefusedPutIsFreed(t *testing.T, isRebuiltAfterPut bool, afterPut func(*fixture)) {
	var secondStore atomic.Pointer[metadata.Store]
	config := clustertest.Config{ConfigureCoordinator: func(config *coordinator.Config) {
		if config.DataDirectory == "/coordinator-2" {
			config.InspectStore = secondStore.Store
		}
	}}
	runWithCluster(t, config, func(t *testing.T, f *fixture) {
		time.Sleep(5 * time.Second)
		keys := f.putKeys("photo/", 1, 1000)
		require.NoError(t, f.admin.TransferLeadership(t.Context(), f.cluster.CoordinatorAddresses[0]))
		f.cluster.Coordinators[2].Kill()
		if !isRebuiltAfterPut {
			require.NoError(t, secondStore.Load().Invalidate(errors.New("injected damage")))
			time.Sleep(30 * time.Second)
			require.False(t, secondStore.Load().IsVerified())
		}

		_, err := f.store.Put(t.Context(), bucket, keys[0], bytes.NewReader(make([]byte, 1000)),
			&client.PutOptions{Condition: client.Condition{IfAbsent: true}})
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		if isRebuiltAfterPut {
			require.NoError(t, secondStore.Load().Invalidate(errors.New("injected damage")))
		}
		afterPut(f)
		time.Sleep(time.Minute)
		require.Zero(t, f.getReport().Usage.StagedBytes, "bytes of the refused put")
		require.Zero(t, f.countUnreadableKeys(keys))
	})
}

func (f *fixture) requireStagedBytes() {
	time.Sleep(time.Second)
	require.NotZero(f.t, f.getReport().Usage.StagedBytes)
}

func TestUnverifiedVoterConfirmsErasureOfRefusedPut(t *testing.T) {
	requireRefusedPutIsFreed(t, false, (*fixture).requireStagedBytes)
}

func TestUnverifiedVoterConfirmsErasureOfPutThatAnEarlierLeaderRefused(t *testing.T) {
	requireRefusedPutIsFreed(t, false, func(f *fixture) {
		require.NoError(f.t, f.admin.TransferLeadership(f.t.Context(), ""))
		f.requireStagedBytes()
	})
}

func TestUnverifiedVoterConfirmsErasureOfPutFromBeforeElectionAndRestart(t *testing.T) {
	requireRefusedPutIsFreed(t, false, func(f *fixture) {
		f.requireStagedBytes()
		killNodes(f.cluster.Coordinators[:2])
		startNodes(f.cluster.Coordinators[:2])
		time.Sleep(5 * time.Second)
	})
}

func TestUnverifiedVoterConfirmsErasureOfPutFromBeforeItsRebuild(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title:   "Some failed puts stay staged while one coordinator is down and another is unverified",
		Failure: "bytes of the refused put",
	})
	requireRefusedPutIsFreed(t, true, func(*fixture) {})
}
