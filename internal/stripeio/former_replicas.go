package stripeio

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/rpc/retry"
)

// formerSilenceTimeout bounds Call.SilenceTimeout for former replicas, because the fragments may already have used most
// of protocol.RefusalDeadline.
const formerSilenceTimeout = time.Second

// readFormerReplica is ReadChunk after the fragments have failed with stripeErr. Its error wraps stripeErr only if
// every former replica is damaged, because callers treat ErrTooManyDamaged and ErrUndecodable as permanent.
func (s *Stripe) readFormerReplica(
	ctx context.Context, stripeErr error,
) (*buffer.Buffer, protocol.BlockChecksums, error) {
	names, size, damagedCount := s.Chunk.Stripe.FormerReplicas, int(s.Chunk.Size), 0
	call := Call{
		Start: func(index int, callback func(*protocol.ReadResponse, *buffer.Buffer, error)) rpc.Call {
			return s.startRead(names[index], 0, size, callback)
		},
		Verify: func(r reply) error {
			err := checkReplySize(r, size)
			if err == nil {
				err = s.getOpenFunc()(r.Response.BlockChecksums, 0, r.Payload)
			}
			if protocol.IsDamage(err) {
				damagedCount++
			}
			return err
		},
		Targets: make([]*retry.Health, len(names)),
	}
	for index, name := range names {
		call.Targets[index] = s.getHealth(name)
	}
	s.configureCall(&call)
	call.SilenceTimeout = min(call.SilenceTimeout, formerSilenceTimeout)
	switch r, err := call.Run(ctx, s.Hedger); {
	case err == nil:
		return r.Payload, slices.Clone(r.Response.BlockChecksums), nil
	case damagedCount == len(names):
		return nil, nil, fmt.Errorf("%w; former replicas: %s", stripeErr, err.Error())
	default:
		return nil, nil, fmt.Errorf("%s; former replicas: %w", stripeErr.Error(), err)
	}
}
