package repair

import (
	"context"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
)

// scanLogInterval bounds the scanning that an election repeats.
const scanLogInterval = 10 * time.Second

// logScanProgress logs the cursor of scanner while it moves, until ctx is done.
func (m *Manager) logScanProgress(ctx context.Context, scan protocol.Scan, scanner *metadata.Scanner) {
	for async.Sleep(ctx, scanLogInterval) {
		progress, logged := scanner.Checkpoint(scan), m.config.Store.GetScanProgress(scan)
		// The end of the term fails the jobs' checkpoints, which must not remove them from the log.
		if progress == nil || ctx.Err() != nil {
			continue
		}
		for len(progress.Jobs) > 0 && progress.SizeVT() > protocol.MaxScanProgressBytes {
			progress.Jobs = progress.Jobs[:len(progress.Jobs)*9/10]
		}
		if progress.EqualVT(logged) || progress.Cursor == nil && logged == nil {
			continue
		}
		_, err := m.config.Proposer.Apply(ctx,
			&protocol.Command{Operation: &protocol.Command_SetScanProgress{SetScanProgress: progress}})
		m.logFailure(ctx, err, "scan progress was not logged", "scan", scan)
	}
}

// barrier lets one caller at a time wait for the operations that have begun, while further ones begin.
type barrier struct {
	mutex   sync.Mutex
	current *sync.WaitGroup
}

func (b *barrier) beginOperation() (finish func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.current == nil {
		b.current = &sync.WaitGroup{}
	}
	b.current.Add(1)
	return b.current.Done
}

func (b *barrier) waitForOperations() {
	b.mutex.Lock()
	begun := b.current
	b.current = nil
	b.mutex.Unlock()
	if begun != nil {
		begun.Wait()
	}
}
