package chunkstore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

func TestContentBesideAnUnreadableReplicaIsErasedInTime(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "Deleted content has no deadline beside damage", Failure: "the content remains",
	})
	synctest.Test(t, func(t *testing.T) {
		fs, removed := disktest.New(), listIDs(1, 1, 1)
		store := openStore(t, fs)
		store.stageTogether(listIDs(1, 2, 1), withSize(1000))
		store.Remove(removed)
		failSegmentOperations(fs, disktest.Read)
		time.Sleep(protocol.ErasureDeadline)
		fs.SetInjector(nil)
		time.Sleep(protocol.ErasureDeadline)
		require.Zero(t, countTraces(t, fs, removed, withSize(1000)), "the content remains")
	})
}

func TestContentBehindAnUnreadableFooterIsErasedInTime(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "Deleted content has no deadline beside damage", Failure: "the content remains",
	})
	synctest.Test(t, func(t *testing.T) {
		const size = 100_000
		fs, removed := disktest.New(), listIDs(2, 2, 1)
		store := openStore(t, fs)
		for _, id := range listIDs(1, 3, 1) {
			store.mustStage(id, size)
		}
		segmentPath, offset := store.locateByte(removed[0], 0)
		fs = fs.Crash(nil)
		require.NoError(t, store.stop())
		require.NoError(t, fs.SetUnreadable(segmentPath, offset+size, true))
		openStore(t, fs).Remove(removed)
		time.Sleep(protocol.ErasureDeadline)
		require.NoError(t, fs.SetUnreadable(segmentPath, offset+size, false))
		require.Zero(t, countTraces(t, fs, removed, withSize(size)), "the content remains")
	})
}
