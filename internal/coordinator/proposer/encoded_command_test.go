package proposer

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/protocol"
)

// recordingNode keeps the last proposed command.
type recordingNode struct {
	command []byte
}

func (n *recordingNode) Propose(_ uint64, command []byte, _ time.Duration, _ consensus.Proposal) error {
	n.command = command
	return nil
}

func (*recordingNode) GetStatus() consensus.Status {
	return consensus.Status{}
}

func TestPrepareWithAssignedIDEqualsItsDirectEncoding(t *testing.T) {
	node := new(recordingNode)
	p, id := New(node, 7), protocol.NewTransactionID(7, 0x0102030405)
	// The length of the Prepare takes one byte or two, and the last key exceeds the size limit of a field.
	for keyBytes, expectedCode := range map[int]protocol.Code{
		1: protocol.Code_OK, 1000: protocol.Code_OK, 5000: protocol.Code_INVALID_ARGUMENT,
	} {
		owner := &protocol.Owner{Bucket: "photos", Key: strings.Repeat("k", keyBytes)}
		prepare := &protocol.Prepare{Write: &protocol.ChunkWrite{Owner: owner}, VolumeIds: []protocol.VolumeID{1, 2, 3}}
		node.command = nil
		err := p.StartEncoded(0, p.EncodePrepare(prepare).AssignID(id), nil)
		require.Equal(t, expectedCode, protocol.GetCode(err))
		require.Equal(t, id, prepare.TransactionId)
		var expected []byte
		if err == nil {
			expected, err = (&protocol.Command{Operation: &protocol.Command_Prepare{Prepare: prepare}}).MarshalVT()
			require.NoError(t, err)
		}
		require.Equal(t, expected, node.command)
	}
}
