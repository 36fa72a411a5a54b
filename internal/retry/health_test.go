package retry

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodeThatAnswersCallsIsResponsiveDespiteALateProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		health := NewHealth(time.Second, func(func(error)) {})
		require.False(t, health.IsUnresponsive())
		time.Sleep(unresponsiveTimeout)
		health.RecordReply()
		require.False(t, health.IsUnresponsive())
		time.Sleep(unresponsiveTimeout)
		require.True(t, health.IsUnresponsive())
	})
}
