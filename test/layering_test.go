package test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const modulePrefix = "github.com/zalvora/zalstore/"

// layers lists the components from top to bottom, as docs/architecture.md does. A component is a directory at the top
// of the module or of internal, with all of its subpackages. It may import only from itself and from lower layers.
var layers = [][]string{
	{"tools", "examples"},
	{"test"},
	{"cmd", "testutil"},
	{"admin"},
	{"gateway", "coordinator", "volume"},
	{"client", "metadata"},
	{"consensus", "chunkstore", "placement"},
	{"routing"},
	{"quorum", "stripeio"},
	{"protocol", "s3"},
	{"rpc", "slot"},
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

// findComponent returns the component that contains the package importPath, and the index of its layer.
func findComponent(t *testing.T, importPath string) (component string, layerIndex int) {
	component, _, _ = strings.Cut(strings.TrimPrefix(strings.TrimPrefix(importPath, modulePrefix), "internal/"), "/")
	layerIndex = slices.IndexFunc(layers, func(layer []string) bool { return slices.Contains(layer, component) })
	require.NotEqual(t, -1, layerIndex, "package %s is in no layer", importPath)
	return component, layerIndex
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
