package disk_test

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

func TestLinkDetectsFileThatARestartWouldNotFind(t *testing.T) {
	for name, change := range map[string]func(fs disk.FS, path string) error{
		"removed":  func(fs disk.FS, path string) error { return fs.Remove(path) },
		"replaced": func(fs disk.FS, path string) error { return disk.WriteStateFile(fs, path, 1, nil) },
		"removed beside a hard link": func(fs disk.FS, path string) error {
			return errors.Join(fs.Link(path, path+".backup"), fs.Remove(path))
		},
		"directory moved": func(fs disk.FS, path string) error {
			return fs.Rename(filepath.Dir(path), filepath.Dir(path)+".old")
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, fs := range []disk.FS{disk.OS, disktest.New()} {
				path := filepath.Join(t.TempDir(), "data", "file")
				require.NoError(t, disk.CreateDirectory(fs, filepath.Dir(path)))
				file, err := fs.OpenSparseFile(path)
				require.NoError(t, err)
				link, err := disk.NewLink(fs, path)
				require.NoError(t, err)
				require.NoError(t, file.WritePages(0, make([]byte, disk.PageBytes)))
				require.NoError(t, link.Check())

				require.NoError(t, change(fs, path))
				require.NoError(t, file.Sync())
				require.ErrorIs(t, link.Check(), disk.ErrUnlinked)
				require.NoError(t, file.Close())
			}
		})
	}
}

func TestGuardProtectsTheDirectoryThatTookThePath(t *testing.T) {
	fs := disktest.New()
	_, err := disk.LockDataDirectory(fs, "/data", "volume")
	require.NoError(t, err)
	guarded, err := disk.GuardDirectory(fs, "/data")
	require.NoError(t, err)
	require.NoError(t, disk.WriteStateFile(guarded, "/data/identity", 1, []byte("first")))

	require.NoError(t, fs.Rename("/data", "/hidden"))
	_, err = disk.LockDataDirectory(fs, "/data", "volume")
	require.NoError(t, err)
	require.NoError(t, disk.WriteStateFile(fs, "/data/identity", 1, []byte("second")))
	require.ErrorIs(t, disk.WriteStateFile(guarded, "/data/identity", 1, []byte("first")), disk.ErrUnlinked)
	require.ErrorIs(t, guarded.Remove("/data/identity"), disk.ErrUnlinked)
	require.ErrorIs(t, guarded.RemoveAll("/data"), disk.ErrUnlinked)
	content, err := disk.ReadStateFile(fs, "/data/identity", 1)
	require.NoError(t, err)
	require.Equal(t, "second", string(content))
}
