package chunkstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

func removeMarkerFiles(t *testing.T, fs *disktest.FS) {
	for _, suffix := range []string{"", disk.MirrorSuffix} {
		require.NoError(t, fs.Remove(fs.PathJoin(testDirectory, markerFileName+suffix)))
	}
}

func TestStoreOpensWithoutEitherCopyOfItsMarker(t *testing.T) {
	for _, losesIndex := range []bool{false, true} {
		fs := disktest.New()
		store := openStore(t, fs)
		for _, id := range listIDs(1, 8, 1) {
			store.mustStage(id, 300_001)
		}
		require.NoError(t, store.stop())
		removeMarkerFiles(t, fs)
		if losesIndex {
			require.NoError(t, fs.RemoveAll(fs.PathJoin(testDirectory, indexDirectoryName)))
		}
		store = openStore(t, fs)
		for _, id := range listIDs(1, 8, 1) {
			store.requireReplica(id, 300_001)
		}
		require.False(t, disk.IsCopyMissing(fs.Crash(nil), fs.PathJoin(testDirectory, markerFileName)))
	}
}

func TestFooterInAPayloadIsNeverTakenForTheMarker(t *testing.T) {
	fs := disktest.New()
	store := openStore(t, fs)
	inner := newPayload(9, 100)
	imitation, err := newFooter(9, newOwner(9), protocol.ComputeChunkChecksum(inner), inner, nil)
	require.NoError(t, err)
	payload := footerCodec{marker: testCodec.marker, segmentID: 1}.appendFooter(inner, &imitation, 100)
	payload = append(payload, make([]byte, 2*disk.PageBytes)...)
	require.NoError(t, <-store.startStage(1, payload))
	path, footerOffset := store.locateByte(1, len(payload))
	require.NoError(t, store.stop())
	removeMarkerFiles(t, fs)

	_, err = Open(t.Context(), Options{FS: fs, Directory: testDirectory})
	require.ErrorContains(t, err, "footers have different markers")
	require.NoError(t, fs.SetUnreadable(path, footerOffset, true))
	_, err = Open(t.Context(), Options{FS: fs, Directory: testDirectory})
	require.ErrorContains(t, err, "the search for the marker failed")
}
