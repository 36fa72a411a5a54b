package metadata

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

const evidencePath = "/damaged/metadata"

func truncateFile(t *testing.T, fs *disktest.FS, path string, size int64) {
	file, err := fs.OpenSparseFile(path)
	require.NoError(t, err)
	require.NoError(t, errors.Join(file.Truncate(size), file.Close()))
}

// visitDamagedImages calls visit with copies of the closed store's disk, each with one damaged file.
func (f *fixture) visitDamagedImages(t *testing.T, visit func(image *disktest.FS, description string)) {
	directory := f.options.getDatabasePath(1)
	names, err := f.fs.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		path, image := f.fs.PathJoin(directory, name), f.fs.Clone()
		require.NoError(t, image.Remove(path))
		visit(image, "deletion of "+name)
		info, err := f.fs.Stat(path)
		require.NoError(t, err)
		step := info.Size()/8 + 1
		if strings.HasPrefix(name, "MANIFEST") {
			step = 3
		}
		for offset := info.Size() - 1; offset >= 0; offset -= step {
			flipped, truncated := f.fs.Clone(), f.fs.Clone()
			require.NoError(t, flipped.FlipBit(path, offset))
			visit(flipped, fmt.Sprintf("bit flip at offset %d of %s", offset, name))
			truncateFile(t, truncated, path, offset)
			visit(truncated, fmt.Sprintf("truncation of %s to %d bytes", name, offset))
		}
	}
}

// The last record of the manifest is either a flush or, after a restart, one that only has the last sequence number.
func TestDamagedStoreIsRefusedOrIntact(t *testing.T) {
	t.Parallel()
	for _, endsWithFlush := range []bool{false, true} {
		f := newFixture(t, testLimits)
		f.putObject("a")
		require.NoError(t, f.current.Load().pebble.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		f.putObject("b")
		f.restart()
		if endsWithFlush {
			f.putObject("c")
			require.NoError(t, f.Flush())
		}
		expected := f.getDigest()
		require.NoError(t, f.Close())
		refusedCount := 0
		f.visitDamagedImages(t, func(image *disktest.FS, description string) {
			options := f.getOptions()
			options.FS = image
			store, err := Open(options)
			if err != nil {
				require.ErrorIs(t, err, ErrDamaged, description)
				refusedCount++
				return
			}
			defer store.Close()
			if actual, err := store.ComputeDigest(); err == nil {
				require.Equal(t, expected, actual, description)
			} else {
				require.ErrorIs(t, store.GetFailure(), ErrDamaged, description)
			}
		})
		require.Positive(t, refusedCount)
	}
}

func TestLostSequenceNumberIsFoundWithoutARecord(t *testing.T) {
	f := newFixture(t, testLimits)
	f.putObject("a")
	f.restart()
	require.NoError(t, f.Close())
	directory := f.options.getDatabasePath(1)
	path, size := f.findFile(directory, "^MANIFEST")
	truncateFile(t, f.fs, path, size-1)
	require.NoError(t, f.fs.Remove(f.fs.PathJoin(directory, recordFileName)))

	_, err := Open(f.getOptions())
	require.ErrorIs(t, err, ErrDamaged)
	require.ErrorContains(t, err, "but the manifest continues at")
}

func (f *fixture) reopenWithPlaceholder() {
	_ = f.Close()
	options := f.getOptions()
	options.EvidencePath = evidencePath
	var err error
	f.Store, err = Open(options)
	require.NoError(f.t, err)
}

func TestInvalidatedStoreIsKeptUntilACheckpointReplacesIt(t *testing.T) {
	source, f := newFixture(t, testLimits), newFixture(t, testLimits)
	version := source.putObject("a").TransactionId
	f.putObject("evidence")
	f.restart()
	require.True(t, f.IsVerified())
	require.NoError(t, f.Invalidate(errors.New("outvoted")))
	require.ErrorIs(t, f.GetFailure(), ErrDamaged)

	for range 2 {
		f.reopenWithPlaceholder()
		require.ErrorContains(t, f.GetDamage(), "outvoted")
		require.Zero(t, f.GetAppliedState())
		require.False(t, f.IsVerified())
	}
	_, err := f.CreateCheckpoint("/refused")
	require.ErrorIs(t, err, ErrDamaged)

	f.receiveCheckpoint(source)
	require.NoError(t, f.RestoreCheckpoint(checkpointDirectory))
	f.reopenWithPlaceholder()
	require.NoError(t, f.GetDamage())
	require.EqualValues(t, version, f.getVersion("a"))
	var dump strings.Builder
	require.NoError(t, DumpCheckpoint(f.fs, evidencePath, &dump))
	require.Contains(t, dump.String(), `"evidence"`)
}

func TestCopyIsUnverifiedUntilItsOwnReportIsConfirmed(t *testing.T) {
	source, f := newFixture(t, testLimits), newFixture(t, testLimits)
	require.NoError(t, errors.Join(source.Recount(t.Context()), f.Recount(t.Context())))
	earlier := f.GetStateReport()
	f.receiveCheckpoint(source)
	require.NoError(t, f.RestoreCheckpoint(checkpointDirectory))
	require.NoError(t, errors.Join(f.MarkVerified(earlier), f.MarkOutvoted(earlier, errors.New("outvoted"))))
	for range 2 {
		require.False(t, f.IsVerified())
		require.Nil(t, f.GetStateReport().Recount)
		f.restart()
	}
	require.NoError(t, f.MarkVerified(f.GetStateReport()))
	f.restart()
	require.True(t, f.IsVerified())
}

func TestStoreWithoutARecordIsVerifiedOnlyIfTheFirstReleaseCanHaveWrittenIt(t *testing.T) {
	for version := range protocol.SupportedClusterVersion + 1 {
		f := newFixtureAtVersion(t, testLimits, version)
		require.NoError(t, errors.Join(f.Flush(), f.Close()))
		require.NoError(t, f.fs.Remove(vfs.Default.PathJoin(f.options.getDatabasePath(1), recordFileName)))
		f.open()
		f.version = protocol.SupportedClusterVersion
		f.applyEntries(f.appendEntry())
		require.Equal(t, version == protocol.ClusterVersion0, f.IsVerified())
	}
}

func TestCopyThatTheFirstReleaseInstalledIsUnverifiedAtTheRaise(t *testing.T) {
	source := newFixtureAtVersion(t, testLimits, protocol.ClusterVersion0)
	f := newFixtureAtVersion(t, testLimits, protocol.ClusterVersion0)
	f.receiveCheckpoint(source)
	require.NoError(t, errors.Join(f.RestoreCheckpoint(checkpointDirectory), f.Close()))
	require.NoError(t, f.fs.Remove(f.fs.PathJoin(f.options.getDatabasePath(2), recordFileName)))
	f.open()
	require.True(t, f.IsVerified())
	f.version = protocol.SupportedClusterVersion
	f.applyEntries(f.appendEntry())
	require.False(t, f.IsVerified())
}

func TestDamagedStoreWithoutFlushedEntriesBeginsAgain(t *testing.T) {
	options := Options{FS: vfs.NewMem(), Directory: "/metadata", EvidencePath: evidencePath}
	store, err := Open(options)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	const manifestName = "MANIFEST-000001"
	require.NoError(t, options.FS.Remove(options.FS.PathJoin(options.getDatabasePath(1), manifestName)))

	store, err = Open(options)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.GetDamage())
	require.Zero(t, store.GetAppliedState().Index)
	_, err = options.FS.Stat(options.FS.PathJoin(evidencePath, recordFileName))
	require.NoError(t, err)
}

func TestStoreWithDamagedOptionsAndNeitherRecordNorTableBeginsAgain(t *testing.T) {
	options := Options{FS: vfs.NewMem(), Directory: "/metadata", EvidencePath: evidencePath}
	store, err := Open(options)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	directory := options.getDatabasePath(1)
	require.NoError(t, options.FS.Remove(options.FS.PathJoin(directory, recordFileName)))
	file, err := options.FS.Create(options.FS.PathJoin(directory, "OPTIONS-000099"), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write([]byte("[Version]\n  pebble_version<0.1\n"))
	require.NoError(t, errors.Join(err, file.Close()))

	store, err = Open(options)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.GetDamage())
}
