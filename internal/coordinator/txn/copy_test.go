package txn

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

// serveCopy votes for every key except "refused" and "stalled".
func serveCopy(ctx context.Context, request *protocol.CopyRequest) (*protocol.Vote, error) {
	switch request.Stage.Owner.Key {
	case "refused":
		return nil, protocol.Errorf(protocol.Code_VOLUME_FULL, "injected failure")
	case "stalled":
		<-ctx.Done()
		return nil, ctx.Err()
	default:
		return &protocol.Vote{VolumeId: request.Stage.VolumeId}, nil
	}
}

func TestBatchCommitsOnlyTheCopiesThatHaveAVote(t *testing.T) {
	runWithManager(t, "a b c", nil, func(t *testing.T, h *harness) {
		var copies []Copy
		for _, key := range []string{"refused", "first", "stalled", "second"} {
			copies = append(copies, Copy{Owner: newWrite(key, 1).Owner, Chunk: &protocol.Chunk{Size: 1}, Replaces: &protocol.Replica{}})
		}
		results := make(chan []error, 1)
		go func() { results <- h.RunCopies(t.Context(), h.config.GetVolumes().Volumes[0].Route, copies) }()

		h.requireProposedAfter(0, "prepare 2.1", "prepare 2.2", "prepare 2.3", "prepare 2.4")
		h.requireProposedAfter(protocol.CopyTimeout, "abort 2.1", "abort 2.3", "commit 2.2", "commit 2.4")
		var actual []protocol.Code
		for _, err := range <-results {
			actual = append(actual, protocol.GetCode(err))
		}
		require.Equal(t, []protocol.Code{protocol.Code_VOLUME_FULL, protocol.Code_OK, protocol.Code_OUTCOME_UNKNOWN, protocol.Code_OK}, actual)
	})
}
