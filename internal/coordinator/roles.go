package coordinator

import (
	"context"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// getMutation returns the mutation that request is or contains, or nil.
func getMutation(request rpc.Message) *protocol.Mutation {
	if wrapper, ok := request.(interface{ GetMutation() *protocol.Mutation }); ok {
		return wrapper.GetMutation()
	}
	mutation, _ := request.(*protocol.Mutation)
	return mutation
}

// checkCallerRole refuses the administrative requests among those of the methods that clients may call.
func checkCallerRole(ctx context.Context, request rpc.Message) error {
	if begin, isBegin := request.(*protocol.BeginRequest); isBegin && begin.Write.GetImport() != nil {
		return rpc.TrustedToCoordinator.CheckCaller(ctx)
	}
	switch getMutation(request).GetOperation().(type) {
	case *protocol.Mutation_CreateAccessKey, *protocol.Mutation_RevokeAccessKey:
		return rpc.TrustedToCoordinator.CheckCaller(ctx)
	}
	return nil
}
