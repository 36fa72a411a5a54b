package testcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

const exitCodeNoHistory = 3

// releaseBuilders is indexed by cluster version. The environment variable VERSION_N_ZALSTORE may name a result of
// scripts/build-previous-release, and then no test of that release is skipped.
var releaseBuilders = []func() (string, error){newReleaseBuilder("0"), newReleaseBuilder("1"), newReleaseBuilder("2")}

func newReleaseBuilder(clusterVersion string) func() (string, error) {
	return sync.OnceValues(func() (string, error) {
		if path := os.Getenv("VERSION_" + clusterVersion + "_ZALSTORE"); path != "" {
			return path, nil
		}
		if temporaryDirectory == "" {
			return "", errors.New("TestMain must call testcluster.Main")
		}
		root, err := findModuleRoot()
		if err != nil {
			return "", err
		}
		path := filepath.Join(temporaryDirectory, "zalstore-version-"+clusterVersion)
		script := filepath.Join(root, "scripts", "build-previous-release")
		if output, err := exec.Command("bash", script, path, clusterVersion).CombinedOutput(); err != nil {
			return "", fmt.Errorf("build the release of cluster version %s: %w\n%s", clusterVersion, err, output)
		}
		return path, nil
	})
}

// GetPreviousExecutable is GetReleaseExecutable for the release that can run beside this one.
func GetPreviousExecutable(t testing.TB) string {
	t.Helper()
	return GetReleaseExecutable(t, protocol.ClusterVersion2)
}

// GetReleaseExecutable returns the path of the release that introduced version, which it builds once per test process.
// It skips the test if the source tree has no git history.
func GetReleaseExecutable(t testing.TB, version protocol.ClusterVersion) string {
	t.Helper()
	path, err := releaseBuilders[version]()
	if exitErr, ok := errors.AsType[*exec.ExitError](err); ok && exitErr.ExitCode() == exitCodeNoHistory {
		t.Skip(err)
	}
	require.NoError(t, err)
	return path
}
