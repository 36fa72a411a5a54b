package metadata

import (
	"sync"

	"github.com/zalvora/zalstore/internal/metadata/state"
)

// maxUpcomingCommandCount bounds the memory of decoded commands, about 40 MiB, while Apply is behind the log.
const maxUpcomingCommandCount = 1 << 16

// upcomingEntry is an entry that Prefetch has announced.
type upcomingEntry struct {
	term         uint64
	commandCount int
	// getCommands decodes the commands once, on a worker unless Apply needs them first.
	getCommands func() []state.Command
}

// upcomingEntries passes announced entries from Prefetch to Apply. It is safe for concurrent use.
type upcomingEntries struct {
	mutex        sync.Mutex
	byIndex      map[uint64]upcomingEntry
	commandCount int
	// takenIndex is the last index that Apply has asked for.
	takenIndex uint64
}

func (u *upcomingEntries) tryAdd(index uint64, entry upcomingEntry) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if index <= u.takenIndex || u.commandCount >= maxUpcomingCommandCount {
		return false
	}
	u.commandCount += entry.commandCount - u.byIndex[index].commandCount
	u.byIndex[index] = entry
	return true
}

func (u *upcomingEntries) take(index uint64) (entry upcomingEntry, ok bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	entry, ok = u.byIndex[index]
	delete(u.byIndex, index)
	u.commandCount, u.takenIndex = u.commandCount-entry.commandCount, index
	return entry, ok
}
