package txn

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/coordinator/liveness/livenesstest"
	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

const testTerm = 2

type proposedCommand struct {
	command  *protocol.Command
	maxDelay time.Duration
	proposal consensus.Proposal
}

// harness runs a Manager against a log that applies only on request, and against volumes that answer from memory.
type harness struct {
	*Manager
	t      *testing.T
	fabric *rpctest.Fabric
	// endTerm cancels the context of Run.
	endTerm context.CancelFunc

	fakeMutex    sync.Mutex
	proposed     []proposedCommand
	proposeError error
	// voterIDs holds the volumes that have staged each transaction.
	voterIDs map[protocol.TransactionID][]protocol.VolumeID
	received []*protocol.DecisionsRequest
}

func runWithManager(t *testing.T, volumes string, inDoubt []*protocol.Prepare, test func(*testing.T, *harness)) {
	synctest.Test(t, func(t *testing.T) {
		var goroutines sync.WaitGroup
		t.Cleanup(goroutines.Wait)
		h := &harness{t: t, fabric: rpctest.NewFabric(), voterIDs: map[protocol.TransactionID][]protocol.VolumeID{}}
		// The delay lets a test stage inherited transactions before the first poll arrives.
		h.fabric.SetDelay(rpctest.AnyHost, rpctest.AnyHost, time.Millisecond)
		snapshot, logger := livenesstest.ParseSnapshot(volumes), slog.New(slog.DiscardHandler)
		for _, volume := range snapshot.Volumes {
			listener, err := h.fabric.NewHost(volume.Address).Listen(volume.Address)
			require.NoError(t, err)
			server := rpc.NewServer(logger)
			protocol.MethodPollVotes.Handle(server, h.servePoll)
			protocol.MethodApplyDecisions.Handle(server, h.serveDecisions)
			protocol.MethodCopy.Handle(server, serveCopy)
			protocol.MethodCheckReplicas.Handle(server, h.serveReplicaCheck)
			goroutines.Go(func() { server.Serve(t.Context(), listener) })
		}
		client := rpc.NewClient(h.fabric.NewHost("leader"))
		t.Cleanup(client.Close)
		h.Manager = NewManager(Config{
			ClusterID: 7, Proposer: proposer.New(h, testTerm), HasRecentHeartbeats: func() bool { return true },
			GetVolumes: func() *liveness.Snapshot { return snapshot },
			GetMark:    func(protocol.VolumeID) (*protocol.Mark, uint64) { return nil, 0 },
			Client:     client, Logger: logger, PutDuration: prometheus.ObserverFunc(func(float64) {}),
		}, inDoubt)
		ctx, cancel := context.WithCancel(t.Context())
		h.endTerm = cancel
		goroutines.Go(func() { h.Run(ctx) })
		test(t, h)
	})
}

func (h *harness) Propose(_ uint64, encoded []byte, maxDelay time.Duration, proposal consensus.Proposal) error {
	h.fakeMutex.Lock()
	defer h.fakeMutex.Unlock()
	if h.proposeError != nil {
		return h.proposeError
	}
	command := &protocol.Command{}
	h.proposed = append(h.proposed, proposedCommand{command, maxDelay, proposal})
	return command.UnmarshalVT(encoded)
}

func (h *harness) GetStatus() consensus.Status {
	return consensus.Status{}
}

func (h *harness) setProposeError(err error) {
	h.fakeMutex.Lock()
	defer h.fakeMutex.Unlock()
	h.proposeError = err
}

func (h *harness) servePoll(
	_ context.Context, request *protocol.PollVotesRequest,
) (*protocol.PollVotesResponse, error) {
	h.fakeMutex.Lock()
	defer h.fakeMutex.Unlock()
	response := &protocol.PollVotesResponse{Votes: map[protocol.TransactionID]*protocol.Vote{}}
	for _, id := range request.TransactionIds {
		if slices.Contains(h.voterIDs[id], request.VolumeId) {
			response.Votes[id] = &protocol.Vote{VolumeId: request.VolumeId}
		}
	}
	return response, nil
}

func (h *harness) serveDecisions(_ context.Context, request *protocol.DecisionsRequest) (*protocol.Empty, error) {
	h.fakeMutex.Lock()
	defer h.fakeMutex.Unlock()
	h.received = append(h.received, request)
	return &protocol.Empty{}, nil
}

func (h *harness) stageOn(id protocol.TransactionID, volumeIDs ...protocol.VolumeID) {
	h.fakeMutex.Lock()
	defer h.fakeMutex.Unlock()
	h.voterIDs[id] = volumeIDs
}

// applyProposed reports success for all proposed commands and describes them in log order.
func (h *harness) applyProposed() []string {
	h.fakeMutex.Lock()
	proposed := h.proposed
	h.proposed = nil
	h.fakeMutex.Unlock()
	var descriptions []string
	for _, entry := range proposed {
		descriptions = append(descriptions, describeCommand(entry.command))
		entry.proposal.OnApplied(&protocol.Outcome{}, nil)
	}
	return descriptions
}

func describeCommand(command *protocol.Command) string {
	switch operation := command.Operation.(type) {
	case *protocol.Command_Prepare:
		return "prepare " + protocol.FormatTransactionID(operation.Prepare.TransactionId)
	case *protocol.Command_Commit:
		return "commit " + protocol.FormatTransactionID(operation.Commit.TransactionId)
	case *protocol.Command_Abort:
		return "abort " + protocol.FormatTransactionID(operation.Abort.TransactionId)
	case *protocol.Command_Mutation:
		return "mutation"
	default:
		return fmt.Sprintf("%T", operation)
	}
}

// requireProposedAfter advances the clock by delay and applies the proposed commands, which must equal expected.
func (h *harness) requireProposedAfter(delay time.Duration, expected ...string) {
	h.t.Helper()
	time.Sleep(delay)
	synctest.Wait()
	require.Equal(h.t, expected, h.applyProposed())
}

func newWrite(key string, size uint32) *protocol.ChunkWrite {
	return &protocol.ChunkWrite{Owner: &protocol.Owner{Bucket: "photos", Key: key}, Size: size}
}

var errBeginDeferred = errors.New("the Begin was deferred")

func (h *harness) tryBegin(request *protocol.BeginRequest) (response *protocol.BeginResponse, err error) {
	err = errBeginDeferred
	h.Begin(request, func(begun *protocol.BeginResponse, beginErr error) { response, err = begun, beginErr })
	h.applyProposed()
	return response, err
}

func (h *harness) beginPut(key string, retryCount uint32) protocol.TransactionID {
	h.t.Helper()
	response, err := h.tryBegin(&protocol.BeginRequest{Write: newWrite(key, 1), RetryCount: retryCount})
	require.NoError(h.t, err)
	return response.TransactionId
}

func (h *harness) commitPut(id protocol.TransactionID) {
	h.Commit(&protocol.Commit{TransactionId: id}, ignoreOutcome)
}

func newDelete(key string) *protocol.Mutation {
	return &protocol.Mutation{Operation: &protocol.Mutation_DeleteObject{
		DeleteObject: &protocol.DeleteObject{Bucket: "photos", Key: key},
	}}
}
