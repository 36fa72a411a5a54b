package schema

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

func TestLockFieldExtendsOnlyALockedRow(t *testing.T) {
	row := ObjectRow{Kind: ObjectEmpty, EmptyVersion: EmptyVersionFlag | 1}
	unlocked := row.AppendTo(nil)
	for lock, expectedBytes := range map[Lock]int{
		{}: 0, {HasLegalHold: true}: 4,
		{RetainUntilUnixMillis: 2e12, Mode: protocol.RetentionMode_RETENTION_COMPLIANCE, HasLegalHold: true}: 9,
	} {
		row.Lock = lock
		encoded := row.AppendTo(nil)
		require.Len(t, encoded, len(unlocked)+expectedBytes)
		var decoded ObjectRow
		require.NoError(t, decoded.Decode(encoded))
		require.Equal(t, lock, decoded.Lock)
	}
	require.ErrorIs(t, new(ObjectRow).Decode(append(unlocked, tagLock, 2, 3<<1, 1)), ErrUnknownFormat, "unknown mode")
}
