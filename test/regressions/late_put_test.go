package regressions

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
)

// The put's Prepare is logged, and its Commit arrives after the leader has stopped proposing. The next leader resumes
// at the Prepare's log time and commits the put by its votes, so no read after the deadline may find the key absent.
func TestPreparedPutIsNotContradictedAfterItsDeadline(t *testing.T) {
	runWithCluster(t, newWitnessedRackConfig(), func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		keys := f.putKeys("photo/", 2, 1000)
		leader, followers := f.splitCoordinators()
		stopped := append(f.listWitnessMajority(), followers[0])
		for _, node := range stopped {
			node.Kill()
		}
		for _, node := range f.cluster.Volumes {
			f.cluster.Fabric.SetDelay("client", node.Name, 300*time.Millisecond)
		}
		var deletion sync.WaitGroup
		defer deletion.Wait()
		deletion.Go(func() { assert.Error(t, f.store.Delete(t.Context(), bucket, keys[0], nil)) })
		time.Sleep(protocol.OverdueEntryTimeout - 200*time.Millisecond)
		_, err := f.store.Put(t.Context(), bucket, "late", bytes.NewReader(generateContent(0, 1000)), nil)
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)

		time.Sleep(10 * time.Second)
		_, lateErr := f.store.Head(t.Context(), bucket, "late")
		require.Zero(t, f.countUnreadableKeys(keys[1:]))
		leader.Kill()
		for _, node := range append(stopped, leader) {
			node.Start()
		}
		time.Sleep(10 * time.Second)
		_, err = f.store.Head(t.Context(), bucket, "late")
		require.NoError(t, err)
		require.ErrorIs(t, lateErr, client.ErrUnavailable, "lookup after the deadline")
	})
}
