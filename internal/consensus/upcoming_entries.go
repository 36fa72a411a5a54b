package consensus

import "sync"

// maxUpcomingCommandCount bounds the memory of decoded commands, about 40 MiB, while Apply is behind the log.
const maxUpcomingCommandCount = 1 << 16

// upcomingEntries holds the entries that were decoded when they reached the log, until they commit. It is safe for
// concurrent use.
type upcomingEntries struct {
	mutex        sync.Mutex
	byIndex      map[uint64]Entry
	commandCount int
	// takenIndex is the last index that take was asked for.
	takenIndex uint64
}

// reset drops all entries. appliedIndex is that of the state machine.
func (u *upcomingEntries) reset(appliedIndex uint64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.byIndex, u.commandCount, u.takenIndex = map[uint64]Entry{}, 0, appliedIndex
}

func (u *upcomingEntries) hasRoom() bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.commandCount < maxUpcomingCommandCount
}

func (u *upcomingEntries) add(entry Entry) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if entry.Index > u.takenIndex && len(entry.Commands) > 0 {
		u.commandCount += len(entry.Commands) - len(u.byIndex[entry.Index].Commands)
		u.byIndex[entry.Index] = entry
	}
}

// peek is take that leaves the entry in place.
func (u *upcomingEntries) peek(index, term uint64) (entry Entry, ok bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	entry, ok = u.byIndex[index]
	return entry, ok && entry.Term == term
}

// take removes the entry at index. An entry of another term has been overwritten in the log, and is not returned.
func (u *upcomingEntries) take(index, term uint64) (entry Entry, ok bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	entry, ok = u.byIndex[index]
	delete(u.byIndex, index)
	u.commandCount, u.takenIndex = u.commandCount-len(entry.Commands), index
	return entry, ok && entry.Term == term
}
