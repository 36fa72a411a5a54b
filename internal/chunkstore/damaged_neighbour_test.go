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
