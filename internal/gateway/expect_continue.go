package gateway

import (
	"errors"
	"strings"

	"github.com/maypok86/otter/v2"

	"github.com/zalvora/zalstore/client"
)

const maxSeenBucketCount = 16 << 10

func newSeenBuckets() *otter.Cache[string, struct{}] {
	return otter.Must(&otter.Options[string, struct{}]{MaximumSize: maxSeenBucketCount})
}

// checkBucketBeforeContinue spares a client that waits for "100 Continue" from sending content to an absent bucket.
// Only a bucket's first put pays for the query: if the bucket is deleted later, the put itself fails.
func (h *handler) checkBucketBeforeContinue(r *request) error {
	if r.Header["Expect"] == nil {
		return nil
	}
	if _, isSeen := h.seenBuckets.GetIfPresent(r.bucket); isSeen {
		return nil
	}
	switch _, err := h.getBucket(r.ctx, r.bucket); {
	case err == nil:
		h.seenBuckets.Set(strings.Clone(r.bucket), struct{}{})
	case !errors.Is(err, client.ErrOverloaded):
		return err
	}
	return nil
}
