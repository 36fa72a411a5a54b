package repair

import (
	"fmt"

	"github.com/zalvora/zalstore/internal/protocol"
)

// lockChunkBeforeRaise does for a cluster at version 0 what Apply does afterwards (R21). The planner has judged the
// copy by task.chunk, so the row must still be that, and no other copy may change it until unlock is called.
func (c *copier) lockChunkBeforeRaise(task chunkTask) (unlock func(), err error) {
	if c.config.Store.GetClusterVersion() >= protocol.ClusterVersion1 {
		return func() {}, nil
	}
	key := fmt.Sprintf("%q %q %d %d %d",
		task.owner.Bucket, task.owner.Key, task.owner.UploadId, task.owner.PartId, task.owner.ChunkIndex)
	if _, isLocked := c.lockedOwners.LoadOrStore(key, true); isLocked {
		return nil, fmt.Errorf("another copy of the chunk on volumes %v is running", listVolumeIDs(task.chunk))
	}
	unlock = func() { c.lockedOwners.Delete(key) }
	current, err := readChunk(c.config.Store, task.owner)
	if err == nil && !current.EqualVT(task.chunk) {
		err = fmt.Errorf("the chunk on volumes %v has changed since its copy was planned", listVolumeIDs(task.chunk))
	}
	if err != nil {
		unlock()
		return nil, err
	}
	return unlock, nil
}
