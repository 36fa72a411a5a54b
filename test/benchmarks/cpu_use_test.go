package benchmarks_test

import (
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"
)

// sleepAndReportCPU sleeps for duration, and reports the percentage of a core that the generator and the busiest node
// of each role have used meanwhile.
func (s *scenario) sleepAndReportCPU(duration time.Duration, phase string) {
	roles := map[int]string{os.Getpid(): "generator"}
	for _, server := range s.GetNodes() {
		roles[server.PID] = string(server.Role)
	}
	initialSeconds := map[int]float64{}
	for pid := range roles {
		initialSeconds[pid] = readCPUSeconds(pid)
	}
	time.Sleep(duration)
	maxSeconds := map[string]float64{}
	for pid, role := range roles {
		maxSeconds[role] = max(maxSeconds[role], readCPUSeconds(pid)-initialSeconds[pid])
	}
	for role, seconds := range maxSeconds {
		s.b.ReportMetric(100*seconds/duration.Seconds(), fmt.Sprint(role, "-cpu-", phase, "-%"))
	}
}

// readCPUSeconds returns 0 for a process that has exited.
func readCPUSeconds(pid int) float64 {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	status, _ := process.Stat() // The zero value has no CPU time.
	return status.CPUTime()
}
