package backup

import (
	"context"
	"time"

	"github.com/zalvora/zalstore/internal/admin/backup/backupfile"
	"github.com/zalvora/zalstore/internal/admin/recovery"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Summary describes a verified backup. Its JSON form is the output of 'zalstore backup --json'.
type Summary struct {
	Path string `json:"path"`
	// Cell is nil if the metadata has no cell list.
	Cell         *uint32   `json:"cell,omitempty"`
	ClusterID    string    `json:"cluster_id"`
	Created      time.Time `json:"created"`
	AppliedIndex uint64    `json:"applied_index"`
	ObjectCount  uint64    `json:"object_count"`
	// NoncurrentCount is the number of noncurrent versions, without delete markers.
	NoncurrentCount uint64 `json:"noncurrent_version_count"`
	Size            int64  `json:"size"`
	// IsSumVerified means that the rows add up to what the coordinators' did (R19). It is false at cluster version 0,
	// and if they had not finished adding up theirs.
	IsSumVerified bool `json:"row_sum_verified"`
	// Source is the coordinator from which Create copied the backup.
	Source string `json:"source,omitempty"`
	// ReusedBytes did not have to be copied again after a restart of Source.
	ReusedBytes int64 `json:"reused_bytes,omitempty"`
	// RejectedSources holds the error of each coordinator whose copy failed or was damaged.
	RejectedSources map[string]string `json:"rejected_sources,omitempty"`
	// RemovedPaths are the older backups that CreateInDirectory has removed.
	RemovedPaths []string `json:"removed_paths,omitempty"`
	// RolledBackPaths are the new paths of the backups that CreateInDirectory has found to be from before a rollback.
	RolledBackPaths []string `json:"rolled_back_paths,omitempty"`

	mark *protocol.Mark
}

// VerifyFile checks the checksum of the backup at path, decodes every row in it, and restores it in memory.
func VerifyFile(ctx context.Context, path string, onProgress func(message string)) (*Summary, error) {
	file, err := backupfile.Open(ctx, path, onProgress)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return verifyMetadata(ctx, file, path, onProgress)
}

func verifyMetadata(
	ctx context.Context, file *backupfile.File, path string, onProgress func(message string),
) (*Summary, error) {
	rows, err := recovery.RehearseRestore(ctx, file, onProgress)
	if err != nil {
		return nil, err
	}
	var cell *uint32
	if rows.Cells.HasCellList() {
		cell = &rows.Cells.Cell
	}
	return &Summary{
		Path: path, Cell: cell,
		ClusterID: protocol.FormatClusterID(file.ClusterID), Created: file.Created, AppliedIndex: file.AppliedIndex,
		ObjectCount: rows.ObjectCount, NoncurrentCount: rows.NoncurrentCount,
		IsSumVerified: rows.IsSumVerified, Size: file.GetSize(), mark: rows.Mark,
	}, nil
}
