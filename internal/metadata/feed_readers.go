package metadata

import (
	"slices"
	"sync"

	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// maxCheckpointsPerReader leaves room for hedged requests and lost responses.
	maxCheckpointsPerReader = 8
	maxFeedReaders          = 4096
)

// feedReaders holds the latest checkpoints that this process has verified or returned. They prove the history up to
// a position whose digest the feed has discarded. A rollback that reverts the memory also reverts them.
type feedReaders struct {
	mutex sync.Mutex
	// readers is ordered from the least to the most recently used, as is each reader's checkpoints.
	readers []feedReader
}

type feedReader struct {
	id          uint64
	checkpoints []feedCheckpoint
}

type feedCheckpoint struct {
	feedID, sequence uint64
	digest           uint32
}

// findReader returns an index of f.readers or -1. It requires f.mutex.
func (f *feedReaders) findReader(id uint64) int {
	return slices.IndexFunc(f.readers, func(reader feedReader) bool { return reader.id == id })
}

func (f *feedReaders) hasCheckpoint(readerID, feedID uint64, position *protocol.FeedPosition) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	index := f.findReader(readerID)
	return index >= 0 &&
		slices.Contains(f.readers[index].checkpoints, feedCheckpoint{feedID, position.Sequence, position.Digest})
}

// recordCheckpoint ignores a nil position.
func (f *feedReaders) recordCheckpoint(readerID, feedID uint64, position *protocol.FeedPosition) {
	if position == nil {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	reader := feedReader{id: readerID}
	if index := f.findReader(readerID); index >= 0 {
		reader = f.readers[index]
		f.readers = slices.Delete(f.readers, index, index+1)
	}
	added := feedCheckpoint{feedID, position.Sequence, position.Digest}
	others := slices.DeleteFunc(reader.checkpoints, func(checkpoint feedCheckpoint) bool { return checkpoint == added })
	reader.checkpoints = appendWithLimit(others, added, maxCheckpointsPerReader)
	f.readers = appendWithLimit(f.readers, reader, maxFeedReaders)
}

// appendWithLimit removes the first elements beyond maxCount.
func appendWithLimit[Element any](elements []Element, added Element, maxCount int) []Element {
	return append(slices.Delete(elements, 0, max(len(elements)+1-maxCount, 0)), added)
}
