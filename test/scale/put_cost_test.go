//go:build scale

package scale

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/test/testcluster"
)

var (
	putRate     = flag.Int("put-rate", peakCommitRate, "puts per second of TestPutCost; 0 selects a closed loop")
	clientCount = flag.Int("clients", 30, "number of clients of TestPutCost, each with its own connections")
)

// putCounters maps the name of a result column to a counter that is reported per put.
type putCounters map[string]float64

// TestPutCost measures what a put costs the coordinators when it comes from one of many clients.
func TestPutCost(t *testing.T) {
	g := startGroup(t, *coordinatorCount)
	if *repeatedMillions > 0 {
		g.fillWithRepeatedTables(*repeatedMillions * 1_000_000)
	}
	for len(g.putRouters) < *clientCount {
		client := operator.NewClient(g.network, g.addresses)
		t.Cleanup(client.Close)
		g.putRouters = append(g.putRouters, client.Router)
	}
	rate := *putRate
	if rate == 0 {
		rate = unlimitedRate
	}
	load := g.startLoad(rate, 0)
	defer load.stop()
	load.takeInterval(*phaseDuration / 2)
	leader := g.coordinators[g.findLeaderIndex()]
	if *profileDirectory != "" {
		var profiles errgroup.Group
		defer func() { require.NoError(t, profiles.Wait()) }()
		profiles.Go(func() error { return g.saveProfile(leader, "leader-puts.pprof") })
	}
	before := g.readPutCounters(leader)
	load.takeInterval(0)
	result := load.takeInterval(*phaseDuration)
	after := g.readPutCounters(leader)

	columns := []column{
		{"puts_per_s", result.getCommitRate()},
		{"p50_ms", result.commits.getPercentileMillis(50)},
		{"p99_ms", result.commits.getPercentileMillis(99)},
	}
	for _, name := range []string{"leader_us", "follower_us", "apply_us", "allocations", "mark_calls"} {
		columns = append(columns, column{name, (after[name] - before[name]) / float64(result.commits.TotalCount())})
	}
	results := resultTable{t: t, fileName: "put-cost.csv"}
	results.addRow(columns)
}

func (g *group) readPutCounters(leader *testcluster.Node) putCounters {
	leaderUsage := readUsage(g.t, []*testcluster.Node{leader})
	followerSeconds := readUsage(g.t, g.coordinators).cpuSeconds - leaderUsage.cpuSeconds
	counters := putCounters{
		"leader_us":   leaderUsage.cpuSeconds * 1e6,
		"follower_us": followerSeconds * 1e6 / float64(max(len(g.coordinators)-1, 1)),
		"apply_us":    readMetric(g.t, leader, "zalstore_metadata_apply_seconds_total") * 1e6,
		"allocations": readMetric(g.t, leader, "go_memstats_mallocs_total"),
	}
	for _, volume := range g.volumes {
		counters["mark_calls"] += float64(volume.markCallCount.Load())
	}
	return counters
}
