//go:build scale

package scale

import (
	"bytes"
	"context"
	"sync"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// stubChunks holds the content that clients have staged on the stub volumes of one cell. The replicas of a chunk share
// one copy, which is never freed.
type stubChunks struct {
	// byTransactionID holds values of type *stubChunk.
	byTransactionID sync.Map
}

type stubChunk struct {
	content        []byte
	blockChecksums protocol.BlockChecksums
}

// addClientHandlers serves puts and gets from chunks.
func (v *stubVolume) addClientHandlers(server *rpc.Server, chunks *stubChunks) {
	protocol.MethodStage.HandleInline(server, func(
		_ context.Context, request *protocol.StageRequest, payload *buffer.Buffer, reply rpc.Reply[*protocol.Vote],
	) {
		defer payload.Release()
		if _, isStored := chunks.byTransactionID.Load(request.TransactionId); !isStored {
			chunks.byTransactionID.Store(request.TransactionId,
				&stubChunk{bytes.Clone(payload.Bytes()), protocol.NewBlockChecksums(payload.Bytes(), request.Seal)})
		}
		reply.Send(v.newSignedVote(request.ClusterId, request.TransactionId, request.Checksum), nil)
	})
	protocol.MethodPollVotes.Handle(server,
		func(context.Context, *protocol.PollVotesRequest) (*protocol.PollVotesResponse, error) {
			return &protocol.PollVotesResponse{}, nil
		})
	protocol.MethodRead.HandleInline(server, func(
		_ context.Context, request *protocol.ReadRequest, _ *buffer.Buffer, reply rpc.Reply[*protocol.ReadResponse],
	) {
		stored, isStored := chunks.byTransactionID.Load(request.TransactionId)
		if !isStored {
			reply.Fail(protocol.Errorf(protocol.Code_REPLICA_NOT_FOUND, "transaction %x has no chunk", request.TransactionId))
			return
		}
		chunk := stored.(*stubChunk)
		content := chunk.content[int(request.FirstBlock)*protocol.BlockBytes:]
		if request.BlockCount > 0 {
			content = content[:min(len(content), int(request.BlockCount)*protocol.BlockBytes)]
		}
		blocks := buffer.Wrap(content)
		defer blocks.Release()
		if request.VerifiesTags {
			blocks.MarkCiphertext()
		}
		reply.SendWithoutMAC(&protocol.ReadResponse{BlockChecksums: chunk.blockChecksums}, blocks)
	})
}
