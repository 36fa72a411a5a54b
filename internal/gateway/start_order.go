package gateway

import (
	"bytes"
	"context"
	"hash/maphash"

	"github.com/zalvora/zalstore/internal/base/scheduling"
)

// accessKeyPrefixes precede the access key ID in a header or query of Signature Version 4, and in those of Version 2.
var accessKeyPrefixes = [][]byte{[]byte("Credential="), []byte("AWSAccessKeyId="), []byte(" AWS ")}

var callerHashSeed = maphash.MakeSeed()

// newStartFunction returns a value for http1.Server.WaitForStart, which is nil if poller is.
func newStartFunction(ctx context.Context, poller *scheduling.Poller) func(input []byte) {
	if poller == nil {
		return nil
	}
	queue := scheduling.NewStartQueue(ctx, poller.WaitForPoll)
	return func(input []byte) {
		if !queue.TryStart() {
			queue.WaitForStart(maphash.Bytes(callerHashSeed, findClaimedAccessKey(input)))
		}
	}
}

// findClaimedAccessKey returns the access key ID in the first bytes of a request, or nil. The ID is not verified, so it
// may only order the requests. Admission control uses the authenticated key (R24).
func findClaimedAccessKey(input []byte) []byte {
	for _, prefix := range accessKeyPrefixes {
		if _, suffix, isFound := bytes.Cut(input, prefix); isFound {
			return suffix[:max(bytes.IndexAny(suffix, "/%&: \r"), 0)]
		}
	}
	return nil
}
