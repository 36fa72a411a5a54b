// Package dump prints each disk format as lines of JSON. It changes no data and omits secrets.
package dump

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/admin/backup/backupfile"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/chunkstore"
	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/consensus/witness"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/volume"
)

type writeFunc = func(ctx context.Context, path string, output io.Writer) error

// Format is one kind of stored data.
type Format struct {
	// PathName says what the path of Write refers to.
	Name, PathName, Description string
	write                       writeFunc
}

// Formats lists every format.
var Formats = []Format{
	{"state", "DATA_DIR", "The state files of a coordinator or a volume", dumpState},
	{
		"raft-log", "DATA_DIR", "The records and entries of a coordinator's log",
		selectDirectory(manifest.RoleCoordinator, coordinator.ConsensusDirectoryName, dumpLog),
	},
	{
		"metadata", "DATA_DIR", "The flushed rows of a stopped coordinator; later changes are in its log",
		selectDirectory(manifest.RoleCoordinator, "", dumpMetadata),
	},
	{
		"segments", "DATA_DIR", "The replicas in a volume's segments, each verified",
		selectDirectory(manifest.RoleVolume, volume.StoreDirectoryName, chunkstore.Dump),
	},
	{
		"index", "DATA_DIR", "The checkpoint files of a volume's index",
		selectDirectory(manifest.RoleVolume, volume.StoreDirectoryName, chunkstore.DumpIndex),
	},
	{"witness", "DATA_DIR", "A volume's witness register", selectDirectory(manifest.RoleVolume, "", witness.Dump)},
	{"backup", "FILE", "The header and the rows of a backup", dumpBackup},
}

// Write prints the data at path.
func (f Format) Write(ctx context.Context, path string, output io.Writer) error {
	buffered := bufio.NewWriter(cancelableWriter{ctx: ctx, output: output})
	if err := f.write(ctx, path, buffered); err != nil {
		_ = buffered.Flush() // The output up to the failure helps to locate it.
		return err
	}
	return buffered.Flush()
}

type cancelableWriter struct {
	ctx    context.Context
	output io.Writer
}

func (w cancelableWriter) Write(content []byte) (int, error) {
	if err := context.Cause(w.ctx); err != nil {
		return 0, err
	}
	return w.output.Write(content)
}

// selectDirectory applies write to a subdirectory of a data directory of role.
func selectDirectory(role manifest.Role, subdirectory string, write func(vfs.FS, string, io.Writer) error) writeFunc {
	return func(_ context.Context, dataDirectory string, output io.Writer) error {
		if err := disk.CheckRole(disk.OS, dataDirectory, string(role)); err != nil {
			return err
		}
		return write(disk.OS, disk.OS.PathJoin(dataDirectory, subdirectory), output)
	}
}

func dumpState(_ context.Context, dataDirectory string, output io.Writer) error {
	role, err := disk.ReadRole(disk.OS, dataDirectory)
	if err != nil {
		return err
	}
	var state any
	if role == string(manifest.RoleVolume) {
		state, err = volume.ReadState(disk.OS, dataDirectory)
	} else {
		state, err = readCoordinatorState(dataDirectory)
	}
	if err != nil {
		return err
	}
	return json.NewEncoder(output).Encode(map[string]any{"role": role, "state": state})
}

func readCoordinatorState(dataDirectory string) (map[string]any, error) {
	identity, err := consensus.ReadIdentity(disk.OS, disk.OS.PathJoin(dataDirectory, coordinator.ConsensusDirectoryName))
	cluster := identity.GetCluster()
	record, recordErr := metadata.ReadRecord(disk.OS, disk.OS.PathJoin(dataDirectory, coordinator.MetadataDirectoryName))
	predecessorIDs := []string{}
	for _, id := range cluster.GetPredecessorClusterIds() {
		predecessorIDs = append(predecessorIDs, protocol.FormatClusterID(id))
	}
	return map[string]any{
		"cluster_id": protocol.FormatClusterID(cluster.GetClusterId()), "initial_members": cluster.GetInitialMembers(),
		"address": identity.GetAddress(), "metadata_record": record, "predecessor_cluster_ids": predecessorIDs,
	}, errors.Join(err, recordErr)
}

func dumpLog(fs vfs.FS, directory string, output io.Writer) error {
	return consensus.DumpLog(fs, directory, output, func(encoded []byte) (json.RawMessage, error) {
		var command protocol.Command
		if err := command.UnmarshalVT(encoded); err != nil {
			return nil, err
		}
		if accessKey := command.GetMutation().GetCreateAccessKey().GetAccessKey(); accessKey != nil {
			accessKey.Secret = ""
		}
		if setting := command.GetSetRootKey(); setting != nil {
			setting.RootKey = nil
		}
		if target := command.GetSetNotificationTarget().GetTarget(); target != nil {
			target.RemoveSecrets()
		}
		state.RemoveSecretSettings(cmp.Or(command.GetDeliverSetting().GetPage(), command.GetReplaceSettings().GetPage()))
		return json.Marshal(protocol.JSONMessage{Message: &command})
	})
}

func dumpMetadata(fs vfs.FS, dataDirectory string, output io.Writer) error {
	lock, err := disk.LockDataDirectory(fs, dataDirectory, string(manifest.RoleCoordinator))
	if err != nil {
		return fmt.Errorf("%w; stop the coordinator, or dump a backup instead", err)
	}
	return errors.Join(
		metadata.Dump(fs, fs.PathJoin(dataDirectory, coordinator.MetadataDirectoryName), output), lock.Close())
}

func dumpBackup(ctx context.Context, path string, output io.Writer) error {
	file, err := backupfile.Open(ctx, path, func(string) {})
	if err != nil {
		return err
	}
	defer file.Close()
	const directory = "/checkpoint"
	fs := backupfile.NewOverlayFS()
	if err := file.Extract(ctx, fs, directory); err != nil {
		return err
	}
	header := struct {
		ClusterID string `json:"cluster_id"`
		backupfile.Header
	}{protocol.FormatClusterID(file.ClusterID), file.Header}
	if err := json.NewEncoder(output).Encode(header); err != nil {
		return err
	}
	return metadata.DumpCheckpoint(fs, directory, output)
}
