package cell

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/rpc/retry"
)

const (
	maxConcurrentKeys = 512
	// maxKeyAttemptCount bounds the attempts at one key, which fail if it changes in either cell after it was read.
	maxKeyAttemptCount = 8
	maxListedKeyCount  = 20
	// afterAllVersionIDs sorts after the text of every version ID.
	afterAllVersionIDs = "~"
	// callTimeout bounds a call to a leader that is alive, but cannot commit.
	callTimeout = 10 * time.Second
)

// LostContentError reports keys whose content the source cannot read. A move never skips a key.
type LostContentError struct {
	// Keys holds bucket/key for those that one page of the scan or journal contains.
	Keys []string
}

func (e *LostContentError) Error() string {
	return fmt.Sprintf("the source has lost content of %d keys, among them %s; "+
		"list all with 'zalstore fsck', restore or delete them, and repeat the move",
		len(e.Keys), strings.Join(e.Keys[:min(len(e.Keys), maxListedKeyCount)], ", "))
}

// copier makes items of the destination equal to the source's. It needs no lock against other runs of the command,
// because the digest reveals whatever they undo.
type copier struct {
	source, destination *operator.Client
	moveID              uint64
	chunks              *chunkCopier
	// versionPermits has maxConcurrentVersions permits.
	versionPermits    *semaphore.Weighted
	addedVersionCount atomic.Uint64
	// lastScanPage is the latest page of a scan that has been copied, or nil.
	lastScanPage *protocol.ItemPage
}

func callLeader[Request, Response rpc.Message](
	ctx context.Context, cell *operator.Client, method rpc.Method[Request, Response], request Request,
) (Response, error) {
	return routing.CallLeaderWithTimeout(ctx, cell.Router, method, request, callTimeout)
}

func (c *copier) importRows(ctx context.Context, command *protocol.ImportCommand) error {
	command.MoveId = c.moveID
	_, err := callLeader(ctx, c.destination, protocol.MethodImportRows, command)
	return err
}

func readItemRows(
	ctx context.Context, cell *operator.Client, items []*protocol.MoveItem,
) ([]*protocol.ItemRows, error) {
	return protocol.ReadAllItemRows(items, func(request *protocol.ReadItemsRequest) (*protocol.ItemRowsPage, error) {
		return routing.CallAny(ctx, cell.Router, protocol.MethodReadItems, request)
	})
}

func (c *copier) readRowPairs(ctx context.Context, items []*protocol.MoveItem) ([]rowPair, error) {
	var rows [2][]*protocol.ItemRows
	var reads errgroup.Group
	for index, cell := range []*operator.Client{c.source, c.destination} {
		reads.Go(func() (err error) {
			rows[index], err = readItemRows(ctx, cell, items)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	pairs := make([]rowPair, len(items))
	for index, item := range items {
		pairs[index] = rowPair{item, rows[0][index], rows[1][index]}
	}
	return pairs, nil
}

// copyItems returns nil once the destination has each of items as the source had it at some time during the call.
func (c *copier) copyItems(ctx context.Context, items []*protocol.MoveItem) error {
	var keys []*protocol.MoveItem
	keysByName, uploadIDs := map[[2]string]*protocol.MoveItem{}, map[[2]string][]uint64{}
	for _, item := range items {
		name := [2]string{item.Bucket, item.Key}
		key := keysByName[name]
		if key == nil {
			key = &protocol.MoveItem{Bucket: item.Bucket, Key: item.Key, FirstVersionId: afterAllVersionIDs}
			keys, keysByName[name] = append(keys, key), key
		}
		if item.UploadId == 0 {
			key.FirstVersionId = min(key.FirstVersionId, item.FirstVersionId)
		} else {
			uploadIDs[name] = append(uploadIDs[name], item.UploadId)
		}
	}
	pairs, err := c.readRowPairs(ctx, keys)
	if err != nil {
		return err
	}
	var lostKeys []string
	var lostKeysMutex sync.Mutex
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(maxConcurrentKeys)
	for _, rows := range pairs {
		copies.Go(func() error {
			err := c.copyKeyWithRetries(ctx, rows, uploadIDs[[2]string{rows.item.Bucket, rows.item.Key}])
			if err == nil {
				return nil
			}
			path := rows.item.Bucket + "/" + rows.item.Key
			if !errors.Is(err, errContentLost) {
				return fmt.Errorf("copy %q: %w", path, err)
			}
			lostKeysMutex.Lock()
			defer lostKeysMutex.Unlock()
			lostKeys = append(lostKeys, fmt.Sprintf("%q", path))
			return nil
		})
	}
	if err := copies.Wait(); err != nil || len(lostKeys) == 0 {
		return err
	}
	slices.Sort(lostKeys)
	return &LostContentError{Keys: lostKeys}
}

func (c *copier) copyKeyWithRetries(ctx context.Context, rows rowPair, uploadIDs []uint64) error {
	var backoff retry.Backoff
	for attemptCount := 1; ; attemptCount++ {
		if attemptCount > 1 || !rows.hasCommonBase() {
			pairs, err := c.readRowPairs(ctx, []*protocol.MoveItem{{Bucket: rows.item.Bucket, Key: rows.item.Key}})
			if err != nil {
				return err
			}
			rows = pairs[0]
		}
		err := c.copyKey(ctx, rows, uploadIDs)
		code := protocol.GetCode(err)
		concernsWholeMove := code == protocol.Code_PRECONDITION_FAILED || code == protocol.Code_CLUSTER_FULL
		if err == nil || concernsWholeMove || attemptCount == maxKeyAttemptCount || backoff.Wait(ctx) != nil {
			return err
		}
		// The attempt may have removed a version and not its upload.
		for _, version := range rows.destination.Versions {
			uploadIDs = append(uploadIDs, version.UploadId)
		}
	}
}

// listItems returns a page of the scan or the journal of cell.
func (c *copier) listItems(
	ctx context.Context, cell *operator.Client, request *protocol.ListItemsRequest,
) (*protocol.ItemPage, error) {
	request.MoveId = c.moveID
	return routing.CallAny(ctx, cell.Router, protocol.MethodListItems, request)
}

// copyScanPage copies the page of the scan of cell that starts at cursor.
func (c *copier) copyScanPage(ctx context.Context, cell *operator.Client, cursor []byte) (*protocol.ItemPage, error) {
	page, err := c.listItems(ctx, cell, &protocol.ListItemsRequest{
		Start: &protocol.ListItemsRequest_ScanCursor{ScanCursor: cursor},
	})
	if err != nil {
		return nil, err
	}
	items := page.Items
	if last := c.lastScanPage; len(cursor) > 0 && bytes.Equal(cursor, last.GetNextScanCursor()) && len(last.Items) > 0 {
		// The previous page has copied all versions of its last key, which may fill many further pages.
		items = slices.DeleteFunc(slices.Clone(items), last.Items[len(last.Items)-1].EqualVT)
	}
	if err := c.copyItems(ctx, items); err != nil {
		return nil, err
	}
	c.lastScanPage = page
	return page, nil
}
