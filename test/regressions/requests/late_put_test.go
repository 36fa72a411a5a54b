package requests

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// The put's Prepare is logged, and its Commit arrives after the leader has stopped proposing. The next leader resumes
// at the Prepare's log time and commits the put by its votes, so no read after the deadline may find the key absent.
func TestPreparedPutIsNotContradictedAfterItsDeadline(t *testing.T) {
	harness.RunWithCluster(t, harness.NewWitnessedRackConfig(), func(t *testing.T, f *harness.Fixture) {
		time.Sleep(10 * time.Second)
		keys := f.PutKeys("photo/", 2, 1000)
		leader, followers := f.SplitCoordinators()
		stopped := append(f.ListWitnessMajority(), followers[0])
		for _, node := range stopped {
			node.Kill()
		}
		for _, node := range f.Cluster.Volumes {
			f.Cluster.Fabric.SetDelay("client", node.Name, 300*time.Millisecond)
		}
		var deletion sync.WaitGroup
		defer deletion.Wait()
		deletion.Go(func() { assert.Error(t, f.Store.Delete(t.Context(), harness.Bucket, keys[0], nil)) })
		time.Sleep(protocol.OverdueEntryTimeout - 200*time.Millisecond)
		_, err := f.Store.Put(t.Context(), harness.Bucket, "late", bytes.NewReader(harness.GenerateContent(0, 1000)), nil)
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)

		time.Sleep(10 * time.Second)
		_, lateErr := f.Store.Head(t.Context(), harness.Bucket, "late")
		require.Zero(t, f.CountUnreadableKeys(keys[1:]))
		leader.Kill()
		for _, node := range append(stopped, leader) {
			node.Start()
		}
		time.Sleep(10 * time.Second)
		_, err = f.Store.Head(t.Context(), harness.Bucket, "late")
		require.NoError(t, err)
		require.ErrorIs(t, lateErr, client.ErrUnavailable, "lookup after the deadline")
	})
}
