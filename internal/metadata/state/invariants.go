package state

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// ErrBrokenInvariant is wrapped by the error of a state that no log can produce. It is an error of the batch and no
// panic, because the likely cause is a damaged store, which the coordinator can replace.
var ErrBrokenInvariant = errors.New("invariant is broken")

func reportBrokenInvariant(r schema.Reader, format string, arguments ...any) {
	r.RecordError(fmt.Errorf("%w: %s", ErrBrokenInvariant, fmt.Sprintf(format, arguments...)))
}

// hasWrapped reports whether count has been decremented below 0.
func hasWrapped(count uint64) bool {
	return count > math.MaxInt64
}

// checkLoadedState checks what Load has read.
func (m *Machine) checkLoadedState(r schema.Reader) {
	for index, v := range m.volumes.all {
		if id := v.description.VolumeId; int(id) != index+1 {
			reportBrokenInvariant(r, "volume %d follows volume %d", id, index)
		}
	}
	checkCounters(r, m.volumes.all)
	for id := range m.transactions.inDoubt {
		if id > m.state.Watermark {
			reportBrokenInvariant(r, "transaction %s is in doubt above the watermark %s",
				protocol.FormatTransactionID(id), protocol.FormatTransactionID(m.state.Watermark))
		}
	}
}

func checkCounters(r schema.Reader, volumes []*volume) {
	for _, v := range volumes {
		counters, id := &v.counters, v.description.VolumeId
		if hasWrapped(counters.ReplicaCount) || counters.DamagedCount > counters.ReplicaCount {
			reportBrokenInvariant(r, "volume %d has %d replicas, of which %d are damaged",
				id, int64(counters.ReplicaCount), int64(counters.DamagedCount))
		}
		if v.description.State == protocol.VolumeState_VOLUME_REMOVED && counters.ReplicaCount > 0 {
			reportBrokenInvariant(r, "volume %d is removed, but has %d replicas", id, counters.ReplicaCount)
		}
		for _, queue := range counters.Queues {
			if queue.Head > queue.Tail {
				reportBrokenInvariant(r, "deletion queue of volume %d has head %d and tail %d",
					id, queue.Head, queue.Tail)
			}
		}
	}
}

func checkObjectCount(r schema.Reader, b *bucket) {
	if hasWrapped(b.usage.ObjectCount) {
		reportBrokenInvariant(r, "bucket %q has %d objects", b.Description.Name, int64(b.usage.ObjectCount))
	}
	if hasWrapped(b.usage.NoncurrentCount) || hasWrapped(b.usage.DeleteMarkerCount) {
		reportBrokenInvariant(r, "bucket %q has %d noncurrent versions and %d delete markers",
			b.Description.Name, int64(b.usage.NoncurrentCount), int64(b.usage.DeleteMarkerCount))
	}
}

// checkChunk precedes the write of an owner row.
func checkChunk(r schema.Reader, chunk *schema.ChunkRow) {
	for index, replica := range chunk.Replicas.List() {
		if replica.VolumeID == 0 || chunk.FindVolume(replica.VolumeID) != index {
			// The clone keeps chunk from escaping to the heap.
			reportBrokenInvariant(r, "chunk %s has the replicas %v, expected distinct volumes",
				protocol.FormatTransactionID(chunk.WriteID), slices.Clone(chunk.Replicas.List()))
		}
	}
}

// checkVersionOrder precedes the addition of a version that follows latest, which may be absent.
func checkVersionOrder(r schema.Reader, key string, latest, added *schema.ObjectRow) {
	if added.GetVersionID().Compare(latest.GetVersionID()) <= 0 {
		reportBrokenInvariant(r, "version %s of key %q follows version %s",
			added.GetVersionID(), key, latest.GetVersionID())
	}
}
