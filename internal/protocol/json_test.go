package protocol

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJSONHasIDsThatCommandsAcceptAndKeepsKeys(t *testing.T) {
	id := NewTransactionID(2, 1057)
	for expected, message := range map[string]JSONMessage{
		`{"cluster_id":"00000000000000ff","transaction_ids":["2.1057","2.1058"]}`: {
			&ReadOwnersRequest{ClusterId: 255, TransactionIds: []TransactionID{id, id + 1}},
		},
		`{"transaction_id":"2.1057","owner":{"key":"\"upload_id\":\"17\"","upload_id":"0000000000000011"}}`: {
			&OwnedReplica{TransactionId: id, Owner: &Owner{Key: `"upload_id":"17"`, UploadId: 17}},
		},
	} {
		actual, err := json.Marshal(message)
		require.NoError(t, err)
		require.JSONEq(t, expected, string(actual))
	}
}
