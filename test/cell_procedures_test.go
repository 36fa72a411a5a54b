package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/admin/recovery"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/test/testcluster"
)

func listBackups(t *testing.T, directory string, cell int) []string {
	paths, err := filepath.Glob(filepath.Join(directory, fmt.Sprintf("cell-%d-*.zbak", cell)))
	require.NoError(t, err)
	return paths
}

// The test follows "Restore one of several cells" in docs/disaster-recovery.md.
func TestCellIsRestoredFromBeforeAMove(t *testing.T) {
	cluster := startCluster(t, testcluster.Options{CellCount: 2, CoordinatorCount: 1, VolumeCount: 3})
	contents, directory := putObjects(t, cluster, 12), filepath.Join(t.TempDir(), "backups")
	requireFailure(t, cluster.Run("backup", filepath.Join(t.TempDir(), "one.zbak")), exitUsage, "--dir")
	requireFailure(t, cluster.Run("volume", "drain", "1"), exitUsage, "--cell")
	requireFailure(t, cluster.Run("fsck", "--cell", "7"), exitUsage, "cell 7 does not exist")
	require.Contains(t, cluster.MustRun("volume", "list", "--cell", "1"), "cell-1-volume-1")
	swapped, swappedPath := *cluster.Manifest, filepath.Join(t.TempDir(), manifest.FileName)
	swapped.Cells = slices.Clone(swapped.Cells)
	swapped.Cells[0].Number, swapped.Cells[1].Number = 1, 0
	require.NoError(t, manifest.Write(swappedPath, &swapped))
	requireFailure(t, cluster.Run("volume", "drain", "1", "--cell", "1", "--cluster", swappedPath),
		exitUnavailable, "belongs to cell 0, expected cell 1")
	// The file is as 'zalstore init' writes it.
	initialPath := filepath.Join(t.TempDir(), manifest.FileName)
	require.NoError(t, manifest.Write(initialPath,
		&manifest.Manifest{Coordinators: cluster.Manifest.Coordinators, SecretFile: cluster.Manifest.SecretFile}))
	cluster.MustRun("cell", "add", "1", cluster.ManifestPath, "--cluster", initialPath, "--backup-dir", directory, "--yes")
	updated, err := manifest.Read(initialPath)
	require.NoError(t, err)
	require.Equal(t, cluster.Manifest.ClusterID, updated.ClusterID)
	require.Equal(t, cluster.Manifest.Cells, updated.Cells)
	require.Len(t, listBackups(t, directory, 0), 1)

	// Cell 0 gives half of its slots away, and drops them. Its backup still calls them its own.
	cluster.MustRun("cell", "move", "--slots", "0-1023", "--to", "1", "--backup-dir", directory, "--yes")
	for index := range 12 {
		key := fmt.Sprint("later-", index)
		contents[key] = []byte(key)
		mustPutText(t, cluster, key, key)
	}
	coordinator := testcluster.SelectCell(cluster.Coordinators, 0)[0]
	coordinator.WipeData()
	arguments := getRecoveryArguments("restore", listBackups(t, directory, 1)[0], coordinator,
		"--yes", "--cell", "0", "--skip-fence")
	requireFailure(t, cluster.Run(arguments...), exitFailure, "belongs to cell 1, expected cell 0")
	arguments[1] = listBackups(t, directory, 0)[0]
	var plan recovery.Plan
	cluster.RunJSON(&plan, arguments...)
	coordinator.Start()
	for _, node := range testcluster.SelectCell(cluster.Volumes, 0) {
		node.Kill()
		node.Environment = []string{"ZALSTORE_MOVE_TO_CLUSTER=" + plan.ClusterID}
		node.Start()
	}
	admin := cluster.NewOperator()
	testcluster.WaitUntil(t, func() error { return admin.CheckWritable(t.Context(), 3) })
	require.Contains(t, cluster.Run("status").Stdout, "zalstore cell reconcile")

	requireFailure(t, cluster.Run("cell", "reconcile"), exitFailure, "It keeps only a copy of the slots 0-1023")
	cluster.MustRun("cell", "reconcile", "--yes")
	lines := cluster.MustRun("retained", "recover", "--cell", "0")
	require.NotContains(t, lines, "object-")
	require.Contains(t, lines, "later-")
	cluster.MustRun("retained", "reinstate", "--cell", "0", writeFile(t, "confirmed.json", []byte(lines)), "--yes")
	requireFailure(t, cluster.Run("retained", "release", "--cell", "0", "--yes"), exitFailure, "zalstore cell drop")
	require.Contains(t, cluster.MustRun("cell", "drop", "--backup-dir", directory), "slots 0-1023")
	cluster.MustRun("retained", "release", "--cell", "0", "--yes")

	requireObjects(t, cluster, contents)
	for key := range contents {
		require.Contains(t, cluster.MustRun("stat", "photos/"+key), "readable")
	}
	var result fsck.Result
	cluster.RunJSON(&result, "fsck", "--deep", "--prefix", "photos")
	require.Equal(t, len(contents), result.KeyCount)
	cluster.MustRun("fsck")
	cluster.MustRun("rotate-data-key")

	output := cluster.MustRun("backup", "--dir", directory, "--keep", "1")
	require.Equal(t, 2, strings.Count(output, "is verified"))
	require.Len(t, listBackups(t, directory, 1), 1)
	_, err = os.Stat(arguments[1])
	require.NoError(t, err, "a backup of the replaced cluster was removed")
	requireRestoreAcceptsManifestOfCell(t, cluster, slices.Max(listBackups(t, directory, 1)))
}

// requireRestoreAcceptsManifestOfCell stops cell 1, and previews its restore with the file that 'zalstore init --cell'
// writes for its machines.
func requireRestoreAcceptsManifestOfCell(t *testing.T, cluster *testcluster.Cluster, backupPath string) {
	coordinator := testcluster.SelectCell(cluster.Coordinators, 1)[0]
	coordinator.WipeData()
	path := filepath.Join(t.TempDir(), manifest.FileName)
	require.NoError(t, manifest.Write(path,
		&manifest.Manifest{Coordinators: []string{coordinator.Address}, SecretFile: cluster.Manifest.SecretFile}))
	for number, expected := range map[string]string{"1": "with --yes", "2": "belongs to cell 1, expected cell 2"} {
		arguments := getRecoveryArguments("restore", backupPath, coordinator, "--cluster", path, "--cell", number)
		requireFailure(t, cluster.Run(arguments...), exitFailure, expected)
	}
}
