//go:build scale

package scale

import (
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/test/testcluster"
)

// usage is the sum of some processes' resources. maxPeakBytes is the highest RSS that any one of them has had.
type usage struct {
	cpuSeconds, residentBytes, maxPeakBytes, diskReadBytes, diskWrittenBytes, writeCallCount float64
	descriptorCount                                                                          float64
}

func readUsage(t *testing.T, nodes []*testcluster.Node) (total usage) {
	for _, node := range nodes {
		process, err := procfs.NewProc(node.PID)
		require.NoError(t, err, "%s has exited", node.Name)
		stat, err := process.Stat()
		require.NoError(t, err)
		status, err := process.NewStatus()
		require.NoError(t, err)
		io, err := process.IO()
		require.NoError(t, err)
		descriptorCount, err := process.FileDescriptorsLen()
		require.NoError(t, err)
		total.descriptorCount += float64(descriptorCount)
		total.cpuSeconds += stat.CPUTime()
		total.residentBytes += float64(status.VmRSS)
		total.maxPeakBytes = max(total.maxPeakBytes, float64(status.VmHWM))
		total.writeCallCount += float64(io.SyscW)
		total.diskReadBytes += float64(io.ReadBytes)
		total.diskWrittenBytes += float64(io.WriteBytes)
	}
	return total
}

func readMetric(t *testing.T, node *testcluster.Node, name string) float64 {
	t.Helper()
	value, err := node.ReadMetric(name)
	require.NoError(t, err)
	return value
}

func readMaxMetric(t *testing.T, nodes []*testcluster.Node, name string) (highest float64) {
	t.Helper()
	for _, node := range nodes {
		highest = max(highest, readMetric(t, node, name))
	}
	return highest
}
