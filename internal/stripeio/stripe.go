package stripeio

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/rpc/retry"
)

// backgroundHedgeDelay is how long a read without Stripe.Configure waits for a slow volume.
const backgroundHedgeDelay = time.Second

// ErrTooManyDamaged is wrapped by the error of a read that cannot succeed with the same fragment names.
var ErrTooManyDamaged = errors.New("too many fragments are missing or corrupt")

// Call is a read of fragments from their volumes.
type Call = retry.HedgedCall[*protocol.ReadResponse]

type reply = retry.Reply[*protocol.ReadResponse]

// Stripe is one read of a chunk that is stored as a stripe. Only Chunk and FindPeer are required.
type Stripe struct {
	Chunk *protocol.Chunk
	// FindPeer locates the volume of a fragment or of a former replica.
	FindPeer func(protocol.VolumeID) (rpc.Peer, protocol.ClusterID, error)
	// Order lists the indexes of the fragments that may be read, best first. By default, the data fragments come first.
	Order []int
	// Open defaults to NewChecksumVerifier.
	Open OpenFunc
	// GetHealth and Hedger carry what earlier reads have learned.
	GetHealth func(protocol.VolumeID) *retry.Health
	Hedger    *retry.Hedger
	// Configure replaces the timeouts of a call, which suit background work.
	Configure func(*Call)
	// Memory bounds the bytes of the fragments that concurrent reads hold to decode their chunks.
	Memory *semaphore.Weighted
	// OnFailure is told of each fragment that was not read. protocol.IsDamage tells whether it is damaged.
	OnFailure func(fragment *protocol.Replica, cause error)
	// OnUndecodable is told when fragments with the row's checksums have not given the chunk.
	OnUndecodable func(cause error)

	// isUncached reads past the volumes' caches.
	isUncached bool
	// damaged holds, by fragment index, the errors that this read has found permanent.
	damaged [protocol.MaxShardCount]error
}

// piece selects whole blocks of a fragment, by their offsets in it.
type piece struct {
	fragmentIndex, start, end int
}

// ValidateChunk returns a protocol.Code_INVALID_ARGUMENT error unless chunk is a stripe with a name for each fragment,
// and with either all of their checksums or none.
func ValidateChunk(chunk *protocol.Chunk) error {
	stripe := chunk.GetStripe()
	if err := ValidateFragment(&protocol.Fragment{
		ChunkSize: chunk.GetSize(), DataCount: stripe.GetDataCount(), ParityCount: stripe.GetParityCount(),
	}); err != nil {
		return err
	}
	count, checksumCount := chunk.GetLayout().CountShards(), len(stripe.FragmentChecksums)
	if len(chunk.Replicas) != count || checksumCount != count && checksumCount != 0 {
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "stripe has %d names and %d checksums, expected %d",
			len(chunk.Replicas), checksumCount, count)
	}
	return nil
}

// ReadChunk returns the whole content of the chunk, which the caller releases, and its table. If the fragments do not
// give the chunk, it reads a former replica.
func (s *Stripe) ReadChunk(ctx context.Context) (*buffer.Buffer, protocol.BlockChecksums, error) {
	if err := ValidateChunk(s.Chunk); err != nil {
		return nil, nil, err
	}
	layout := s.Chunk.GetLayout()
	if s.Memory != nil {
		weight := int64(layout.CountShards() * ComputeFragmentBytes(s.Chunk))
		if err := s.Memory.Acquire(ctx, weight); err != nil {
			return nil, nil, async.GetContextError(ctx)
		}
		defer s.Memory.Release(weight)
	}
	content, table, err := s.decodeFragments(ctx)
	if err == nil || ctx.Err() != nil || len(s.Chunk.Stripe.FormerReplicas) == 0 {
		return content, table, err
	}
	return s.readFormerReplica(ctx, err)
}

func (s *Stripe) decodeFragments(ctx context.Context) (*buffer.Buffer, protocol.BlockChecksums, error) {
	layout := s.Chunk.GetLayout()
	content, table, firstErr := s.decodeFrom(ctx, layout.CountRequired())
	if !errors.Is(firstErr, ErrUndecodable) {
		return content, table, firstErr
	}
	if s.OnUndecodable != nil {
		s.OnUndecodable(firstErr)
	}
	// With one fragment to spare, DecodeChunk finds a wrong one.
	content, table, err := s.decodeFrom(ctx, layout.CountRequired()+1)
	if err != nil && ctx.Err() == nil {
		return nil, nil, fmt.Errorf("%w; with a further fragment: %s", firstErr, err.Error())
	}
	return content, table, err
}

func (s *Stripe) decodeFrom(
	ctx context.Context, fragmentCount int,
) (content *buffer.Buffer, table protocol.BlockChecksums, err error) {
	err = s.useFragments(ctx, s.listUndamaged(), fragmentCount, func(fragments [][]byte) (err error) {
		content, table, err = DecodeChunk(s.Chunk, fragments, s.getOpenFunc())
		return err
	})
	return content, table, err
}

// ReadFragment returns the fragment at index, which the caller releases. It copies that fragment if it is first in
// Order and readable, and otherwise computes it from the verified chunk. Open must not decrypt.
func (s *Stripe) ReadFragment(ctx context.Context, index int) (fragment *buffer.Buffer, _ error) {
	if err := ValidateChunk(s.Chunk); err != nil {
		return nil, err
	}
	if len(s.Order) > 0 && s.Order[0] == index {
		replies, err := s.readPieces(ctx, []piece{{index, 0, ComputeFragmentBytes(s.Chunk)}}, 1, len(s.Order) > 1)
		if err == nil {
			return replies[0].Payload, nil
		}
		s.Order = append(slices.Clone(s.Order[1:]), index)
	}
	content, table, err := s.ReadChunk(ctx)
	if err != nil {
		return nil, err
	}
	defer content.Release()
	return EncodeFragment(s.Chunk.Stripe, index, content.Bytes(), table)
}

// Verify is VerifyFragments for the fragments as their volumes read them from disk.
func (s *Stripe) Verify(ctx context.Context) (checksums []uint32, err error) {
	if err := ValidateChunk(s.Chunk); err != nil {
		return nil, err
	}
	s.isUncached = true
	err = s.useFragments(ctx, s.listUndamaged(), len(s.Chunk.Replicas), func(fragments [][]byte) (err error) {
		checksums, err = VerifyFragments(s.Chunk, fragments)
		return err
	})
	return checksums, err
}

func (s *Stripe) getOpenFunc() OpenFunc {
	if s.Open == nil {
		return NewChecksumVerifier(s.Chunk)
	}
	return s.Open
}

// listUndamaged returns the indexes of Order that are not known to be damaged.
func (s *Stripe) listUndamaged() []int {
	indexes := append(make([]int, 0, len(s.Chunk.Replicas)), s.Order...)
	for index := 0; s.Order == nil && index < len(s.Chunk.Replicas); index++ {
		indexes = append(indexes, index)
	}
	return slices.DeleteFunc(indexes, func(index int) bool { return s.damaged[index] != nil })
}

// useFragments reads requiredCount of the fragments at indexes, and passes them to use by index.
func (s *Stripe) useFragments(
	ctx context.Context, indexes []int, requiredCount int, use func(fragments [][]byte) error,
) error {
	if len(indexes) == 0 {
		return errors.New("no fragment is available")
	}
	pieces, fragmentBytes := make([]piece, len(indexes)), ComputeFragmentBytes(s.Chunk)
	for pieceIndex, index := range indexes {
		pieces[pieceIndex] = piece{index, 0, fragmentBytes}
	}
	replies, err := s.readPieces(ctx, pieces, requiredCount, false)
	if err != nil {
		return err
	}
	defer releasePayloads(replies)
	fragments := make([][]byte, len(s.Chunk.Replicas))
	for pieceIndex, index := range indexes {
		fragments[index] = replies[pieceIndex].Payload.Bytes()
	}
	return use(fragments)
}

func releasePayloads(replies []reply) {
	for index := range replies {
		replies[index].Payload.Release()
	}
}

// readPieces returns a reply for each of pieces. requiredCount of them have a verified payload.
func (s *Stripe) readPieces(ctx context.Context, pieces []piece, requiredCount int, hasFallback bool) ([]reply, error) {
	call := retry.GatherCall[*protocol.ReadResponse]{RequiredCount: requiredCount, HasFallback: hasFallback}
	call.Targets = make([]*retry.Health, len(pieces))
	for index, p := range pieces {
		call.Targets[index] = s.getHealth(s.Chunk.Replicas[p.fragmentIndex])
	}
	call.Start = func(index int, callback func(*protocol.ReadResponse, *buffer.Buffer, error)) rpc.Call {
		p := pieces[index]
		return s.startRead(s.Chunk.Replicas[p.fragmentIndex], p.start, p.end, callback)
	}
	call.Verify = func(r reply) error { return s.checkReply(pieces[r.TargetIndex], r) }
	s.configureCall(&call.HedgedCall)
	replies := make([]reply, len(pieces))
	err := call.Run(ctx, s.Hedger, replies)
	if err == nil {
		return replies, nil
	}
	releasePayloads(replies)
	damagedCount := len(slices.DeleteFunc(slices.Clone(s.damaged[:]), func(err error) bool { return err == nil }))
	if !s.Chunk.GetLayout().ComputeMarginWithout(damagedCount).IsReadable() {
		return nil, fmt.Errorf("%w: %w", ErrTooManyDamaged, err)
	}
	return nil, err
}

// configureCall sets the timeouts of call, and s.Hedger if that is nil.
func (s *Stripe) configureCall(call *Call) {
	call.IsPermanent, call.TransferTime = protocol.IsDamage, backgroundHedgeDelay
	call.Timeout = protocol.BaseReadTimeout + time.Duration(s.Chunk.Size)*time.Second/protocol.MinTransferBytesPerSecond
	if s.Configure != nil {
		s.Configure(call)
	}
	if s.Hedger == nil {
		s.Hedger = new(retry.Hedger)
	}
}

func (s *Stripe) getHealth(name *protocol.Replica) *retry.Health {
	if s.GetHealth == nil {
		return retry.NewHealth(backgroundHedgeDelay, func(done func(error)) { done(nil) })
	}
	return s.GetHealth(name.VolumeId)
}

// startRead reads the whole blocks of name from the offset start to end.
func (s *Stripe) startRead(
	name *protocol.Replica, start, end int, callback func(*protocol.ReadResponse, *buffer.Buffer, error),
) rpc.Call {
	peer, clusterID, err := s.FindPeer(name.VolumeId)
	if err != nil {
		callback(nil, nil, err)
		return rpc.Call{}
	}
	return protocol.MethodRead.Start(peer.WithReplySize(end-start), &protocol.ReadRequest{
		ClusterId: clusterID, VolumeId: name.VolumeId, TransactionId: name.TransactionId,
		FirstBlock: uint32(start / protocol.BlockBytes), BlockCount: uint32(protocol.CountBlocks(end - start)),
		AcceptsFragment: true, IsUncached: s.isUncached,
	}, nil, callback)
}

func checkReplySize(r reply, expectedBytes int) error {
	if r.Err == nil && r.Payload.Len() != expectedBytes {
		return protocol.Errorf(protocol.Code_REPLICA_CORRUPT, "read returned %d bytes, expected %d",
			r.Payload.Len(), expectedBytes)
	}
	return r.Err
}

// checkReply verifies against the row's checksum of the fragment. Before its commit, a stripe has only the footers.
func (s *Stripe) checkReply(p piece, r reply) error {
	err := checkReplySize(r, p.end-p.start)
	if err == nil {
		table := r.Response.BlockChecksums
		checksum := protocol.ComputeCRC32C(table)
		if checksums := s.Chunk.Stripe.FragmentChecksums; len(checksums) > 0 {
			checksum = checksums[p.fragmentIndex]
		}
		err = protocol.VerifyBlocks(checksum, table, p.start/protocol.BlockBytes, r.Payload.Bytes())
	}
	if err == nil {
		return nil
	}
	name := s.Chunk.Replicas[p.fragmentIndex]
	if err = fmt.Errorf("fragment %d on volume %d: %w", p.fragmentIndex, name.VolumeId, err); protocol.IsDamage(err) {
		s.damaged[p.fragmentIndex] = err
	}
	if s.OnFailure != nil {
		s.OnFailure(name, err)
	}
	return err
}
