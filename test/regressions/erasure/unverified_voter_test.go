package erasure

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
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// requireRefusedPutIsFreed refuses a put while the third voter is down. The second becomes an unverified copy, before
// the put unless isRebuiltAfterPut is set.
func requireRefusedPutIsFreed(t *testing.T, isRebuiltAfterPut bool, afterPut func(*harness.Fixture)) {
	var secondStore atomic.Pointer[metadata.Store]
	config := clustertest.Config{ConfigureCoordinator: func(config *coordinator.Config) {
		if config.DataDirectory == "/coordinator-2" {
			config.InspectStore = secondStore.Store
		}
	}}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		time.Sleep(5 * time.Second)
		keys := f.PutKeys("photo/", 1, 1000)
		require.NoError(t, f.Admin.TransferLeadership(t.Context(), f.Cluster.CoordinatorAddresses[0]))
		f.Cluster.Coordinators[2].Kill()
		if !isRebuiltAfterPut {
			require.NoError(t, secondStore.Load().Invalidate(errors.New("injected damage")))
			time.Sleep(30 * time.Second)
			require.False(t, secondStore.Load().IsVerified())
		}

		_, err := f.Store.Put(t.Context(), harness.Bucket, keys[0], bytes.NewReader(make([]byte, 1000)),
			&client.PutOptions{Condition: client.Condition{IfAbsent: true}})
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		if isRebuiltAfterPut {
			require.NoError(t, secondStore.Load().Invalidate(errors.New("injected damage")))
		}
		afterPut(f)
		time.Sleep(time.Minute)
		require.Zero(t, f.GetReport().Usage.StagedBytes, "bytes of the refused put")
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}

func TestUnverifiedVoterConfirmsErasureOfRefusedPut(t *testing.T) {
	requireRefusedPutIsFreed(t, false, (*harness.Fixture).RequireStagedBytes)
}

func TestUnverifiedVoterConfirmsErasureOfPutThatAnEarlierLeaderRefused(t *testing.T) {
	requireRefusedPutIsFreed(t, false, func(f *harness.Fixture) {
		require.NoError(f.T, f.Admin.TransferLeadership(f.T.Context(), ""))
		f.RequireStagedBytes()
	})
}

func TestUnverifiedVoterConfirmsErasureOfPutFromBeforeElectionAndRestart(t *testing.T) {
	requireRefusedPutIsFreed(t, false, func(f *harness.Fixture) {
		f.RequireStagedBytes()
		harness.KillNodes(f.Cluster.Coordinators[:2])
		harness.StartNodes(f.Cluster.Coordinators[:2])
		time.Sleep(5 * time.Second)
	})
}

func TestUnverifiedVoterConfirmsErasureOfPutFromBeforeItsRebuild(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title:   "Some failed puts stay staged while one coordinator is down and another is unverified",
		Failure: "bytes of the refused put",
	})
	requireRefusedPutIsFreed(t, true, func(*harness.Fixture) {})
}
