package recovery

import (
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestRestoredClusterServesReadsDuringItsAudits(t *testing.T) {
	// Each audit blocks in its first log record. Blocking its reads would miss cached rows, and could block Apply too.
	var unblocked chan struct{}
	logger := slog.New(slog.NewTextHandler(io.Discard, &slog.HandlerOptions{
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.MessageKey && attribute.Value.String() == "audit started" {
				<-unblocked
			}
			return attribute
		},
	}))
	config := clustertest.Config{ConfigureCoordinator: func(config *coordinator.Config) { config.Logger = logger }}
	harness.RunWithRestorableCluster(t, config, func(t *testing.T, f *harness.RestoreFixture) {
		unblocked = make(chan struct{})
		defer close(unblocked)
		keys := f.PutKeys("photo/", 2000, 100)
		path, _ := f.CreateBackup()
		f.RestoreCoordinators(path)
		time.Sleep(30 * time.Second)
		for _, node := range f.Cluster.Coordinators {
			node.Kill()
			node.Start()
		}
		for _, node := range f.Cluster.Volumes {
			_ = node.Stop() // It has exited if it has met the new cluster.
			node.Start()
		}
		time.Sleep(20 * time.Second)
		// The client of the old cluster follows the volumes.
		require.Zero(t, f.CountUnreadableKeys(keys[1500:1520]))
		require.Equal(t, len(f.Cluster.Volumes), f.GetReport().CountVolumes()[health.StateAuditing])
	})
}
