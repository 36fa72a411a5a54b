package settings

import (
	"context"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

// purgeDuration bounds one call, after which the caller checks the bucket and calls again.
const purgeDuration = 2 * time.Second

// purgeBucket logs request with the bucket's keys. Apply cannot scan for them, because the object rows of a batch are
// written at its end.
func (s *Service) purgeBucket(ctx context.Context, request *protocol.PurgeBucket) error {
	var firstKey string
	for startTime := time.Now(); time.Since(startTime) < purgeDuration; {
		keys, err := s.config.Store.ListKeysToPurge(request.Bucket, firstKey)
		if err != nil || len(keys) == 0 {
			return err
		}
		purge := &protocol.PurgeBucket{Token: request.Token, Bucket: request.Bucket, Keys: keys}
		command := &protocol.Command{Operation: &protocol.Command_PurgeBucket{PurgeBucket: purge}}
		if _, err := s.config.Proposer.Apply(ctx, command); err != nil {
			return err
		}
		firstKey = keys[0]
	}
	return nil
}
