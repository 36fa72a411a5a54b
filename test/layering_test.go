package test

import (
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const modulePrefix = "github.com/zalvora/zalstore/"

// layers lists the components from top to bottom, as docs/architecture.md does. A component is a package with those of
// its subpackages that are not listed themselves. It may import only from itself and from lower layers.
var layers = [][]string{
	{"tools", "examples"},
	{"test"},
	{"cmd", "testutil"},
	{"admin"},
	{"gateway", "coordinator", "volume"},
	{"client", "metadata"},
	{"consensus", "chunkstore", "placement"},
	{"routing"},
	{"quorum"},
	{"protocol", "s3"},
	{"rpc"},
	{"base"},
}

// forbiddenImports holds the lower components that a component must not import either.
var forbiddenImports = map[string][]string{
	"gateway":     {"metadata", "consensus", "chunkstore", "placement"},
	"coordinator": {"client", "chunkstore"},
	"volume":      {"client", "metadata", "placement"},
	"client":      {"consensus", "chunkstore", "placement"},
	"chunkstore":  {"routing", "rpc"},
}

// findComponent returns the innermost component that contains the package importPath, and the index of its layer.
func findComponent(t *testing.T, importPath string) (component string, layerIndex int) {
	component = strings.TrimPrefix(strings.TrimPrefix(importPath, modulePrefix), "internal/")
	for ; component != "."; component = path.Dir(component) {
		index := slices.IndexFunc(layers, func(layer []string) bool {
			return slices.Contains(layer, component)
		})
		if index >= 0 {
			return component, index
		}
	}
	require.FailNow(t, "package is in no layer", importPath)
	return "", 0
}

func TestImportsPointToLowerLayers(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`,
		modulePrefix+"...").Output()
	require.NoError(t, err)
	require.NotEmpty(t, output)
	for line := range strings.Lines(string(output)) {
		paths := strings.Fields(line)
		importer, importerIndex := findComponent(t, paths[0])
		for _, importPath := range paths[1:] {
			if !strings.HasPrefix(importPath, modulePrefix) {
				continue
			}
			if imported, importedIndex := findComponent(t, importPath); imported != importer {
				require.Less(t, importerIndex, importedIndex, "%s imports %s", paths[0], importPath)
				require.NotContains(t, forbiddenImports[importer], imported, "%s imports %s", paths[0], importPath)
			}
		}
	}
}
