package gateway

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/zalvora/zalstore/client"
)

const (
	// maxConcurrencyPerKey applies to listings, and separately to requests with an XML body.
	maxConcurrencyPerKey = 16
	// An XML body counts as at least minDocumentWeight bytes of its key's share.
	maxDocumentBytesPerKey = 2 * maxListDocumentBytes
	minDocumentWeight      = maxDocumentBytesPerKey / maxConcurrencyPerKey
	// maxLargeDocumentBytes bounds the XML bodies above maxSmallDocumentBytes of all keys together.
	maxLargeDocumentBytes = 2 * maxDocumentBytesPerKey
	maxSmallDocumentBytes = 64 << 10
	// shareWaitTimeout is how long a request waits for a bound before it gets SlowDown.
	shareWaitTimeout = time.Second
)

// keyShare bounds the expensive requests of one access key, so that they cannot use up what other keys need (R24).
type keyShare struct {
	listings, documentBytes *semaphore.Weighted
	// largeDocumentBytes is shared by all keys.
	largeDocumentBytes *semaphore.Weighted
}

func newKeyShare(largeDocumentBytes *semaphore.Weighted) *keyShare {
	return &keyShare{
		listings:           semaphore.NewWeighted(maxConcurrencyPerKey),
		documentBytes:      semaphore.NewWeighted(maxDocumentBytesPerKey),
		largeDocumentBytes: largeDocumentBytes,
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

// readDocument reads an XML body of sizeBytes or, if that is negative, of at most maxBytes. It reserves the body only
// when it is complete or proves large, so that slow senders of small bodies do not hold their key's share.
func (r *request) readDocument(source io.Reader, maxBytes, sizeBytes int64) ([]byte, error) {
	var document bytes.Buffer
	if sizeBytes <= maxSmallDocumentBytes {
		readBytes, err := document.ReadFrom(io.LimitReader(source, maxSmallDocumentBytes+1))
		if err != nil || readBytes == 0 {
			return nil, err
		}
		if readBytes <= maxSmallDocumentBytes {
			return document.Bytes(), r.reserveDocument(readBytes)
		}
		sizeBytes = maxBytes
	}
	if err := r.reserveDocument(sizeBytes); err != nil {
		return nil, err
	}
	_, err := document.ReadFrom(source)
	return document.Bytes(), err
}

// reserveDocument counts an XML body of sizeBytes against the bounds until the request ends.
func (r *request) reserveDocument(sizeBytes int64) error {
	share := r.accessKey.share
	err := r.reserve(share.documentBytes, max(sizeBytes, minDocumentWeight), "XML bodies of that key")
	if err != nil || sizeBytes <= maxSmallDocumentBytes {
		return err
	}
	return r.reserve(share.largeDocumentBytes, sizeBytes, "large XML bodies")
}

// reservation is the part of a bound that a request holds.
type reservation struct {
	bound  *semaphore.Weighted
	weight int64
}

// reserve holds weight of bound until the request ends. description names what bound counts.
func (r *request) reserve(bound *semaphore.Weighted, weight int64, description string) error {
	ctx, cancel := context.WithTimeout(r.ctx, shareWaitTimeout)
	defer cancel()
	if bound.Acquire(ctx, weight) != nil {
		return cmp.Or(r.ctx.Err(), fmt.Errorf("%w: a request of the access key %s waited %v for other %s",
			client.ErrOverloaded, r.accessKey.ID, shareWaitTimeout, description))
	}
	r.reservations = append(r.reservations, reservation{bound, weight})
	return nil
}

func (r *request) releaseReservations() {
	for _, held := range r.reservations {
		held.bound.Release(held.weight)
	}
}
