package raftlog

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

// FuzzRecovery gives two arbitrary bodies valid checksums, so that they reach the decoder and the index.
func FuzzRecovery(f *testing.F) {
	const salt = 7
	encodeSeed := func(previousIndex uint64) []byte {
		entries := []*raftpb.Entry{makeEntry(previousIndex+1, 1), makeEntry(previousIndex+2, 1)}
		encoded, err := encodeRecord(nil, record{
			previousIndex: previousIndex, previousTerm: 1, entries: entries,
		}, salt, 0)
		require.NoError(f, err)
		return encoded[recordHeaderBytes:]
	}
	for previousIndex := range uint64(4) {
		f.Add(encodeSeed(0), encodeSeed(previousIndex), binary.LittleEndian.AppendUint64(nil, salt))
	}
	f.Fuzz(func(t *testing.T, firstBody, secondBody, trailer []byte) {
		content := segmentHeader{sequence: 1, salt: salt}.encode()
		for _, body := range [][]byte{firstBody, secondBody} {
			encoded := append(make([]byte, recordHeaderBytes), body...)
			sealRecord(encoded, salt, int64(len(content)))
			content = append(content, encoded...)
		}
		fs := disktest.New()
		file, err := fs.Create(openLog(t, fs).getSegmentPath(1), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, writeAndSync(file, append(content, trailer...), 0))

		log, err := Open(fs, testDirectory, testSegmentBytes)
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		slice, err := log.ReadEntries(log.GetState().FirstIndex, math.MaxInt)
		require.NoError(t, err)
		require.Len(t, slice.Entries, int(slice.State.LastIndex+1-slice.State.FirstIndex))
	})
}
