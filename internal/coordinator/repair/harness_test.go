package repair

import (
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/placement"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/longtest"
)

// slowStore is a metadata store whose scan takes several pages, and minutes on the fake clock. All of its chunks are on
// the volumes 1 to 3. It is also a proposer.Node that applies each command at once.
type slowStore struct {
	*metadata.Store
	t  *testing.T
	fs *disktest.FS
	// applyLock is a channel because Apply may sleep.
	applyLock    chan struct{}
	logger       *slog.Logger
	scanDuration time.Duration
	readCount    atomic.Int64
}

func runWithSlowStore(t *testing.T, test func(*testing.T, *slowStore)) {
	longtest.SkipIfShort(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		fs := disktest.New()
		store, err := metadata.Open(metadata.Options{FS: fs, Directory: "/metadata", CacheBytes: 1})
		require.NoError(t, err)
		defer store.Close()
		s := &slowStore{Store: store, t: t, fs: fs, logger: slog.New(slog.NewTextHandler(t.Output(), nil))}
		s.applyLock = make(chan struct{}, 1)
		s.putChunks(32 << 10)
		require.NoError(t, store.Flush())
		time.Sleep(time.Minute) // Compactions end.
		fs.SetInjector(func(operation disktest.Operation) error {
			if operation.Kind == disktest.Read && strings.HasSuffix(operation.Path, ".sst") {
				s.readCount.Add(1)
				time.Sleep(time.Second)
			}
			return nil
		})
		startTime := time.Now()
		job := metadata.ScanJob{Select: func(placement.ChunkVolumes) bool { return false }}
		require.NoError(t, store.NewScanner().RunCycle(t.Context(), job))
		s.scanDuration = time.Since(startTime)
		test(t, s)
	})
}

func newRegistration(id protocol.VolumeID, requestsAudit bool) *protocol.Command {
	registration := &protocol.RegisterVolume{
		SupportedVersion: protocol.SupportedClusterVersion,
		DiskId:           []byte{byte(id)},
		Address:          fmt.Sprint("volume-", id),
		RequestsAudit:    requestsAudit,
	}
	return &protocol.Command{Operation: &protocol.Command_RegisterVolume{RegisterVolume: registration}}
}

func (s *slowStore) putChunks(chunkCount uint64) {
	newRequest := func(number uint64) *protocol.Request {
		return &protocol.Request{Id: fmt.Appendf(nil, "%016d", number), SupportedVersion: protocol.SupportedClusterVersion}
	}
	creation := &protocol.Mutation{
		Request:   newRequest(0),
		Operation: &protocol.Mutation_CreateBucket{CreateBucket: &protocol.CreateBucket{Bucket: "photos"}},
	}
	commands := []*protocol.Command{{Operation: &protocol.Command_Mutation{Mutation: creation}}}
	volumeIDs := []protocol.VolumeID{1, 2, 3}
	var votes []*protocol.Vote
	for _, id := range volumeIDs {
		commands = append(commands, newRegistration(id, false))
		votes = append(votes, &protocol.Vote{VolumeId: id, Epoch: 1, SupportedVersion: protocol.SupportedClusterVersion})
	}
	for number := uint64(1); number <= chunkCount; number++ {
		id, request := protocol.NewTransactionID(1, number), newRequest(number)
		write := &protocol.ChunkWrite{
			Request: request,
			Owner:   &protocol.Owner{Bucket: "photos", Key: fmt.Sprint(number)},
			Size:    1,
		}
		commands = append(
			commands,
			&protocol.Command{
				Operation: &protocol.Command_Prepare{
					Prepare: &protocol.Prepare{TransactionId: id, Write: write, VolumeIds: volumeIDs},
				},
			},
			&protocol.Command{
				Operation: &protocol.Command_Commit{
					Commit: &protocol.Commit{TransactionId: id, Votes: votes, Request: request},
				},
			},
		)
	}
	s.applyCommands(commands...)
	require.Equal(s.t, chunkCount, s.GetReplicaCount(1))
}

func (s *slowStore) applyCommands(commands ...*protocol.Command) {
	encoded := make([][]byte, len(commands))
	for index, command := range commands {
		var err error
		encoded[index], err = command.MarshalVT()
		require.NoError(s.t, err)
	}
	_, err := s.applyEntry(encoded...)
	require.NoError(s.t, err)
}

func (s *slowStore) applyEntry(commands ...[]byte) ([]any, error) {
	s.applyLock <- struct{}{}
	defer func() { <-s.applyLock }()
	index := s.GetAppliedState().Index + 1
	return s.StartApply(
		[]consensus.Entry{{Index: index, Term: 1, ClusterVersion: protocol.SupportedClusterVersion, Commands: commands}},
		consensus.AppliedState{Index: index, Term: 1, ClusterVersion: protocol.SupportedClusterVersion},
	)()
}

func (s *slowStore) Propose(_ uint64, command []byte, _ time.Duration, proposal consensus.Proposal) error {
	results, err := s.applyEntry(command)
	if err == nil {
		go proposal.OnApplied(results[0], nil)
	}
	return err
}

func (s *slowStore) GetStatus() consensus.Status {
	return consensus.Status{ClusterVersion: protocol.SupportedClusterVersion}
}

// newTracker returns a tracker in which all volumes are down until reportLive.
func (s *slowStore) newTracker() *liveness.Tracker {
	tracker := liveness.NewTracker(s.logger, protocol.DefaultVolumeLostTimeout)
	tracker.SetVolumes(s.ListVolumes())
	return tracker
}

func (s *slowStore) reportLive(tracker *liveness.Tracker, ids ...protocol.VolumeID) {
	for _, id := range ids {
		tracker.RecordHeartbeat(&protocol.Heartbeat{VolumeId: id, Epoch: s.GetVolume(id).Epoch}, nil)
	}
	tracker.SetVolumes(s.ListVolumes()) // It publishes a snapshot.
}
