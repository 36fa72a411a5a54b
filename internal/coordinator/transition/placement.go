package transition

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/coordinator/repair"
	"github.com/zalvora/zalstore/internal/coordinator/txn"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
)

// cachedShape is the result of selectShape for the volumes' logged state at healthVersion.
type cachedShape struct {
	healthVersion uint64
	layout        protocol.Layout
	err           error
}

// selectShape depends only on the active volumes and their domains, so an outage changes no shape.
func (m *Manager) selectShape(volumes *liveness.Snapshot) (protocol.Layout, error) {
	if cached := m.shapes.Load(); cached != nil && cached.healthVersion == volumes.HealthVersion {
		return cached.layout, cached.err
	}
	var ids []protocol.VolumeID
	for _, volume := range volumes.Volumes {
		if volume.IsActive() {
			ids = append(ids, volume.VolumeId)
		}
	}
	layout, isFound := volumes.Domains.SelectShape(ids)
	result := &cachedShape{healthVersion: volumes.HealthVersion, layout: layout}
	if !isFound {
		result.err = fmt.Errorf(
			"no stripe fits on %d active volumes in %d failure domains",
			len(ids),
			volumes.Domains.Count(),
		)
	}
	m.shapes.Store(result)
	return layout, result.err
}

// acceptsFragment leaves the space above protocol.CopyFullnessLimit to puts, because a fragment frees nothing until
// the next backup.
func acceptsFragment(volume *liveness.Volume, shardBytes uint32) bool {
	return volume.IsWritable && !volume.IsInMaintenance() &&
		volume.Space.CanStore(int64(shardBytes), protocol.CopyFullnessLimit)
}

// planConversion selects the volumes for chunk. It uses slow ones only if it must, and those of failedIDs last.
func (m *Manager) planConversion(
	chunk *metadata.ReplicatedChunk, failedIDs []protocol.VolumeID,
) (txn.Conversion, error) {
	volumes := m.config.GetVolumes()
	layout, err := m.selectShape(volumes)
	if err != nil {
		return txn.Conversion{}, err
	}
	job := txn.Conversion{
		Owner: chunk.Owner, Chunk: chunk.Chunk, WriteID: chunk.WriteID, Layout: layout,
		Sources: repair.ListSources(volumes, chunk.Chunk),
	}
	hasNotFailed := func(volume *liveness.Volume) bool { return !slices.Contains(failedIDs, volume.VolumeId) }
	isTrusted := func(volume *liveness.Volume) bool {
		return hasNotFailed(volume) && !m.config.Repair.IsSuspected(volume)
	}
	isPreferred := func(volume *liveness.Volume) bool { return volume.IsPreferred && isTrusted(volume) }
	var ids []protocol.VolumeID
	for _, isEligible := range []func(*liveness.Volume) bool{
		isPreferred, isTrusted, hasNotFailed, func(*liveness.Volume) bool { return true },
	} {
		if ids = selectDestinations(volumes, job, isEligible); ids != nil {
			break
		}
	}
	if job.Verifier = selectVerifier(volumes, ids, isPreferred); ids == nil || job.Verifier == nil {
		return job, fmt.Errorf("a %s stripe needs %d volumes, at most %d per failure domain, that are writable, "+
			"outside maintenance and below %.0f%% full, and a further live one", layout, layout.CountShards(),
			volumes.Domains.GetDomainLimit(layout), 100*protocol.CopyFullnessLimit)
	}
	for _, id := range ids {
		job.Destinations = append(job.Destinations, volumes.GetVolume(id).Route)
	}
	job.CheckCommit = func() error { return checkDestinations(m.config.GetVolumes(), ids) }
	return job, nil
}

// selectDestinations returns nil unless the volumes that isEligible accepts can take job within the domain limit.
func selectDestinations(
	volumes *liveness.Snapshot, job txn.Conversion, isEligible func(*liveness.Volume) bool,
) []protocol.VolumeID {
	count, shardBytes := job.Layout.CountShards(), job.Layout.EstimateShardBytes(job.Chunk.Size)
	ids := volumes.CopyPlacement.Select(job.Owner.Bucket, job.Owner.Key, count, nil, func(id protocol.VolumeID) bool {
		volume := volumes.GetVolume(id)
		return acceptsFragment(volume, shardBytes) && isEligible(volume)
	})
	if len(ids) < count || volumes.Domains.ExceedsLimit(ids, volumes.Domains.GetDomainLimit(job.Layout)) {
		return nil
	}
	// The ranking would give the same volumes the data fragments of all chunks of a video, and so all of its reads.
	rand.Shuffle(len(ids), func(left, right int) { ids[left], ids[right] = ids[right], ids[left] })
	return ids
}

// selectVerifier returns a random serving volume outside ids, or nil.
func selectVerifier(
	volumes *liveness.Snapshot, ids []protocol.VolumeID, isPreferred func(*liveness.Volume) bool,
) (fallback *protocol.VolumeRoute) {
	offset := rand.IntN(max(len(volumes.Volumes), 1))
	for step := range volumes.Volumes {
		switch volume := volumes.Volumes[(offset+step)%len(volumes.Volumes)]; {
		case !volume.IsServing || slices.Contains(ids, volume.VolumeId):
		case isPreferred(volume):
			return volume.Route
		default:
			fallback = volume.Route
		}
	}
	return fallback
}

// checkDestinations keeps a healthy chunk from becoming a stripe that already lacks fragments, or is about to.
func checkDestinations(volumes *liveness.Snapshot, ids []protocol.VolumeID) error {
	for _, id := range ids {
		if volume := volumes.GetVolume(id); !volume.IsServing || !volume.IsActive() || volume.IsInMaintenance() {
			return fmt.Errorf("volume %d is down, draining or in maintenance", id)
		}
	}
	return nil
}
