package clustertest

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

// SetTransitionRule is AddTransitionRule for this cluster.
func (c *Cluster) SetTransitionRule(ctx context.Context, bucket string) error {
	admin := c.NewOperator()
	defer admin.Close()
	return AddTransitionRule(ctx, admin, bucket)
}

// AddTransitionRule gives bucket a lifecycle rule that converts every version of at least
// protocol.MinStripedChunkBytes at an age of 1 s, unless it has that rule.
func AddTransitionRule(ctx context.Context, admin *operator.Client, bucket string) error {
	logTime, err := admin.Router.GetLogTime(ctx)
	if err != nil {
		return err
	}
	stored, err := routing.CallAny(
		ctx,
		admin.Router,
		protocol.MethodGetLifecycle,
		&protocol.GetLifecycleRequest{Bucket: bucket},
	)
	if err != nil {
		return err
	}
	rules := slices.DeleteFunc(stored.Rules, (*protocol.LifecycleRule).HasTransition)
	transition := &protocol.Transition{AgeSeconds: 1}
	rule := &protocol.LifecycleRule{
		Id:                   "stripes",
		MinSize:              1,
		CurrentTransition:    transition,
		NoncurrentTransition: transition,
	}
	outcome, err := routing.CallLeader(ctx, admin.Router, protocol.MethodMutate, &protocol.Mutation{
		Request: &protocol.Request{
			Id: []byte(rand.Text()[:protocol.RequestIDBytes]), SupportedVersion: protocol.SupportedClusterVersion,
			DeadlineLogTime: logTime + protocol.BaseRequestTimeout.Milliseconds(),
		},
		Operation: &protocol.Mutation_SetLifecycle{SetLifecycle: &protocol.SetLifecycle{
			Bucket: bucket, Lifecycle: &protocol.Lifecycle{Rules: append(rules, rule)},
		}},
	})
	return proposer.RequireSuccess(outcome, err)
}

// WaitForStripes waits until the cluster has chunkCount stripes and no backlog, and returns their status.
func (c *Cluster) WaitForStripes(ctx context.Context, chunkCount int) (stripes *protocol.StripeStatus, _ error) {
	admin := c.NewOperator()
	defer admin.Close()
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	err := operator.WaitUntil(ctx, func() error {
		status, err := admin.GetLeaderStatus(ctx)
		stripes = status.GetStripes()
		if err == nil && (stripes.GetCounts().CountChunks() != uint64(chunkCount) || stripes.GetBacklogBytes() > 0) {
			return fmt.Errorf("status is %v, expected %d stripes and no backlog", stripes, chunkCount)
		}
		return err
	})
	return stripes, err
}
