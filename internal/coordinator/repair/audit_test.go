package repair

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

// auditWithOutage runs one audit pass of volume 1, which fails all calls for outageDuration from the first one.
func (s *slowStore) auditWithOutage(outageDuration time.Duration) {
	s.applyCommands(newRegistration(1, true))
	volume, tracker := s.GetVolume(1), s.newTracker()
	s.reportLive(tracker, 1, 2, 3)

	host, server := rpctest.NewFabric().NewHost(volume.Address), rpc.NewServer(s.logger)
	listener, err := host.Listen(volume.Address)
	require.NoError(s.t, err)
	getFirstCallTime := sync.OnceValue(time.Now)
	protocol.MethodCheckReplicas.Handle(
		server,
		func(context.Context, *protocol.CheckReplicasRequest) (*protocol.CheckReplicasResponse, error) {
			if time.Since(getFirstCallTime()) < outageDuration {
				return nil, errors.New("injected outage")
			}
			return &protocol.CheckReplicasResponse{Epoch: volume.Epoch}, nil
		},
	)
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(s.t.Context(), listener) })
	s.t.Cleanup(serving.Wait)

	client := rpc.NewClient(host)
	defer client.Close()
	manager := NewManager(Config{
		Store: s.Store, Liveness: tracker, Counter: NewCounter(s.Store, tracker, s.logger),
		Proposer: proposer.New(s, 1), Client: client, Logger: s.logger,
	})
	s.t.Log(manager.runAudit(s.t.Context(), tracker.GetSnapshot().GetVolume(1)))
}

func TestLongAuditSurvivesAShortOutageOfItsVolume(t *testing.T) {
	runWithSlowStore(t, func(t *testing.T, s *slowStore) {
		s.auditWithOutage(5 * time.Second)
		require.False(t, s.GetVolume(1).NeedsAudit)
	})
}

func TestAuditScanEndsOnceEveryAuditHasFailed(t *testing.T) {
	runWithSlowStore(t, func(t *testing.T, s *slowStore) {
		startTime := time.Now()
		s.auditWithOutage(2 * s.scanDuration)
		require.Less(t, time.Since(startTime), s.scanDuration/2)
		require.True(t, s.GetVolume(1).NeedsAudit)
	})
}
