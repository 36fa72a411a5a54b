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

// previousReleaseVariable names a result of scripts/build-previous-release. If it is set, no test is skipped.
const previousReleaseVariable = "PREVIOUS_ZALSTORE"

const exitCodeNoHistory = 3

var buildPreviousExecutable = sync.OnceValues(func() (string, error) {
	if temporaryDirectory == "" {
		return "", errors.New("TestMain must call testcluster.Main")
	}
	root, err := findModuleRoot()
	if err != nil {
		return "", err
	}
	path := filepath.Join(temporaryDirectory, "zalstore-previous")
	script := filepath.Join(root, "scripts", "build-previous-release")
	if output, err := exec.Command("bash", script, path).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build the previous release: %w\n%s", err, output)
	}
	return path, nil
})

// GetPreviousExecutable returns the path of the previous release's binary, which it builds once per test process. It
// skips the test if the source tree has no git history.
func GetPreviousExecutable(t testing.TB) string {
	t.Helper()
	if path := os.Getenv(previousReleaseVariable); path != "" {
		return path
	}
	path, err := buildPreviousExecutable()
	if exitErr, ok := errors.AsType[*exec.ExitError](err); ok && exitErr.ExitCode() == exitCodeNoHistory {
		t.Skip(err)
	}
	require.NoError(t, err)
	return path
}
