package chunkstore

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/disk/disktest"
	"github.com/zalvora/zalstore/internal/protocol"
)

func TestSlowPunchingLeavesTheDiskMostlyIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sliceCount, punchLatency = protocol.MaxChunkBytes / punchSliceBytes, time.Millisecond
		fs := disktest.New()
		store := openStore(t, fs)
		store.mustStage(1, protocol.MaxChunkBytes)
		synctest.Wait() // Sealing the segment also deallocates.
		punchTimes := make(chan time.Time, 2*sliceCount)
		fs.SetInjector(func(operation disktest.Operation) error {
			if operation.Kind == disktest.Deallocate && strings.HasSuffix(operation.Path, segmentSuffix) {
				punchTimes <- time.Now()
				time.Sleep(punchLatency)
			}
			return nil
		})
		store.Remove([]protocol.TransactionID{1})
		time.Sleep(2 * reclaimInterval)
		require.Zero(t, store.space.segmentBytes.Load())
		require.Len(t, punchTimes, sliceCount+1)
		for previousTime := <-punchTimes; len(punchTimes) > 0; {
			punchTime := <-punchTimes
			require.Equal(t, (1+punchPauseFactor)*punchLatency, punchTime.Sub(previousTime))
			previousTime = punchTime
		}
	})
}
