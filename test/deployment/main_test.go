//go:build deployment

// Package deployment tests what an operator installs and looks at. Besides Go it needs bash, git, chromium, nginx,
// promtool and systemd-analyze on the PATH.
package deployment

import (
	"testing"
	"time"

	"github.com/zalvora/zalstore/test/testcluster"
)

const buildTimeout = 15 * time.Minute

func TestMain(m *testing.M) {
	testcluster.Main(m)
}

func runTool(t *testing.T, executable string, arguments ...string) string {
	t.Helper()
	return testcluster.Command{Executable: executable, Timeout: buildTimeout}.MustRun(t, arguments...)
}
