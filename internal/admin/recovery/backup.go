package recovery

import (
	"context"
	"fmt"

	"github.com/zalvora/zalstore/internal/admin/backup/backupfile"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

// RestoreBackup creates a cluster from the backup at path.
func RestoreBackup(ctx context.Context, config Config, path string) (*Plan, error) {
	file, err := backupfile.Open(ctx, path, config.OnProgress)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return restoreFile(ctx, config, file)
}

// RehearseRestore takes every step of RestoreBackup that depends on the file, in memory and without the network. It
// also decodes and adds up every row, which a restore leaves to the coordinators.
func RehearseRestore(
	ctx context.Context, file *backupfile.File, onProgress func(string),
) (metadata.CheckpointSummary, error) {
	const address, rowsDirectory = "127.0.0.1:1", "/rows"
	fs := backupfile.NewOverlayFS()
	_, err := restoreFile(ctx, Config{
		FS: fs, DataDirectory: "/rehearsal", Coordinators: []string{address}, Address: address, SkipsFence: true,
		ConfirmPlan: func(*Plan) error { return nil }, OnProgress: onProgress, isOffline: true,
	}, file)
	if err != nil {
		return metadata.CheckpointSummary{}, err
	}
	if err := file.Extract(ctx, fs, rowsDirectory); err != nil {
		return metadata.CheckpointSummary{}, err
	}
	expected := &protocol.Recount{Epoch: file.Recount.Epoch, Difference: file.Recount.Difference}
	return metadata.VerifyCheckpoint(fs, rowsDirectory, expected)
}

func restoreFile(ctx context.Context, config Config, file *backupfile.File) (*Plan, error) {
	return createCluster(ctx, config, func(stagingDirectory string) (*origin, error) {
		checkpointDirectory := config.FS.PathJoin(stagingDirectory, "checkpoint")
		if err := file.Extract(ctx, config.FS, checkpointDirectory); err != nil {
			return nil, err
		}
		return openOrigin(config.FS, stagingDirectory, func(opened *origin) error {
			opened.cluster = &consensuspb.Cluster{
				ClusterId: file.ClusterID, InitialMembers: file.Coordinators, PredecessorClusterIds: file.PredecessorIDs,
			}
			opened.backupTime = file.Created
			if err := opened.store.RestoreCheckpoint(checkpointDirectory); err != nil {
				return err
			}
			// Pebble takes a damaged end of its manifest for a torn write, and opens an earlier state.
			if index := opened.store.GetAppliedState().Index; index != file.AppliedIndex {
				return fmt.Errorf("metadata ends at log index %d, expected %d", index, file.AppliedIndex)
			}
			return nil
		})
	})
}
