package upgrade_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/cell"
	"github.com/zalvora/zalstore/internal/protocol"
)

// The first release wrote plaintext, versions without IDs and uploads without completion records.
func TestDataOfEarlierReleasesMovesToNewCells(t *testing.T) {
	t.Parallel()
	for _, version := range []protocol.ClusterVersion{protocol.ClusterVersion0, protocol.ClusterVersion2} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			t.Parallel()
			c := formCluster(t, version)
			b, access := c.createBucketContents("archive", c.Gateways[0], c.previous), c.Manifest.S3
			command, backupDirectory := c.newCommand(c.current), t.TempDir()
			c.StopDev()
			c.SetExecutable(c.current.executable)
			c.StartDev()
			c.waitForVolumes()
			command.MustRun(t, "cluster-version", "raise", "--yes")
			c.StopDev()
			c.SetCellCount(3)
			c.StartDev()
			c.Manifest.S3 = access

			load := c.StartLoad()
			for index, slots := range []string{"0-2047", "2048-4095"} {
				command.MustRun(t, "cell", "move", "--slots", slots, "--to", fmt.Sprint(index+1),
					"--backup-dir", backupDirectory, "--yes")
			}
			load.StopAndVerify()
			var listed struct{ Cells []cell.Description }
			c.RunJSON(&listed, "cell", "list")
			for index, expected := range []int{0, 2048, 2048} {
				require.Equal(t, expected, listed.Cells[index].OwnedSlotCount)
			}
			c.verifyBucketContents(b)
			c.completeOpenUpload(b, c.Gateways[0])
			c.verifyBucketContents(b)
			command.MustRun(t, "fsck", "--deep")
			c.requireNoPanic()
		})
	}
}
