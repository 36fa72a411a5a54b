package operator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

var errTooFewVolumes = errors.New(
	"volumes have registered to show whether they need a root key; start the volumes first")

// PrepareRootKey returns the key in the file at path for a cluster that has none, and creates the file if it does not
// exist. The cluster may have had a key before a restore, so it fails unless the volumes need this key or none.
func (c *Client) PrepareRootKey(ctx context.Context, path string) (*chunkcipher.RootKey, error) {
	status, err := c.GetLeaderStatus(ctx)
	if err != nil {
		return nil, err
	}
	missing := chunkcipher.RootKeyHash(status.Encryption.GetMissingRootKeyHash())
	key, err := chunkcipher.ReadRootKeyFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		if err := checkVolumesNeedNoRootKey(status); err != nil {
			return nil, fmt.Errorf("%s does not exist, and %w", path, err)
		}
		key = chunkcipher.GenerateRootKey()
		if err := manifest.WritePrivateFile(path, key.EncodeFile()); err != nil {
			return nil, err
		}
		return key, disk.SyncDirectory(disk.OS, filepath.Dir(path))
	case err != nil:
		return nil, err
	case missing == 0:
		return key, checkVolumesNeedNoRootKey(status)
	case missing != key.ComputeHash():
		return nil, fmt.Errorf("%s holds root key %v, but the volumes need %v", path, key.ComputeHash(), missing)
	default:
		return key, nil
	}
}

// CheckNoRootKeyIsMissing returns an error if volumes need a key that the cluster lacks, or may after a restore.
func CheckNoRootKeyIsMissing(status *protocol.ClusterStatus) error {
	if status.Encryption.GetMissingRootKeyHash() == 0 && !status.Encryption.GetIsRestored() {
		return nil
	}
	return checkVolumesNeedNoRootKey(status)
}

// checkVolumesNeedNoRootKey takes the word of most volumes, because one may have received no ciphertext.
func checkVolumesNeedNoRootKey(status *protocol.ClusterStatus) error {
	if missing := health.NewEncryptionReport(status.Encryption).MissingRootKey; missing != "" {
		return errors.New(health.FormatMissingRootKey(missing))
	}
	liveCount, volumeCount := 0, 0
	for _, volume := range status.Volumes {
		if volume.IsLive {
			liveCount++
		}
		if volume.Volume.State != protocol.VolumeState_VOLUME_LOST || volume.ReplicaCount > 0 {
			volumeCount++
		}
	}
	if status.Encryption.GetRootKeyHash() != 0 || len(status.Volumes) == 0 || 2*liveCount > volumeCount {
		return nil
	}
	return fmt.Errorf("only %d of %d %w", liveCount, volumeCount, errTooFewVolumes)
}

// SetRootKey logs key, and fails if the cluster has another one.
func (c *Client) SetRootKey(ctx context.Context, key *chunkcipher.RootKey) error {
	_, err := routing.CallLeader(ctx, c.Router, protocol.MethodSetRootKey,
		&protocol.SetRootKey{RootKey: key.GetMaterial()})
	return err
}

// RotateDataKey makes every write that begins afterwards use a new data key, whose generation it returns.
func (c *Client) RotateDataKey(ctx context.Context) (uint32, error) {
	status, err := c.GetLeaderStatus(ctx)
	if err != nil {
		return 0, err
	} else if status.Encryption.GetRootKeyHash() == 0 {
		return 0, errors.New(health.NoRootKeyMessage)
	}
	request := &protocol.RotateDataKey{Generation: status.Encryption.Generation + 1}
	_, err = routing.CallLeader(ctx, c.Router, protocol.MethodRotateDataKey, request)
	return request.Generation, err
}
