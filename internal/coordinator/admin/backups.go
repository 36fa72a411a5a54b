package admin

import (
	"context"

	"github.com/zalvora/zalstore/internal/protocol"
)

// RecordBackup serves protocol.MethodRecordBackup.
func (s *Service) RecordBackup(ctx context.Context, backup *protocol.RecordBackup) (*protocol.Empty, error) {
	if clusterID := s.Node.GetStatus().ClusterID; backup.ClusterId != clusterID {
		return nil,
			protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "backup is of cluster %016x, but this is cluster %016x",
				backup.ClusterId, clusterID)
	}
	_, err := s.Proposer.Apply(ctx, &protocol.Command{Operation: &protocol.Command_RecordBackup{RecordBackup: backup}})
	return &protocol.Empty{}, err
}
