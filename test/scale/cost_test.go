//go:build scale

package scale

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/base/monitor"
	"github.com/zalvora/zalstore/test/testcluster"
)

var (
	repeatedMillions = flag.Uint64("repeated-million-keys", 60, "size of a store of repeated tables, up to 3300")
	profileDirectory = flag.String("profiles", "",
		"directory that receives the CPU profiles of TestCoordinatorCost and TestPutCost (default none)")
)

// TestCoordinatorCost measures the CPU time of a commit, and what a lookup of a uniformly random key adds to it.
func TestCoordinatorCost(t *testing.T) {
	g := startGroup(t, *coordinatorCount)
	g.fillWithRepeatedTables(*repeatedMillions * 1_000_000)
	g.hasUniformLookups = true
	commits, mixed := g.measureCost(0), g.measureCost(*lookupRate)
	followerCommitMicros := commits.followerMicros / commits.commitCount
	results := resultTable{t: t, fileName: "coordinator-cost.csv"}
	results.addRow([]column{
		{"leader_us_per_put", commits.leaderMicros / commits.commitCount},
		{"follower_us_per_commit", followerCommitMicros},
		{"follower_us_per_lookup", (mixed.followerMicros - followerCommitMicros*mixed.commitCount) / mixed.lookupCount},
		{"commits_per_s", mixed.getCommitRate()},
		{"follower_lookups_per_s", mixed.lookupCount / mixed.duration.Seconds()},
		{"commit_p99_ms", mixed.commits.getPercentileMillis(99)},
		{"lookup_p99_ms", mixed.lookups.getPercentileMillis(99)},
		{"peak_rss_mib", readUsage(t, g.coordinators).maxPeakBytes / mebibyte},
	})
}

// cost is the work of an interval. followerMicros and lookupCount are means over the followers.
type cost struct {
	interval
	leaderMicros, followerMicros, commitCount, lookupCount float64
}

func (g *group) measureCost(lookupRate int) (result cost) {
	load := g.startLoad(peakCommitRate, lookupRate)
	defer load.stop()
	load.takeInterval(*phaseDuration / 2)
	leader, followerCount := g.coordinators[g.findLeaderIndex()], float64(len(g.coordinators)-1)
	addCounters := func(sign float64) {
		for _, node := range g.coordinators {
			micros := sign * readUsage(g.t, []*testcluster.Node{node}).cpuSeconds * 1e6
			if node == leader {
				result.leaderMicros += micros
				continue
			}
			result.followerMicros += micros / followerCount
			result.lookupCount += sign * readMetric(g.t, node, "zalstore_metadata_uncached_lookups_total") / followerCount
		}
	}
	if *profileDirectory != "" {
		follower := g.coordinators[(g.findLeaderIndex()+1)%len(g.coordinators)]
		var profiles errgroup.Group
		defer func() { require.NoError(g.t, profiles.Wait()) }()
		profiles.Go(func() error { return g.saveProfile(leader, fmt.Sprintf("leader-%d.pprof", lookupRate)) })
		profiles.Go(func() error { return g.saveProfile(follower, fmt.Sprintf("follower-%d.pprof", lookupRate)) })
	}
	addCounters(-1)
	load.takeInterval(0)
	result.interval = load.takeInterval(*phaseDuration)
	addCounters(1)
	result.commitCount = float64(result.commits.TotalCount())
	return result
}

func (g *group) saveProfile(node *testcluster.Node, fileName string) error {
	url := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%.0f", node.GetMetricsAddress(), phaseDuration.Seconds())
	request, err := http.NewRequestWithContext(g.t.Context(), http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	password, err := g.secret.DerivePassword()
	require.NoError(g.t, err)
	request.SetBasicAuth(monitor.UserName, password)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(*profileDirectory, fileName), content, 0o644)
}
