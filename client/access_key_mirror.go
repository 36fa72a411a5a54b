package client

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

// AccessKeyMirror lists the access keys repeatedly, and downloads them only when they have changed. It is not safe for
// concurrent use.
type AccessKeyMirror struct {
	client *Client
	// query calls source, which is the cell that has sent the last index.
	query       func(context.Context, *protocol.Query) (*protocol.QueryResult, error)
	source      *cellClient
	revocations *revocationWatcher
	// downloads is keyed by ID. It outlasts a failed List, so that the next one continues the download.
	downloads map[string]downloadedKey
	// keys is the last download, and indexDigest never describes other keys.
	keys        []AccessKey
	indexDigest []byte
	// validKeys is the last result, which omits the keys that another cell has revoked.
	validKeys []AccessKey
}

type downloadedKey struct {
	key    AccessKey
	digest []byte
}

// NewAccessKeyMirror returns a mirror that has downloaded nothing yet.
func (c *Client) NewAccessKeyMirror() *AccessKeyMirror {
	m := &AccessKeyMirror{
		client: c, downloads: map[string]downloadedKey{},
		revocations: &revocationWatcher{revokedIDs: map[string]bool{}, latestPolls: map[*cellClient]*keyPoll{}},
	}
	m.query = func(ctx context.Context, request *protocol.Query) (*protocol.QueryResult, error) {
		return m.source.sendQuery(ctx, request)
	}
	return m
}

// GuardCells makes the client send no request to one of several cells unless List has reported that cell's revocations
// within maxAge. It is for a server that authorizes requests with the results of List, and must precede the first List.
// The server calls stop when it ends.
func (m *AccessKeyMirror) GuardCells(maxAge time.Duration) (stop func()) {
	m.revocations.maxAge = maxAge
	m.client.keyListGuard.Store(m.revocations)
	return func() { m.client.keyListGuard.CompareAndSwap(m.revocations, nil) }
}

// List returns what [Client.ListAccessKeys] does, without the keys that any cell has reported as revoked. It needs only
// one cell. Results share memory, and must not be modified.
//
// If only the download of new keys fails, List returns the error together with the other current keys.
func (m *AccessKeyMirror) List(ctx context.Context) ([]AccessKey, error) {
	result, err := m.readIndex(ctx)
	if err != nil {
		return nil, exportError(err)
	}
	index, haveKeysChanged := result.AccessKeyIndex, true
	switch {
	case index == nil:
		ids, err := m.downloadAll(ctx, result)
		if err != nil {
			return nil, exportError(err)
		}
		m.retainKeys(ids)
	case bytes.Equal(index.Digest, m.indexDigest):
		haveKeysChanged = false
	default:
		var ids []string
		if ids, err = m.downloadMissing(ctx, index.Entries); err != nil {
			ids = m.listDownloaded(index.Entries)
		}
		// The digest of an index also covers its revocations.
		if m.retainKeys(ids); len(m.listDownloaded(index.Entries)) == len(index.Entries) {
			m.indexDigest = index.Digest
		}
	}
	m.validKeys = m.revocations.removeRevoked(m.keys, m.validKeys, haveKeysChanged)
	return m.validKeys, exportError(err)
}

// readIndex sets m.source, and returns its index or, from the first release, its first page.
func (m *AccessKeyMirror) readIndex(ctx context.Context) (*protocol.QueryResult, error) {
	cells := m.client.cells.GetMap()
	if len(cells.Cells) > 1 {
		poll, err := m.revocations.pollCells(ctx, cells, m.indexDigest)
		if err != nil {
			return nil, err
		}
		m.source = poll.cell
		return poll.result, nil
	}
	m.source = cells.Cells[0].State
	poll := &keyPoll{cell: m.source, startTime: time.Now()}
	if poll.result, poll.err = m.queryKeys(ctx, newKeyIndexQuery(m.indexDigest).GetListAccessKeys()); poll.err == nil {
		m.revocations.recordPoll(poll)
	}
	return poll.result, poll.err
}

// queryKeys adds the keys of the result to m.downloads.
func (m *AccessKeyMirror) queryKeys(
	ctx context.Context, request *protocol.ListAccessKeys,
) (*protocol.QueryResult, error) {
	result, err := m.query(ctx, &protocol.Query{Operation: &protocol.Query_ListAccessKeys{ListAccessKeys: request}})
	if err != nil {
		return nil, err
	}
	for _, key := range result.AccessKeys {
		encoded, err := key.MarshalVT()
		if err != nil {
			return nil, err
		}
		m.downloads[key.Id] = downloadedKey{decodeAccessKey(key), protocol.ComputeAccessKeyDigest(encoded)}
	}
	return result, nil
}

// downloadAll continues after page, from a coordinator that has no index, and returns the IDs of all keys.
func (m *AccessKeyMirror) downloadAll(ctx context.Context, page *protocol.QueryResult) (ids []string, err error) {
	for {
		ids = append(ids, convertSlice(page.AccessKeys, (*protocol.AccessKey).GetId)...)
		if !page.IsTruncated {
			return ids, nil
		}
		page, err = m.queryKeys(ctx, &protocol.ListAccessKeys{Page: &protocol.Page{StartAfter: getLast(ids)}})
		if err != nil {
			return nil, err
		}
	}
}

// downloadMissing returns the IDs of entries, except for those that it finds revoked since the index was read.
func (m *AccessKeyMirror) downloadMissing(
	ctx context.Context, entries []*protocol.AccessKeyDigest,
) (ids []string, err error) {
	for _, entry := range entries {
		if !bytes.Equal(m.downloads[entry.Id].digest, entry.Digest) {
			delete(m.downloads, entry.Id)
			if err := m.downloadThrough(ctx, getLast(ids), entry.Id); err != nil {
				return nil, err
			}
		}
		if _, exists := m.downloads[entry.Id]; exists {
			ids = append(ids, entry.Id)
		}
	}
	return ids, nil
}

// listDownloaded returns the IDs of the entries whose keys have been downloaded.
func (m *AccessKeyMirror) listDownloaded(entries []*protocol.AccessKeyDigest) (ids []string) {
	for _, entry := range entries {
		if bytes.Equal(m.downloads[entry.Id].digest, entry.Digest) {
			ids = append(ids, entry.Id)
		}
	}
	return ids
}

// downloadThrough downloads the pages after startAfter, up to the one that would contain lastID.
func (m *AccessKeyMirror) downloadThrough(ctx context.Context, startAfter, lastID string) error {
	for startAfter < lastID {
		page, err := m.queryKeys(ctx, &protocol.ListAccessKeys{Page: &protocol.Page{StartAfter: startAfter}})
		if err != nil || !page.IsTruncated {
			return err
		}
		startAfter = getLast(page.AccessKeys).GetId()
	}
	return nil
}

// retainKeys makes the downloads with ids, which are sorted, the result, and forgets the others.
func (m *AccessKeyMirror) retainKeys(ids []string) {
	maps.DeleteFunc(m.downloads, func(id string, _ downloadedKey) bool {
		_, isRetained := slices.BinarySearch(ids, id)
		return !isRetained
	})
	m.keys = convertSlice(ids, func(id string) AccessKey { return m.downloads[id].key })
	digests := convertSlice(ids, func(id string) []byte { return m.downloads[id].digest })
	m.indexDigest = protocol.ComputeAccessKeyDigest(slices.Concat(digests...))
}
