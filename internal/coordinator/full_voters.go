package coordinator

import (
	"context"
	"slices"
	"strings"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// watchFullVoters stops the growth of the metadata while commits need a voter whose disk is full. A full leader hands
// over to a voter that is not, so that one disk stops no puts, unless that voter lacks the volumes for them.
func (l *leadership) watchFullVoters(ctx context.Context) {
	async.RunPeriodically(ctx, diskSpaceInterval, func() {
		views, voterCount := l.links.CollectVoterViews(ctx)
		var fullAddresses, otherAddresses []string
		addVoter := func(address string, isFull bool) {
			if isFull {
				fullAddresses = append(fullAddresses, address)
			} else {
				otherAddresses = append(otherAddresses, address)
			}
		}
		isLeaderFull := l.config.diskSpace.isFull.Load()
		addVoter(l.config.AdvertiseAddress, isLeaderFull)
		for _, view := range views {
			addVoter(view.Address, view.IsDiskFull)
		}
		if len(fullAddresses) > 0 && 2*len(otherAddresses) <= voterCount {
			l.fullDisksError.Store(new(protocol.Errorf(protocol.Code_CLUSTER_FULL,
				"cluster is full: the coordinators %s lack disk space or inodes", strings.Join(fullAddresses, ", "))))
			return
		}
		l.fullDisksError.Store(nil)
		if !isLeaderFull {
			return
		}
		if index := slices.IndexFunc(views, l.links.CanReplaceFullLeader); index >= 0 {
			l.linkMonitor.TransferLeadership(ctx, views[index].Address, "disk is full")
		}
	})
}

// checkCoordinatorSpace returns an error with Code_CLUSTER_FULL while the metadata must not grow.
func (l *leadership) checkCoordinatorSpace() error {
	if err := l.fullDisksError.Load(); err != nil {
		return *err
	}
	return nil
}

// checkSpaceFor refuses only the requests that begin to add metadata. Those that finish or remove something pass.
func (l *leadership) checkSpaceFor(message rpc.Message) error {
	switch message := message.(type) {
	case *protocol.BeginRequest:
		return l.checkCoordinatorSpace()
	case *protocol.PositionedMutation:
		return l.checkSpaceFor(message.Mutation)
	case *protocol.Mutation:
		switch message.GetOperation().(type) {
		case *protocol.Mutation_CreateBucket, *protocol.Mutation_PutEmptyObject, *protocol.Mutation_CreateUpload,
			*protocol.Mutation_BeginPart:
			return l.checkCoordinatorSpace()
		case *protocol.Mutation_SetObjectTags:
			if message.GetSetObjectTags().GetTags() != "" {
				return l.checkCoordinatorSpace()
			}
		case *protocol.Mutation_DeleteObject:
			condition := message.GetDeleteObject().GetCondition()
			canSucceed := !condition.GetIfAbsent() || condition.GetIfMatch() == ""
			if canSucceed && l.store.HasVersioning(message.GetDeleteObject().GetBucket()) { // It adds a delete marker.
				return l.checkCoordinatorSpace()
			}
		}
	}
	return nil
}
