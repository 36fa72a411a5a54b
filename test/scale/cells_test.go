//go:build scale

package scale

import (
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/bench"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/test/testcluster"
)

// readKeyCount gives each of 3,000 volumes about 6 replicas.
const readKeyCount = 6000

var (
	connectDuration = flag.Duration("connect", 2*time.Second, "duration of the unmeasured first gets of TestCells")
	cellCounts      = flag.String("cells", "1,2,4,16", "numbers of cells that TestCells measures")
	gatewayGetRate  = flag.Int("gateway-get-rate", 1800, "gets per second of each gateway in the open loop of TestCells")
	gatewayPutRate  = flag.Int("gateway-put-rate", 250, "puts per second of each gateway in the open loop of TestCells")
)

// TestCells measures namespaces of several sizes. Each cell has coordinators, stub volumes, one gateway and one
// `zalstore bench`, which verifies every answer.
func TestCells(t *testing.T) {
	loads, idle := resultTable{t: t, fileName: "cell-loads.csv"}, resultTable{t: t, fileName: "idle-cells.csv"}
	commands := resultTable{t: t, fileName: "cell-commands.csv"}
	for field := range strings.SplitSeq(*cellCounts, ",") {
		cellCount, err := strconv.Atoi(field)
		require.NoError(t, err, "-cells")
		t.Run(field, func(t *testing.T) {
			n := startNamespace(t, cellCount)
			getFlags := []string{fmt.Sprint("--keys=", readKeyCount), "--key-set=scale", "--put-percent=0"}
			putFlags := []string{"--keys=1", "--put-percent=100"}
			// This run writes the keys, and opens the connections.
			n.runGenerators(append(getFlags, "--warmup=0s", fmt.Sprint("--duration=", *connectDuration))...)
			loads.addNamedRow(field+"/get_peak", n.measureLoad(getFlags, "--concurrency=256"))
			loads.addNamedRow(field+"/put_peak", n.measureLoad(putFlags, "--concurrency=256"))
			loads.addNamedRow(field+"/get", n.measureLoad(getFlags, fmt.Sprint("--rate=", *gatewayGetRate)))
			loads.addNamedRow(field+"/put", n.measureLoad(putFlags, fmt.Sprint("--rate=", *gatewayPutRate)))
			idle.addNamedRow(field+"/idle", n.measureIdle())
			commands.addNamedRow(field+"/commands", n.measureCommands())
		})
	}
}

// measureLoad returns the rate, the p99 and each role's CPU time per operation.
func (n *namespace) measureLoad(workloadFlags []string, loopFlag string) []column {
	reports := n.runGenerators(append(slices.Clip(workloadFlags), loopFlag, fmt.Sprint("--duration=", *phaseDuration),
		"--start-at="+time.Now().Add(2*time.Second).Format(time.RFC3339Nano))...)
	report, err := bench.MergeReports(reports)
	require.NoError(n.t, err)
	columns := []column{{"operations_per_s", report.Rate}, {"errors", float64(report.ErrorCount + report.WrongCount)}}
	for _, statistics := range report.Total {
		columns = append(columns, column{"p99_ms", statistics.P99Millis})
	}
	for _, role := range []manifest.Role{manifest.RoleGateway, roleLeader, manifest.RoleCoordinator, manifest.RoleVolume} {
		micros := 1e6 * reports[0].Usage[string(role)].CPUSeconds / (report.Rate * report.Seconds)
		columns = append(columns, column{string(role) + "_us", micros})
	}
	return columns
}

// measureIdle returns means over the nodes of each role.
func (n *namespace) measureIdle() (columns []column) {
	time.Sleep(protocol.RefusalDeadline)
	roles, nodesByRole := []manifest.Role{manifest.RoleGateway, roleLeader, manifest.RoleCoordinator}, n.listNodesByRole()
	before := map[manifest.Role]usage{}
	for _, role := range roles {
		before[role] = readUsage(n.t, nodesByRole[role])
	}
	time.Sleep(*phaseDuration)
	for _, role := range roles {
		after, nodeCount := readUsage(n.t, nodesByRole[role]), float64(len(nodesByRole[role]))
		cores := (after.cpuSeconds - before[role].cpuSeconds) / phaseDuration.Seconds()
		columns = append(columns,
			column{string(role) + "_percent", 100 * cores / nodeCount},
			column{string(role) + "_rss_mib", after.residentBytes / mebibyte / nodeCount},
			column{string(role) + "_descriptors", after.descriptorCount / nodeCount})
	}
	return columns
}

// measureCommands returns the time from the start of a process to its exit.
func (n *namespace) measureCommands() (columns []column) {
	command := testcluster.Command{
		Executable: n.config.Executable, Environment: []string{"ZALSTORE_CLUSTER=" + n.writeManifest(0, nil)},
	}
	for _, arguments := range [][]string{
		{"status"}, {"put", n.writeManifest(0, nil), bucketName + "/first"}, {"get", bucketName + "/first", "-"},
		{"ls", bucketName + "/first"}, {"bucket", "create", "second"},
	} {
		startTime := time.Now()
		command.MustRun(n.t, arguments...)
		columns = append(columns, column{arguments[0] + "_ms", float64(time.Since(startTime).Milliseconds())})
	}
	return columns
}
