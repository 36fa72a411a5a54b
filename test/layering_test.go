package test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const modulePrefix = "github.com/zalvora/zalstore/"

// layers lists the components from top to bottom, as docs/architecture.md does. A component is a top-level package
// with its subpackages. It may import only from itself and from lower layers, so not from its own layer.
var layers = [][]string{
	{"test"},
	{"cmd", "clustertest", "testport"},
	{"devcluster", "deploy", "bench", "transfer", "dump", "recovery", "fsck", "statuspage"},
	{"backup"},
	{"operator"},
	{"gateway", "coordinator", "volume"},
	{"client", "metadata"},
	{"consensus", "chunkstore", "placement"},
	{"monitor"},
	{"routing"},
	{"retry"},
	{"protocol"},
	{"rpc"},
	{"disk", "buffer", "tcp", "async", "manifest"},
}

// forbiddenImports holds the lower components that a component must not import either.
var forbiddenImports = map[string][]string{
	"gateway":     {"metadata", "consensus", "chunkstore", "placement"},
	"coordinator": {"client", "chunkstore"},
	"volume":      {"client", "metadata", "placement"},
	"client":      {"consensus", "chunkstore", "placement"},
	"chunkstore":  {"routing", "rpc"},
}

func getComponent(importPath string) string {
	component, _, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(importPath, modulePrefix), "internal/"), "/")
	return component
}

func getLayerIndex(t *testing.T, component string) int {
	index := slices.IndexFunc(layers, func(layer []string) bool { return slices.Contains(layer, component) })
	require.GreaterOrEqual(t, index, 0, "component %q is in no layer", component)
	return index
}

func TestImportsPointToLowerLayers(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, modulePrefix+"...").Output()
	require.NoError(t, err)
	require.NotEmpty(t, output)
	for line := range strings.Lines(string(output)) {
		paths := strings.Fields(line)
		importer := getComponent(paths[0])
		for _, path := range paths[1:] {
			if imported := getComponent(path); strings.HasPrefix(path, modulePrefix) && imported != importer {
				require.Less(t, getLayerIndex(t, importer), getLayerIndex(t, imported), "%s imports %s", paths[0], path)
				require.NotContains(t, forbiddenImports[importer], imported, "%s imports %s", paths[0], path)
			}
		}
	}
}
