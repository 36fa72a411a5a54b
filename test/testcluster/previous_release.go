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
)

const exitCodeNoHistory = 3

// These variables name results of scripts/build-previous-release. If they are set, no test is skipped.
var (
	buildPreviousExecutable = newReleaseBuilder("PREVIOUS_ZALSTORE", "0")
	buildVersion1Executable = newReleaseBuilder("VERSION_1_ZALSTORE", "1")
)

func newReleaseBuilder(variable, clusterVersion string) func() (string, error) {
	return sync.OnceValues(func() (string, error) {
		if path := os.Getenv(variable); path != "" {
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

// GetPreviousExecutable returns the path of the release of cluster version 0, which it builds once per test process. It
// skips the test if the source tree has no git history.
func GetPreviousExecutable(t testing.TB) string {
	t.Helper()
	return getReleaseExecutable(t, buildPreviousExecutable)
}

// GetVersion1Executable is GetPreviousExecutable for the release that introduced cluster version 1.
func GetVersion1Executable(t testing.TB) string {
	t.Helper()
	return getReleaseExecutable(t, buildVersion1Executable)
}

func getReleaseExecutable(t testing.TB, build func() (string, error)) string {
	t.Helper()
	path, err := build()
	if exitErr, ok := errors.AsType[*exec.ExitError](err); ok && exitErr.ExitCode() == exitCodeNoHistory {
		t.Skip(err)
	}
	require.NoError(t, err)
	return path
}
