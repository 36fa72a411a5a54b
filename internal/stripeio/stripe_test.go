package stripeio

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/rpc/retry"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

// testStripe serves each fragment of a chunk from the volume whose ID is its index plus 1.
type testStripe struct {
	t       *testing.T
	chunk   *protocol.Chunk
	content []byte
	client  *rpc.Client

	mutex sync.Mutex
	// fragments has nil for a missing one.
	fragments [][]byte
	isHung    [protocol.MaxShardCount]bool
	// requests and sentBytes describe the reads so far.
	requests  []*protocol.ReadRequest
	sentBytes int
	healths   map[protocol.VolumeID]*retry.Health
	reported  []protocol.VolumeID
}

func newTestStripe(t *testing.T, dataCount, parityCount uint32, size int) *testStripe {
	buffer.EnablePoisoning()
	s := &testStripe{t: t, content: make([]byte, size), healths: map[protocol.VolumeID]*retry.Health{}}
	_, _ = rand.NewChaCha8([32]byte{}).Read(s.content)
	stripe := &protocol.Stripe{DataCount: dataCount, ParityCount: parityCount}
	s.chunk = &protocol.Chunk{Size: uint32(size), Checksum: protocol.ComputeChunkChecksum(s.content), Stripe: stripe}
	for index := range int(dataCount + parityCount) {
		fragment, err := EncodeFragment(stripe, index, s.content, protocol.NewBlockChecksums(s.content, nil))
		require.NoError(t, err)
		require.Equal(t, ComputeFragmentBytes(s.chunk), fragment.Len())
		s.fragments = append(s.fragments, fragment.Bytes())
		stripe.FragmentChecksums = append(stripe.FragmentChecksums, protocol.ComputeChunkChecksum(fragment.Bytes()))
		id := protocol.VolumeID(index + 1)
		s.chunk.Replicas = append(s.chunk.Replicas, &protocol.Replica{VolumeId: id, TransactionId: 9})
		s.healths[id] = retry.NewHealth(time.Minute, func(func(error)) {})
	}
	fabric, server := rpctest.NewFabric(), rpc.NewServer(slog.New(slog.DiscardHandler))
	listener, err := fabric.NewHost("volumes").Listen("127.0.0.1:1")
	require.NoError(t, err)
	protocol.MethodRead.HandleInline(server, s.serveRead)
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(t.Context(), listener) })
	s.client = rpc.NewClient(fabric.NewHost("client"))
	t.Cleanup(func() {
		s.client.Close()
		serving.Wait()
	})
	return s
}

func (s *testStripe) serveRead(
	ctx context.Context, request *protocol.ReadRequest, _ *buffer.Buffer, reply rpc.Reply[*protocol.ReadResponse],
) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.requests = append(s.requests, request.CloneVT())
	switch fragment := s.fragments[request.VolumeId-1]; {
	case s.isHung[request.VolumeId-1]:
		context.AfterFunc(ctx, func() { reply.Fail(ctx.Err()) })
	case fragment == nil:
		reply.Fail(protocol.Errorf(protocol.Code_REPLICA_NOT_FOUND, "fragment does not exist"))
	default:
		blocks := fragment[request.FirstBlock*protocol.BlockBytes:]
		blocks = blocks[:min(len(blocks), int(request.BlockCount)*protocol.BlockBytes)]
		s.sentBytes += len(blocks)
		reply.Send(&protocol.ReadResponse{BlockChecksums: protocol.NewBlockChecksums(fragment, nil)}, buffer.Wrap(blocks))
	}
}

func (s *testStripe) newRead() *Stripe {
	synctest.Wait()
	s.requests, s.sentBytes, s.reported = nil, 0, nil
	return &Stripe{
		Chunk: s.chunk,
		FindPeer: func(protocol.VolumeID) (rpc.Peer, protocol.ClusterID, error) {
			return s.client.GetPeer("127.0.0.1:1"), 1, nil
		},
		GetHealth: func(id protocol.VolumeID) *retry.Health { return s.healths[id] },
		OnFailure: func(name *protocol.Replica, _ error) { s.reported = append(s.reported, name.VolumeId) },
	}
}

func (s *testStripe) requireBlocks(start, end int) {
	content, err := s.newRead().ReadBlocks(s.t.Context(), start, end)
	require.NoError(s.t, err)
	require.True(s.t, bytes.Equal(s.content[start:end], content.Bytes()), "range %d to %d", start, end)
	content.Release()
}

func (s *testStripe) listReadVolumes() (ids []protocol.VolumeID) {
	synctest.Wait()
	for _, request := range s.requests {
		ids = append(ids, request.VolumeId)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// changeFragment keeps the fragment consistent with its own footer, as a fault of the encoder would.
func (s *testStripe) changeFragment(index, offset int, changesRow bool) {
	s.fragments[index][offset] ^= 1
	if changesRow {
		s.chunk.Stripe.FragmentChecksums[index] = protocol.ComputeChunkChecksum(s.fragments[index])
	}
}

func TestEveryRangeReadsOnlyOverlappedFragments(t *testing.T) {
	for _, shape := range [][3]int{{8, 3, 400_000}, {5, 4, 1<<20 + 1}, {3, 2, 3 << 18}, {3, 2, 3<<18 - 200}, {8, 4, 70}} {
		synctest.Test(t, func(t *testing.T) {
			size := shape[2]
			s := newTestStripe(t, uint32(shape[0]), uint32(shape[1]), size)
			shardBytes := getCode(s.chunk.Stripe).ComputeShardBytes(size)
			for start := 0; start < size; start += protocol.BlockBytes {
				for blockEnd := start + protocol.BlockBytes; blockEnd < size+protocol.BlockBytes; blockEnd += protocol.BlockBytes {
					end := min(blockEnd, size)
					s.requireBlocks(start, end)
					if ids := s.listReadVolumes(); end-start < size {
						require.EqualValues(t, start/shardBytes+1, ids[0])
						require.EqualValues(t, (end-1)/shardBytes+1, ids[len(ids)-1])
						require.LessOrEqual(t, s.sentBytes, end-start+3*protocol.BlockBytes+1000)
					} else {
						require.Len(t, ids, shape[0])
					}
				}
			}
		})
	}
}

func TestSegmentOfVideoIsOneRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestStripe(t, 8, 3, protocol.MaxChunkBytes)
		s.requireBlocks(3<<20, 4<<20)
		require.Len(t, s.requests, 1)
	})
}

func TestReadSurvivesParityCountFaultsAndNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestStripe(t, 5, 4, 400_000)
		s.fragments[0], s.fragments[5] = nil, nil
		s.changeFragment(1, 10, false)
		s.fragments[2] = s.fragments[3]
		s.requireBlocks(0, len(s.content))
		require.ElementsMatch(t, []protocol.VolumeID{1, 2, 3, 6}, s.reported)
		s.requireBlocks(protocol.BlockBytes, 2*protocol.BlockBytes)

		s.fragments[8] = s.fragments[8][:100]
		_, err := s.newRead().ReadBlocks(t.Context(), 0, len(s.content))
		require.ErrorIs(t, err, ErrTooManyDamaged)
		s.requireBlocks(4*protocol.BlockBytes, 5*protocol.BlockBytes) // Its fragments are intact.
	})
}

func TestHungVolumesCostOneHedgeDelayOnce(t *testing.T) {
	for _, end := range []int{400_000, protocol.BlockBytes} {
		synctest.Test(t, func(t *testing.T) {
			s := newTestStripe(t, 8, 3, 400_000)
			s.isHung[0], s.isHung[1] = true, true
			startTime := time.Now()
			s.requireBlocks(0, end)
			require.Less(t, time.Since(startTime), 2*backgroundHedgeDelay)
			startTime = time.Now()
			s.requireBlocks(0, end)
			require.Less(t, time.Since(startTime), backgroundHedgeDelay)
			require.Equal(t, []protocol.VolumeID{3, 4, 5, 6, 7, 8, 9, 10}, s.listReadVolumes())
		})
	}
}

func TestReadTimesOutWithTooManyHungVolumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestStripe(t, 3, 2, 100_000)
		s.isHung[0], s.isHung[2], s.isHung[4] = true, true, true
		_, _, err := s.newRead().ReadChunk(t.Context())
		require.ErrorContains(t, err, "no reply within")
		require.NotErrorIs(t, err, ErrTooManyDamaged)
	})
}

func TestWrongFragmentWithTheRowsChecksumIsNeverReturned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestStripe(t, 4, 2, 400_000)
		s.changeFragment(0, 10, true)
		s.requireBlocks(0, protocol.BlockBytes)
		read, alertCount := s.newRead(), 0
		read.OnUndecodable = func(error) { alertCount++ }
		content, _, err := read.ReadChunk(t.Context())
		require.NoError(t, err)
		require.Equal(t, s.content, content.Bytes())
		require.Equal(t, 1, alertCount)
		require.Empty(t, s.reported)

		s.changeFragment(1, 20, true)
		_, _, err = s.newRead().ReadChunk(t.Context())
		require.ErrorIs(t, err, ErrUndecodable)
	})
}

func TestVerifyFindsEachWrongOrSwappedFragment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestStripe(t, 4, 3, 100_001)
		expected, shardBytes := s.chunk.Stripe.FragmentChecksums, getCode(s.chunk.Stripe).ComputeShardBytes(100_001)
		s.chunk.Stripe.FragmentChecksums = nil
		checksums, err := s.newRead().Verify(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, checksums)
		require.Len(t, s.requests, 7)
		for _, request := range s.requests {
			require.True(t, request.IsUncached)
		}
		requireFailure := func(description string) {
			_, err := s.newRead().Verify(t.Context())
			require.Error(t, err, description)
		}
		for index, fragment := range slices.Clone(s.fragments) {
			for _, offset := range []int{0, shardBytes - 1, len(fragment) - 1} {
				s.changeFragment(index, offset, false)
				requireFailure(fmt.Sprintf("fragment %d, offset %d", index, offset))
				s.changeFragment(index, offset, false)
			}
			s.fragments[index] = s.fragments[(index+1)%len(s.fragments)]
			requireFailure(fmt.Sprintf("fragment %d is its successor", index))
			s.fragments[index] = nil
			requireFailure(fmt.Sprintf("fragment %d is missing", index))
			synctest.Wait()
			s.fragments[index] = fragment
		}
	})
}

func TestReadFragmentCopiesOrReconstructs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestStripe(t, 3, 2, 100_000)
		for index, expected := range slices.Clone(s.fragments) {
			readFragment := func() {
				read := s.newRead()
				for step := range s.fragments {
					read.Order = append(read.Order, (index+step)%len(s.fragments))
				}
				fragment, err := read.ReadFragment(t.Context(), index)
				require.NoError(t, err)
				require.Equal(t, expected, fragment.Bytes())
			}
			readFragment()
			require.Len(t, s.requests, 1)
			s.fragments[index] = nil
			readFragment()
			require.Len(t, s.requests, 4)
			s.fragments[index] = expected
		}
	})
}

func TestInvalidStripeIsRefused(t *testing.T) {
	for _, chunk := range []*protocol.Chunk{
		nil, {Size: 1}, {Size: 1, Stripe: &protocol.Stripe{DataCount: 9, ParityCount: 2}},
		{Size: 1, Stripe: &protocol.Stripe{DataCount: 3, ParityCount: 2}},
	} {
		_, _, err := (&Stripe{Chunk: chunk}).ReadChunk(t.Context())
		require.Equal(t, protocol.Code_INVALID_ARGUMENT, protocol.GetCode(err))
	}
}
