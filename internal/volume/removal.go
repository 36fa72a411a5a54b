package volume

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/chunkstore"
	"github.com/zalvora/zalstore/internal/protocol"
)

// errRemovalConfirmed ends the services of a volume whose store may be erased.
var errRemovalConfirmed = errors.New("the volume was removed from the cluster")

// isRemoved compares the disk too, because metadata that was rolled back can give the volume's ID to another one.
func (v *volume) isRemoved(logged *protocol.Volume) bool {
	return logged.GetState() == protocol.VolumeState_VOLUME_REMOVED &&
		bytes.Equal(logged.DiskId, v.status.Load().DiskID[:])
}

// confirmRemoval is called when one coordinator says that the volume has been removed. It returns the error that ends
// the volume, or nil if it should be called again.
func (v *volume) confirmRemoval(ctx context.Context, logged *protocol.Volume) error {
	if v.getLastRetainedID() != 0 || logged.MarkState != protocol.MarkState_MARK_CONTAINED {
		return fmt.Errorf("the volume was removed from the cluster, but keeps its replicas in %s, "+
			"because it may hold writes that the metadata lacks", v.config.DataDirectory)
	}
	if len(v.history.Load().voters) == 0 {
		return nil
	}
	confirmationCount := 0
	err := v.askVoters(ctx, &protocol.ConfirmErasureRequest{}, func(answer *protocol.ConfirmErasureResponse) bool {
		if answer.IsRemoved {
			confirmationCount++
		}
		return confirmationCount > len(answer.VoterAddresses)/2
	})
	if err != nil {
		v.logger.Warn("removal is not confirmed", "error", err)
		return nil
	}
	return errRemovalConfirmed
}

// eraseIfRemoved deletes the closed store if runErr says that a majority has confirmed the removal (R20). The identity
// stays, so the directory never joins as a new volume, and a start after a crash repeats the erasure.
func (v *volume) eraseIfRemoved(runErr error) error {
	if !errors.Is(runErr, errRemovalConfirmed) {
		return runErr
	}
	fs, directory := v.config.FS, v.config.DataDirectory
	storeDirectory := fs.PathJoin(directory, StoreDirectoryName)
	err := chunkstore.RemoveSegments(fs, storeDirectory)
	if err == nil {
		err = errors.Join(fs.RemoveAll(storeDirectory), disk.SyncDirectory(fs, directory))
	}
	if err != nil {
		return fmt.Errorf("%w, but its replicas in %s were not erased: %w", runErr, directory, err)
	}
	return fmt.Errorf("%w, and has erased its replicas in %s", runErr, directory)
}
