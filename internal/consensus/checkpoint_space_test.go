package consensus

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSpaceShortageExpiresBecauseTheCheckpointMayHaveShrunk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := &joiner{
			Node:     &Node{storage: &storage{config: Config{GetAvailableBytes: func() int64 { return 10 << 20 }}}},
			shortage: &spaceShortage{checkpointBytes: 20 << 20, startTime: time.Now(), cause: errTooFewFreeBytes},
		}
		time.Sleep(maxShortageAge - time.Second)
		require.True(t, isRetryable(j.checkSpaceShortage()))
		time.Sleep(time.Second)
		require.NoError(t, j.checkSpaceShortage())
	})
}
