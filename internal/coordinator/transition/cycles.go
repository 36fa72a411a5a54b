package transition

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/metadata"
)

// cycle is one pass of a lifecycle scan, for the status.
type cycle struct {
	store *metadata.Store
	scan  *metadata.LifecycleScan
	// checkedRevision is the last result of Store.GetLifecycleRevision at which the rules of scan were in force.
	checkedRevision atomic.Uint64
	// backlogBytes is negative while the conversions are ahead of the count.
	backlogBytes atomic.Int64
	lastFailure  atomic.Pointer[string]
	// stopCounting is nil until a page has had a due version. previousFailure is the lastFailure of the preceding cycle.
	// Both require the mutex of the table.
	stopCounting    context.CancelFunc
	previousFailure *string
}

// checkRules returns errRulesChanged once the bucket's rules are no longer those of the scan, or are suspended.
func (c *cycle) checkRules() error {
	if revision := c.store.GetLifecycleRevision(); revision != c.checkedRevision.Load() {
		if c.store.ListLifecycleRevisions()[c.scan.Bucket] != c.scan.Lifecycle.Revision {
			return errRulesChanged
		}
		c.checkedRevision.Store(revision)
	}
	return nil
}

// countBacklog reads the pages that follow cursor, far ahead of their conversion.
func (c *cycle) countBacklog(ctx context.Context, cursor []byte, confirmedUnixMillis int64) {
	for scan := c.scan.CloneAt(cursor); scan.Progress.Cursor != nil && ctx.Err() == nil && c.checkRules() == nil; {
		startTime := time.Now()
		page, err := c.store.ReadLifecyclePage(scan, confirmedUnixMillis)
		if err != nil {
			return // The store reports its own failure.
		}
		c.addBacklog(page)
		scan.Progress.Cursor = page.NextCursor
		async.Sleep(ctx, c.store.GetPacer().ScalePause(time.Since(startTime)))
	}
}

func (c *cycle) addBacklog(page metadata.LifecyclePage) {
	for _, due := range page.Transitions {
		c.backlogBytes.Add(int64(due.Size))
	}
}

// cycleTable holds the current or next cycle of each scan.
type cycleTable struct {
	store    *metadata.Store
	counters sync.WaitGroup
	mutex    sync.Mutex
	byScan   map[*metadata.LifecycleScan]*cycle
}

// beginPage returns the cycle of scan. The first page with a due version starts the count of all later ones.
func (t *cycleTable) beginPage(
	ctx context.Context, scan *metadata.LifecycleScan, page metadata.LifecyclePage, confirmedUnixMillis int64,
) *cycle {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c := t.byScan[scan]
	if c == nil {
		if t.removeObsolete(); t.byScan == nil {
			t.byScan = map[*metadata.LifecycleScan]*cycle{}
		}
		c = &cycle{store: t.store, scan: scan}
		t.byScan[scan] = c
	}
	if c.stopCounting == nil && len(page.Transitions) > 0 {
		ctx, c.stopCounting = context.WithCancel(ctx)
		c.addBacklog(page)
		t.counters.Go(func() { c.countBacklog(ctx, page.NextCursor, confirmedUnixMillis) })
	}
	return c
}

func (t *cycleTable) endCycle(c *cycle) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.removeCycle(c); c.lastFailure.Load() != nil {
		t.byScan[c.scan] = &cycle{store: t.store, scan: c.scan, previousFailure: c.lastFailure.Load()}
	}
}

// removeCycle and removeObsolete require the mutex.
func (t *cycleTable) removeCycle(c *cycle) {
	if delete(t.byScan, c.scan); c.stopCounting != nil {
		c.stopCounting()
	}
}

func (t *cycleTable) removeObsolete() {
	for _, c := range t.byScan {
		if c.checkRules() != nil {
			t.removeCycle(c)
		}
	}
}

// summarize returns the protocol.StripeStatus fields of the same names.
func (t *cycleTable) summarize() (backlogBytes uint64, lastFailure string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeObsolete()
	for _, c := range t.byScan {
		backlogBytes += uint64(max(c.backlogBytes.Load(), 0))
		if failure := cmp.Or(c.lastFailure.Load(), c.previousFailure); failure != nil {
			lastFailure = max(lastFailure, *failure)
		}
	}
	return backlogBytes, lastFailure
}
