package faults_test

import (
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/test/testcluster"
)

// substitution replaces the only occurrence of original in a source file, for one build.
type substitution struct {
	file, original, replacement string
}

var faultInjection = []substitution{
	{"cmd/zalstore/node.go", "import (", `import ("github.com/zalvora/zalstore/test/faults/inject";`},
	{"cmd/zalstore/node.go", "network: network,", "network: inject.Install(network, f.listenAddress),"},
	{"cmd/zalstore/gateway.go", "if config.Client, err =", "clientConfig.Dialer = environment.network; if config.Client, err ="},
}

var buildMutex sync.Mutex

// buildNode returns a zalstore executable that contains package inject and, unless it is the zero value, bug.
func buildNode(t *testing.T, bug plantedBug) string {
	t.Helper()
	buildMutex.Lock()
	defer buildMutex.Unlock()
	path := testcluster.GetExecutable(t) + "-inject" + bug.name
	if _, err := os.Stat(path); err == nil {
		return path
	}
	overlayPath := writeOverlay(t, slices.Concat(faultInjection, bug.substitutions))
	output, err := exec.Command("go", "build", "-C", testcluster.GetModuleRoot(t),
		"-overlay", overlayPath, "-ldflags=-s -w", "-o", path, "./cmd/zalstore").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}

// writeOverlay returns the path of a file for `go build -overlay`.
func writeOverlay(t *testing.T, substitutions []substitution) string {
	t.Helper()
	directory, replacements := t.TempDir(), make(map[string]string)
	for _, change := range substitutions {
		sourcePath := filepath.Join(testcluster.GetModuleRoot(t), change.file)
		source, err := os.ReadFile(cmp.Or(replacements[sourcePath], sourcePath))
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(source), change.original), "occurrences of %q in %s", change.original, change.file)
		replacements[sourcePath] = filepath.Join(directory, strings.ReplaceAll(change.file, "/", "-"))
		require.NoError(t, os.WriteFile(replacements[sourcePath], []byte(strings.Replace(string(source), change.original, change.replacement, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}
