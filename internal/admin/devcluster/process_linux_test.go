package devcluster

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessHasTheTimerSlackOfTheSystemdUnits(t *testing.T) {
	logFile := filepath.Join(t.TempDir(), "log")
	process, err := StartProcess([]string{"cat", "/proc/self/timerslack_ns"}, logFile)
	require.NoError(t, err)
	require.True(t, process.Wait().Success())
	output, err := os.ReadFile(logFile)
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintln(timerSlack.Nanoseconds()), string(output))

	for _, role := range []string{"coordinator@", "volume@", "gateway"} {
		unit, err := os.ReadFile("../../../deploy/systemd/zalstore-" + role + ".service")
		require.NoError(t, err)
		require.Contains(t, string(unit), fmt.Sprintf("\nTimerSlackNSec=%dus\n", timerSlack.Microseconds()))
	}
}
