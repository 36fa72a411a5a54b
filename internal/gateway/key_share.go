package gateway

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/admission"
	"github.com/zalvora/zalstore/internal/gateway/http1"
)

const (
	// maxConcurrencyPerKey applies to listings, and separately to requests with an XML body.
	maxConcurrencyPerKey = 16
	// An XML body counts as at least minDocumentWeight bytes of its key's share.
	maxDocumentBytesPerKey = 2 * maxListDocumentBytes
	minDocumentWeight      = maxDocumentBytesPerKey / maxConcurrencyPerKey
)

var errTooManyConnections = fmt.Errorf("%w: the access key holds its share of the connections", client.ErrOverloaded)

// keyShare bounds the requests of one access key, so that they cannot use up what other keys need (R24).
type keyShare struct {
	caller       admission.Caller
	requestCount atomic.Int64

	listings, documentBytes, bulkDeletes *semaphore.Weighted
	// failedBulkDeleteCount counts the deletes under bulkDeletes that the cluster could not serve.
	failedBulkDeleteCount atomic.Int64
	// xmlTurns leaves the key one core for encoding and decoding XML while other keys are active.
	xmlTurns admission.Turns
	// largeDocuments is shared by all keys.
	largeDocuments *largeDocumentStorage
}

func newKeyShare(largeDocuments *largeDocumentStorage) *keyShare {
	return &keyShare{
		listings:       semaphore.NewWeighted(maxConcurrencyPerKey),
		documentBytes:  semaphore.NewWeighted(maxDocumentBytesPerKey),
		bulkDeletes:    semaphore.NewWeighted(maxBulkDeletesPerKey),
		xmlTurns:       admission.NewTurns(1),
		largeDocuments: largeDocuments,
	}
}

// limitListings returns serve under the concurrency limit of the request's access key.
func limitListings(serve func(*handler, *request) error) func(*handler, *request) error {
	return func(h *handler, r *request) error {
		if err := r.reserve(r.accessKey.share.listings, 1, "listings of that key"); err != nil {
			return err
		}
		return serve(h, r)
	}
}

// admitRequest makes an authorized request count against its key's shares of the connections and of the client.
func (h *handler) admitRequest(r *request) error {
	share := r.accessKey.share
	if !h.requestQuota.TryAcquire(&share.requestCount, 1) {
		r.setHeader("Connection", "close")
		return errTooManyConnections
	}
	http1.ProtectConnection(r.writer)
	r.requestQuota = &h.requestQuota
	r.deriveContext(&share.caller)
	return nil
}

// reservation is the part of a bound that a request holds.
type reservation struct {
	bound  *semaphore.Weighted
	weight int64
}

// reserve holds weight of bound until the request ends. description names what bound counts.
func (r *request) reserve(bound *semaphore.Weighted, weight int64, description string) error {
	if admission.Wait(r.ctx, func(ctx context.Context) error { return bound.Acquire(ctx, weight) }) != nil {
		return cmp.Or(r.ctx.Err(), fmt.Errorf("%w: a request of the access key %s waited up to %v for other %s",
			client.ErrOverloaded, r.accessKey.ID, admission.MaxWaitTime, description))
	}
	r.reservations = append(r.reservations, reservation{bound, weight})
	return nil
}

// runXMLWork calls work, which must only compute. The work of a request that holds a reservation may be large, and
// waits for a turn.
func (r *request) runXMLWork(work func() error) error {
	if len(r.reservations) > 0 {
		defer r.accessKey.share.xmlTurns.Take(r.ctx)()
	}
	return work()
}

// releaseSharedReservations precedes a response, whose client must not be able to hold what other keys need.
func (r *request) releaseSharedReservations() {
	for index, held := range r.reservations {
		if held.bound == r.accessKey.share.largeDocuments.memoryBytes {
			held.bound.Release(held.weight)
			r.reservations[index].weight = 0
		}
	}
}

func (r *request) releaseReservations() {
	for _, held := range r.reservations {
		held.bound.Release(held.weight)
	}
	if r.requestQuota != nil {
		r.requestQuota.Release(&r.accessKey.share.requestCount, 1)
	}
}
