package raftlog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

const (
	testDirectory    = "/log"
	testSegmentBytes = 16 << 10
)

func openLog(t testing.TB, fs vfs.FS) *Log {
	t.Helper()
	log, err := Open(fs, testDirectory, testSegmentBytes)
	require.NoError(t, err)
	return log
}

// makeEntry derives the data from the position, so that a reader can verify it.
func makeEntry(index, term uint64) *raftpb.Entry {
	return &raftpb.Entry{
		Index: &index, Term: &term, Data: bytes.Repeat([]byte{byte(index), byte(term)},
			int((index*index*31+term)%2000)),
	}
}

// model is the expected content of a log. terms[i] is the term of index i, and entries after baseIndex must exist.
type model struct {
	hardState HardState
	baseIndex uint64
	terms     []uint64
}

func (m model) getLastIndex() uint64 {
	return uint64(len(m.terms)) - 1
}

// planStep returns a random operation and the model after it. Every write has a new Vote, which identifies it.
func (m model) planStep(random *rand.Rand) (model, func(*Log) error) {
	uncommittedCount := m.getLastIndex() - m.hardState.Commit
	kind := random.IntN(20)
	if kind < 4 {
		m.baseIndex = m.hardState.Commit
		return m, func(log *Log) error { return log.Compact(m.baseIndex, int64(kind)*testSegmentBytes) }
	}
	m.terms = slices.Clone(m.terms)
	m.hardState.Vote++
	if kind < 8 {
		m.hardState.Term++
		m.terms = m.terms[:m.hardState.Commit+random.Uint64N(uncommittedCount+1)+1]
	} else if kind < 12 {
		m.hardState.Commit += random.Uint64N(uncommittedCount + 1)
	}
	var entries []*raftpb.Entry
	for i := random.IntN(4); i >= 0 && kind != 8; i-- {
		m.terms = append(m.terms, m.hardState.Term)
		entries = append(entries, makeEntry(m.getLastIndex(), m.hardState.Term))
	}
	if kind == 19 {
		m.baseIndex, m.hardState.Commit = m.getLastIndex(), m.getLastIndex()
		return m, func(log *Log) error { return log.Reset(m.hardState, m.baseIndex, m.hardState.Term) }
	}
	return m, func(log *Log) error { return log.Append(m.hardState, entries) }
}

func requireContent(t *testing.T, log *Log, expected model) {
	t.Helper()
	state := log.GetState()
	require.Equal(t, expected.hardState, state.HardState)
	require.Equal(t, expected.getLastIndex(), state.LastIndex)
	require.Equal(t, expected.terms[state.LastIndex], state.LastTerm)
	require.True(t, log.HasEntry(expected.baseIndex, expected.terms[expected.baseIndex]))
	for index := state.FirstIndex; index <= state.LastIndex; {
		slice, err := log.ReadEntries(index, testSegmentBytes)
		require.NoError(t, err)
		require.NotEmpty(t, slice.Entries)
		require.Equal(t, expected.terms[index-1], slice.PreviousTerm)
		for _, entry := range slice.Entries {
			require.Equal(t, makeEntry(index, expected.terms[index]).Data, entry.Data)
			require.True(t, log.HasEntry(entry.GetIndex(), entry.GetTerm()))
			index++
		}
	}
}

func TestCrashBeforeEveryDiskOperation(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, fs := rand.New(rand.NewPCG(seed, 0)), disktest.New()
			before := model{terms: []uint64{0}}
			after := before
			checkCrashes := func(operation disktest.Operation) error {
				if !operation.IsMutation() {
					return nil
				}
				for _, crashed := range []*disktest.FS{fs.Clone(), fs.Crash(nil), fs.Crash(random)} {
					recovered, expected := openLog(t, crashed), after
					if recovered.GetState().HardState != after.hardState {
						expected = before
					}
					requireContent(t, recovered, expected)
					require.Equal(t, recovered.GetState(), openLog(t, crashed.Crash(nil)).GetState(),
						"recovery is durable")
				}
				return nil
			}
			for range 6 {
				fs.SetInjector(checkCrashes)
				log := openLog(t, fs)
				for range 25 {
					var step func(*Log) error
					after, step = before.planStep(random)
					require.NoError(t, step(log))
					before = after
					requireContent(t, log, after)
				}
				fs = fs.Crash(random)
			}
		})
	}
}

// writeEntries appends one entry per record, and returns the last segment's length before each.
func writeEntries(t testing.TB, log *Log, count int) (offsets []int64) {
	for range count {
		offsets = append(offsets, log.copyLastSegment().length)
		require.NoError(t, log.Append(HardState{Term: 1}, []*raftpb.Entry{makeEntry(log.GetState().LastIndex+1, 1)}))
	}
	return offsets
}

func TestDamageBeforeTheLastRecordIsReported(t *testing.T) {
	fs := disktest.New()
	writeEntries(t, openLog(t, fs), 2)
	log := openLog(t, fs)
	firstLength := log.copyLastSegment().length
	lastRecordOffset := writeEntries(t, log, 2)[1]
	for sequence, length := range map[uint64]int64{1: firstLength, 2: log.copyLastSegment().length} {
		for offset := range length {
			damaged := fs.Clone()
			require.NoError(t, damaged.FlipBit(log.getSegmentPath(sequence), offset))
			recovered, err := Open(damaged, testDirectory, testSegmentBytes)
			switch {
			case sequence == 1 || offset < lastRecordOffset:
				require.ErrorIs(t, err, ErrCorrupt, "segment %d, offset %d", sequence, offset)
			default:
				require.NoError(t, err)
				require.EqualValues(t, 3, recovered.GetState().LastIndex)
			}
		}
	}
	require.NoError(t, fs.FlipBit(log.getSegmentPath(1), firstLength-1))
	_, err := log.ReadEntries(1, math.MaxInt)
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestMissingSegmentIsReported(t *testing.T) {
	fs := disktest.New()
	log := openLog(t, fs)
	writeEntries(t, log, 50)
	require.NoError(t, fs.Remove(log.getSegmentPath(2)))
	_, err := Open(fs, testDirectory, testSegmentBytes)
	require.ErrorContains(t, err, "segment 2 is missing")
}

func TestFailedSyncIsFinalAndRecoveryRewritesItsRecord(t *testing.T) {
	fs := disktest.New()
	log := openLog(t, fs)
	writeEntries(t, log, 1)
	fs.SetInjector(func(operation disktest.Operation) error {
		if operation.Kind == disktest.Sync {
			return syscall.EIO
		}
		return nil
	})
	require.ErrorIs(t, log.Append(HardState{Term: 1}, []*raftpb.Entry{makeEntry(2, 1)}), syscall.EIO)
	fs.SetInjector(nil)
	require.ErrorIs(t, log.Append(HardState{Term: 2}, nil), syscall.EIO)
	require.EqualValues(t, 1, log.GetState().LastIndex)

	restarted := fs.Clone()
	require.EqualValues(t, 2, openLog(t, restarted).GetState().LastIndex)
	require.EqualValues(t, 2, openLog(t, restarted.Crash(nil)).GetState().LastIndex)
}

func TestCompactionRecyclesSegments(t *testing.T) {
	fs := disktest.New()
	log := openLog(t, fs)
	writeEntries(t, log, 100)
	require.NoError(t, log.Compact(0, 0))
	require.EqualValues(t, 1, log.GetState().FirstIndex)
	require.NoError(t, log.Compact(100, 4*testSegmentBytes))
	require.LessOrEqual(t, log.GetBytesAfter(0), int64(4*testSegmentBytes))

	for sequence := log.copyLastSegment().sequence; log.copyLastSegment().sequence == sequence; {
		writeEntries(t, log, 1)
	}
	info, err := fs.Stat(log.getSegmentPath(log.copyLastSegment().sequence))
	require.NoError(t, err)
	require.Greater(t, info.Size(), log.copyLastSegment().fileBytes)
	require.Equal(t, log.GetState(), openLog(t, fs.Crash(nil)).GetState())
}

func TestLaterFormatVersionIsNotDamage(t *testing.T) {
	header := segmentHeader{sequence: 1}.encode()[:32]
	header[4]++
	_, err := decodeSegmentHeader(binary.LittleEndian.AppendUint64(header, xxh3.Hash(header)))
	require.EqualError(t, err, "format version is 2, this release reads 1")
}
