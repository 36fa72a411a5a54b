package metadata

import (
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/metadata/pebbleguard"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

func TestTableReplacedBeforeItsFirstReadIsDamage(t *testing.T) {
	requireReplacedTableIsDamage(t, "old", "a newer value")
}

func TestTableReplacedByOneOfEqualSizeIsDamage(t *testing.T) {
	requireReplacedTableIsDamage(t, "old", "new")
}

func requireReplacedTableIsDamage(t *testing.T, oldValue, newValue string) {
	for _, isReopened := range []bool{false, true} {
		fs, failure := disktest.New(), pebbleguard.NewFailureLatch()
		openDB := func() *pebble.DB {
			options := newPebbleOptions(&Options{
				FS: fs, CacheBytes: 1 << 20, DisablesCompactions: true, Logger: slog.New(slog.DiscardHandler),
			}, failure)
			options.DisableTableStats = true // Loading them would open the tables.
			db, err := pebble.Open("/db", options)
			require.NoError(t, err)
			return db
		}
		db := openDB()
		for _, value := range []string{oldValue, newValue} {
			require.NoError(t, db.Set([]byte("key"), []byte(value), pebble.NoSync))
			require.NoError(t, db.Flush())
		}
		if isReopened {
			require.NoError(t, db.Close())
			db = openDB()
		}
		levels, err := db.SSTables()
		require.NoError(t, err)
		getPath := func(index int) string { return "/db/" + levels[0][index].BackingSSTNum.String() + ".sst" }
		older, err := fs.Open(getPath(0))
		require.NoError(t, err)
		newer, err := fs.Create(getPath(1), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = io.Copy(newer, older)
		require.NoError(t, err)

		value, _, err := db.Get([]byte("key"))
		require.ErrorIs(t, err, ErrDamaged, "value is %q", value)
		require.ErrorIs(t, failure.Get(), ErrDamaged)
		require.ErrorIs(t, db.Close(), ErrDamaged)
	}
}

func TestOpenTableIsDamagedByReplacementButNotByNewModificationTime(t *testing.T) {
	options := &Options{FS: vfs.Default, CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)}
	fs, path := newPebbleOptions(options, pebbleguard.NewFailureLatch()).FS, filepath.Join(t.TempDir(), "1.sst")
	require.NoError(t, os.WriteFile(path, []byte("new"), 0o600))
	table, err := fs.Open(path)
	require.NoError(t, err)
	defer table.Close()
	overwriteAndRead := func(content string, modificationTime time.Time) error {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		require.NoError(t, os.Chtimes(path, modificationTime, modificationTime))
		_, err := table.ReadAt(make([]byte, len(content)), 0)
		return err
	}
	require.NoError(t, overwriteAndRead("new", time.Unix(1, 0)))
	require.ErrorIs(t, overwriteAndRead("old", time.Unix(2, 0)), ErrDamaged)
}
