package clocks

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// No entry carries the log time, so each election restarts the put's deadline.
func TestPutThatCannotBeDatedNeverTakesEffect(t *testing.T) {
	runWithClockSteps(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture, errors *clockErrors) {
		time.Sleep(90 * time.Second) // The leader logs its log time until all stored outcomes have expired.
		for _, node := range f.Cluster.Volumes {
			f.Cluster.Fabric.SetDelay("client", node.Name, 150*time.Millisecond)
		}
		putContext, cancelPut := context.WithCancel(t.Context())
		var goroutines sync.WaitGroup
		goroutines.Go(func() {
			_, err := f.Store.Put(putContext, harness.Bucket, "late", bytes.NewReader(make([]byte, 1000)), nil)
			assert.Error(t, err)
		})
		time.Sleep(140 * time.Millisecond)
		require.EqualValues(t, 1, f.GetReport().InDoubtCount)
		nodes := f.Cluster.Coordinators
		for _, node := range nodes {
			goroutines.Go(node.Kill)
		}
		time.Sleep(time.Second)
		cancelPut()
		goroutines.Wait()
		time.Sleep(20 * time.Second)

		errors.stepWallClock(nodes[1], 5*time.Second)
		nodes[0].Start()
		nodes[1].Start()
		for range 5 {
			time.Sleep(7 * time.Second)
			_, err := f.Store.Head(t.Context(), harness.Bucket, "late")
			require.ErrorIs(t, err, client.ErrNotFound)
			for _, node := range nodes[:2] {
				node.Kill()
				node.Start()
			}
		}
		nodes[2].Start()
		time.Sleep(10 * time.Second)
		_, err := f.Store.Head(t.Context(), harness.Bucket, "late")
		require.ErrorIs(t, err, client.ErrNotFound)
	})
}
