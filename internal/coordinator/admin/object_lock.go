package admin

import (
	"context"

	"github.com/zalvora/zalstore/internal/protocol"
)

// RunLockOperation serves protocol.MethodRunLockOperation.
func (s *Service) RunLockOperation(ctx context.Context, request *protocol.LockOperation) (*protocol.Empty, error) {
	switch operation := request.Operation.(type) {
	case *protocol.LockOperation_ResumeRemovals:
		resumption := &protocol.Command_ResumeRemovals{ResumeRemovals: operation.ResumeRemovals}
		return &protocol.Empty{}, s.ChangeSetting(ctx, &protocol.Command{Operation: resumption})
	case *protocol.LockOperation_DiscardLostVersion:
		discard := &protocol.Command_DiscardLostVersion{DiscardLostVersion: operation.DiscardLostVersion}
		_, err := s.Proposer.Apply(ctx, &protocol.Command{Operation: discard})
		return &protocol.Empty{}, err
	default:
		return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "request has no known operation")
	}
}
