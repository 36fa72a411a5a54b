package disk_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

var fileDamages = map[string]func(fs *disktest.FS, path string) error{
	"flipped":    func(fs *disktest.FS, path string) error { return fs.FlipBit(path, 9) },
	"unreadable": func(fs *disktest.FS, path string) error { return fs.SetUnreadable(path, 0, true) },
	"deleted":    (*disktest.FS).Remove,
}

func TestMirroredFileSurvivesDamageToEitherCopy(t *testing.T) {
	content := []byte("content")
	for name, damage := range fileDamages {
		t.Run(name, func(t *testing.T) {
			fs := disktest.New()
			require.NoError(t, disk.WriteMirroredFile(fs, "state", 1, content))
			for _, path := range []string{"state", "state" + disk.MirrorSuffix, "state"} {
				require.NoError(t, damage(fs, path))
				actual, err := disk.ReadMirroredFile(fs, "state", 1)
				require.NoError(t, err)
				require.Equal(t, [][]byte{content}, actual)
				require.NoError(t, disk.RepairMirroredFile(fs, "state", 1, content))
			}

			require.NoError(t, fs.Remove("state"))
			require.NoError(t, damage(fs, "state"+disk.MirrorSuffix))
			_, err := disk.ReadMirroredFile(fs, "state", 1)
			require.Equal(t, name == "deleted", !disk.IsDamaged(err), "error: %v", err)
			if name == "deleted" {
				require.ErrorIs(t, err, os.ErrNotExist)
			}
		})
	}
}

func TestDamagedRoleFileIsReplaced(t *testing.T) {
	for name, damage := range fileDamages {
		fs := disktest.New()
		for range 2 {
			lock, err := disk.LockDataDirectory(fs, "/data", "volume")
			require.NoError(t, err, name)
			require.NoError(t, disk.CheckRole(fs, "/data", "volume"))
			require.NoError(t, lock.Close())
			require.NoError(t, damage(fs, "/data/ROLE"))
		}
	}
}
