//go:build scale

package scale

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/test/testcluster"
)

var (
	volumesPerCell   = flag.Int("volumes-per-cell", 188, "number of stub volumes in each cell of TestCells")
	stubCoordinators = flag.String("stub-coordinators", "", "set by TestCells for TestStubProcess")
	stubSecretPath   = flag.String("stub-secret-file", "", "set by TestCells for TestStubProcess")
)

// newStubProcess returns a process for the stub volumes of a cell. One process for all cells would need over 50,000
// file descriptors, and could not be pinned by cell.
func (d *deployment) newStubProcess(cell manifest.Cell) *testcluster.Node {
	executable, err := os.Executable()
	require.NoError(d.t, err)
	name := fmt.Sprintf("cell-%d-stubs", cell.Number)
	return d.newNode(manifest.Node{
		Name: name, Role: manifest.RoleVolume, LogFile: filepath.Join(d.config.Directory, "logs", name+".log"),
		Argv: []string{
			executable, "-test.v", "-test.run=^TestStubProcess$", fmt.Sprint("-volumes-per-cell=", *volumesPerCell),
			"-stub-coordinators=" + strings.Join(cell.Coordinators, ","), "-stub-secret-file=" + d.getSecretPath(),
		},
	}, cell.Number)
}

// TestStubProcess is the main function of newStubProcess. It runs until it is killed.
func TestStubProcess(t *testing.T) {
	if *stubCoordinators == "" {
		t.Skip("-stub-coordinators is not set")
	}
	secret, err := rpc.ReadSecretFile(*stubSecretPath)
	require.NoError(t, err)
	connectGroup(t, secret, strings.Split(*stubCoordinators, ",")).startStubVolumes(*volumesPerCell)
	<-t.Context().Done()
}
