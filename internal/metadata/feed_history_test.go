package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

// checkExpiredCheckpoint verifies a checkpoint in a store that has diverged before it, and has discarded its events.
func checkExpiredCheckpoint(t *testing.T, hasNewTerm bool) error {
	var stores [2]*fixture
	for index := range stores {
		stores[index] = newFixture(t, testLimits)
		stores[index].mustSucceed(stores[index].setTermID(7))
		stores[index].mustSucceed(stores[index].mutate(newEnableFeed(1, 0)))
	}
	stores[0].putObject("lost")
	request := &protocol.ReadFeedRequest{Bucket: testBucket, ChecksHistory: true}
	checkpoint, err := stores[0].ReadFeed(request)
	require.NoError(t, err)

	reverted := stores[1]
	if hasNewTerm {
		reverted.startTerm()
		reverted.mustSucceed(reverted.setTermID(8))
	}
	reverted.putObject("other")
	reverted.putObject("later")
	reverted.logTime += 2000
	reverted.apply(newExpire())
	require.Zero(t, reverted.getFeed().GetBytes())
	request.FeedId, request.Position, request.Mark = checkpoint.Feed.Id, checkpoint.Feed.End, checkpoint.Mark
	_, err = reverted.ReadFeed(request)
	return err
}

func TestExpiredCheckpointShowsARollback(t *testing.T) {
	require.Equal(t, protocol.Code_FEED_REPLACED, protocol.GetCode(checkExpiredCheckpoint(t, true)))
}

func TestExpiredCheckpointIsRefusedAfterARollbackWithinATerm(t *testing.T) {
	require.Equal(t, protocol.Code_CURSOR_EXPIRED, protocol.GetCode(checkExpiredCheckpoint(t, false)))
}

func TestBusyFeedReaderEvictsOnlyItsOwnCheckpoints(t *testing.T) {
	const stoppedID, busyID, feedID = 1, 2, 3
	var readers feedReaders
	first := &protocol.FeedPosition{}
	readers.recordCheckpoint(stoppedID, feedID, first)
	for sequence := range uint64(maxFeedReaders + 1) {
		readers.recordCheckpoint(busyID, feedID, &protocol.FeedPosition{Sequence: sequence})
	}
	require.True(t, readers.hasCheckpoint(stoppedID, feedID, first))
	require.False(t, readers.hasCheckpoint(stoppedID, feedID, &protocol.FeedPosition{Digest: 1}))
	require.False(t, readers.hasCheckpoint(busyID, feedID, first))
}
