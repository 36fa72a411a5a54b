package benchmarks_test

import (
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/test/testcluster"
)

// coreChangeDelay is the time in which a Go program adapts GOMAXPROCS to its cores.
const coreChangeDelay = 1500 * time.Millisecond

func readProcessStatus(b *testing.B, pid int) procfs.ProcStatus {
	b.Helper()
	process, err := procfs.NewProc(pid)
	require.NoError(b, err)
	status, err := process.NewStatus()
	require.NoError(b, err)
	return status
}

// getOwnCores returns the cores of this process, and restores them when the benchmark ends.
func getOwnCores(b *testing.B, minCount int) []uint64 {
	b.Helper()
	cores := readProcessStatus(b, os.Getpid()).CpusAllowedList
	require.GreaterOrEqual(b, len(cores), minCount, "the number of cores")
	b.Cleanup(func() { setProcessCores(b, os.Getpid(), cores) })
	return cores
}

func startPinnedScenario(b *testing.B, options scenarioOptions, serverCores, generatorCores []uint64) *scenario {
	b.Helper()
	if *executable == "" {
		testcluster.GetExecutable(b) // The build uses all cores.
	}
	setProcessCores(b, os.Getpid(), serverCores) // The nodes inherit them.
	s := startScenario(b, options)
	setProcessCores(b, os.Getpid(), generatorCores)
	return s
}

func setProcessCores(b *testing.B, pid int, cores []uint64) {
	b.Helper()
	output, err := exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", formatCores(cores),
		strconv.Itoa(pid)).CombinedOutput()
	require.NoError(b, err, "%s", output)
	runtime.SetDefaultGOMAXPROCS()
}

// startBusyProcess competes for cores until the benchmark or this process ends.
func startBusyProcess(b *testing.B, cores []uint64) {
	b.Helper()
	command := exec.CommandContext(b.Context(), "taskset", "--cpu-list", formatCores(cores), "sh", "-c",
		"while kill -0 $PPID; do :; done")
	require.NoError(b, command.Start())
	b.Cleanup(func() { _ = command.Wait() }) // It is killed.
}

func formatCores(cores []uint64) string {
	names := make([]string, len(cores))
	for index, core := range cores {
		names[index] = strconv.FormatUint(core, 10)
	}
	return strings.Join(names, ",")
}
