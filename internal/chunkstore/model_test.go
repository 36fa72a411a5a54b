package chunkstore

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

// storeModel is what a store must contain, whatever it has punched, compacted or replayed.
type storeModel struct {
	fs           *disktest.FS
	segmentBytes int64
	store        *testStore
	// sizes holds every replica ever staged, and live those not removed.
	sizes map[protocol.TransactionID]int
	live  map[protocol.TransactionID]bool
	// mayReturn holds the removed replicas that a crash is allowed to bring back.
	mayReturn map[protocol.TransactionID]bool
	position  Position
}

func (m *storeModel) openStore(t *rapid.T, fs *disktest.FS) {
	if m.store != nil {
		require.NoError(t, m.store.stop())
	}
	m.fs, m.store = fs, openStoreWithOptions(t, Options{FS: fs, Directory: testDirectory, SegmentBytes: m.segmentBytes})
	m.store.Remove(slices.Collect(maps.Keys(m.mayReturn)))
}

func (m *storeModel) drawLiveIDs(t *rapid.T) []protocol.TransactionID {
	mask := rapid.Uint8().Draw(t, "mask")
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.live)),
		func(id protocol.TransactionID) bool { return mask>>(id%8)&1 == 1 })
}

func (m *storeModel) Stage(t *rapid.T) {
	maxSize := rapid.SampledFrom([]int{300, 6000, 6000, 150_000}).Draw(t, "max size")
	random := rand.New(rand.NewPCG(uint64(len(m.sizes)), 0))
	ids := listIDs(protocol.TransactionID(len(m.sizes))+1,
		protocol.TransactionID(len(m.sizes)+1+random.IntN(min(100, 1_000_000/maxSize))), 1)
	random.Shuffle(len(ids), func(left, right int) { ids[left], ids[right] = ids[right], ids[left] })
	for _, id := range ids {
		m.sizes[id], m.live[id] = 1+random.IntN(maxSize), true
	}
	m.store.stageTogether(ids, func(id protocol.TransactionID) int { return m.sizes[id] })
	m.position.Sequence += uint64(len(ids))
}

func (m *storeModel) Publish(t *rapid.T) {
	m.store.Publish(m.drawLiveIDs(t))
}

func (m *storeModel) Remove(t *rapid.T) {
	ids := m.drawLiveIDs(t)
	m.store.Remove(ids)
	for _, id := range ids {
		delete(m.live, id)
		m.mayReturn[id] = true
	}
}

func (m *storeModel) Sync(*rapid.T) {
	m.store.mustSync()
	clear(m.mayReturn)
}

func (m *storeModel) Wait(t *rapid.T) {
	time.Sleep(time.Duration(rapid.IntRange(1, 80).Draw(t, "seconds")) * time.Second)
}

func (m *storeModel) Crash(t *rapid.T) {
	m.openStore(t, m.fs.Crash(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))))
}

func (m *storeModel) LoseIndex(t *rapid.T) {
	for id := range m.sizes {
		if !m.live[id] {
			m.mayReturn[id] = true
		}
	}
	fs := removeIndex(t, m.fs.Clone())
	segmentIDs, err := listSegmentIDs(fs, testDirectory)
	require.NoError(t, err)
	m.position = Position{UnauditedLossCount: uint64(min(len(segmentIDs), 1))}
	m.openStore(t, fs)
}

func (m *storeModel) Check(t *rapid.T) {
	require.Equal(t, m.position, m.store.GetPosition())
	var expectedBytes int
	for id := range m.live {
		m.store.requireReplica(id, m.sizes[id])
		expectedBytes += m.sizes[id]
	}
	usage := m.store.GetUsage()
	require.EqualValues(t, len(m.live), usage.ReplicaCount)
	require.EqualValues(t, expectedBytes, usage.LiveBytes+usage.StagedBytes)
}

func TestStoreMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			model := &storeModel{
				segmentBytes: rapid.SampledFrom([]int64{1, 300_000, defaultSegmentBytes}).Draw(t, "segment bytes"),
				sizes:        map[protocol.TransactionID]int{}, live: map[protocol.TransactionID]bool{},
				mayReturn: map[protocol.TransactionID]bool{},
			}
			model.openStore(t, disktest.New())
			emptyBytes := model.fs.GetAllocatedBytes()
			t.Repeat(rapid.StateMachineActions(model))

			time.Sleep(reclaimDeadline)
			model.Check(t)
			model.store.Remove(slices.Collect(maps.Keys(model.live)))
			time.Sleep(reclaimDeadline)
			require.Equal(t, emptyBytes, model.fs.GetAllocatedBytes())
		})
	})
}
