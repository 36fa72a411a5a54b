package cluster

import (
	"bytes"
	"context"

	"github.com/zalvora/zalstore/internal/protocol"
)

// ErrRemovalConfirmed ends the services of a volume whose store may be erased. Its code is that of a refused
// registration, so a removed volume exits in the same way wherever it learns of its removal.
var ErrRemovalConfirmed = protocol.Errorf(protocol.Code_VOLUME_NOT_FOUND, "the volume was removed from the cluster")

// isRemoved compares the disk too, because metadata that was rolled back can give the volume's ID to another one.
func (m *Member) isRemoved(logged *protocol.Volume) bool {
	return logged.GetState() == protocol.VolumeState_VOLUME_REMOVED &&
		bytes.Equal(logged.DiskId, m.status.Load().DiskID[:])
}

// confirmRemoval is called when one coordinator says that the volume has been removed. It returns the error that ends
// the volume, or nil if it should be called again.
func (m *Member) confirmRemoval(ctx context.Context, logged *protocol.Volume) error {
	if m.retention.getLastID() != 0 || logged.MarkState != protocol.MarkState_MARK_CONTAINED {
		return protocol.Errorf(protocol.Code_VOLUME_NOT_FOUND, "the volume was removed from the cluster, "+
			"but keeps its replicas in %s, because it may hold writes that the metadata lacks", m.config.Directory.Path)
	}
	if len(m.marks.getHistory().voters) == 0 {
		return nil
	}
	confirmationCount := 0
	err := m.askVoters(ctx, &protocol.ConfirmErasureRequest{}, func(answer *protocol.ConfirmErasureResponse) bool {
		if answer.IsRemoved {
			confirmationCount++
		}
		return confirmationCount > len(answer.VoterAddresses)/2
	})
	if err != nil {
		m.config.Logger.Warn("removal is not confirmed", "error", err)
		return nil
	}
	return ErrRemovalConfirmed
}
