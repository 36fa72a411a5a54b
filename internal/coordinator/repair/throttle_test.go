package repair

import (
	"testing"
	"testing/synctest"
	"time"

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
	}{
		"one source":      {1, 10, 1 << 20, 320 * time.Second},
		"one destination": {10, 1, 1 << 20, 320 * time.Second},
		"ten of each":     {10, 10, 1 << 20, 32 * time.Second},
		"small chunks":    {1, 1, 1, 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				limits, startTime := newThrottle(bytesPerSecond, func() float64 { return 0 }), time.Now()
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
