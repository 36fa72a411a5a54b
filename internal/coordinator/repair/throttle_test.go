package repair

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/coordinator/txn"
	"github.com/zalvora/zalstore/internal/protocol"
)

func TestThrottleLimitsEachVolume(t *testing.T) {
	const copyCount, bytesPerSecond = 320, 1 << 20
	for name, test := range map[string]struct {
		sourceCount, destinationCount protocol.VolumeID
		sizeBytes                     uint32
		expected                      time.Duration
		slowdown                      float64
	}{
		"one source":      {1, 10, 1 << 20, 320 * time.Second, 1},
		"one destination": {10, 1, 1 << 20, 320 * time.Second, 1},
		"ten of each":     {10, 10, 1 << 20, 32 * time.Second, 1},
		"late requests":   {10, 10, 1 << 20, 128 * time.Second, 4},
		"small chunks":    {1, 1, 1, 10 * time.Second, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				getSlowdown := func() float64 { return test.slowdown }
				limits, startTime := newThrottle(bytesPerSecond, getSlowdown, getSlowdown), time.Now()
				var copies errgroup.Group
				for index := range protocol.VolumeID(copyCount) {
					copies.Go(func() error {
						source := &protocol.CopySource{Replica: &protocol.Replica{VolumeId: index % test.sourceCount}}
						job := txn.Copy{
							Chunk:   &protocol.Chunk{Size: test.sizeBytes},
							Sources: []*protocol.CopySource{source},
						}
						return limits.runCopies(
							t.Context(),
							index%test.destinationCount,
							[]txn.Copy{job},
							false,
							func() error { return nil },
						)
					})
				}
				require.NoError(t, copies.Wait())
				require.InEpsilon(t, test.expected, time.Since(startTime), 0.05)
			})
		})
	}
}

func TestUrgentCopyOvertakesTheQueuedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		getSlowdown := func() float64 { return 1 }
		limits := newThrottle(8<<20, getSlowdown, getSlowdown)
		runCopy := func(isUrgent bool) error {
			source := &protocol.CopySource{Replica: &protocol.Replica{VolumeId: 1}}
			job := txn.Copy{Chunk: &protocol.Chunk{Size: protocol.MaxChunkBytes}, Sources: []*protocol.CopySource{source}}
			return limits.runCopies(t.Context(), 2, []txn.Copy{job}, isUrgent, func() error { return nil })
		}
		var copies errgroup.Group
		for range 200 {
			copies.Go(func() error { return runCopy(false) })
		}
		synctest.Wait()
		startTime := time.Now()
		require.NoError(t, runCopy(true))
		assert.Less(t, time.Since(startTime), 20*time.Second, "the queued copies take 200 s")
		require.NoError(t, copies.Wait())
	})
}
