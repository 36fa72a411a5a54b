package simulation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/admin/retained"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

const disasterKeyCount, writesPerBatch = 16, 10

// acknowledgedWrite is what the application's records have of a put or a delete.
type acknowledgedWrite struct {
	// content is unique, or empty for a delete.
	content string
	info    client.ObjectInfo
	// isIntact means that the disaster leaves a replica of each chunk.
	isIntact bool
}

func (d *disaster) getLastWrite(key string) *acknowledgedWrite {
	return d.writes[key][len(d.writes[key])-1]
}

// listStoredWrites returns the puts of key that the cluster has promised to keep.
func (d *disaster) listStoredWrites(key string) []*acknowledgedWrite {
	writes := d.writes[key]
	if !d.UsesVersions {
		writes = writes[len(writes)-1:]
	}
	return slices.DeleteFunc(slices.Clone(writes), func(write *acknowledgedWrite) bool { return write.content == "" })
}

func (d *disaster) configureBucket() error {
	return d.runCommand(context.Background(), func(ctx context.Context, c retained.Cluster) error {
		err := errors.Join(c.Store.CreateBucket(ctx, bucket), c.Store.EnableFeed(ctx, bucket, nil))
		if err == nil && d.UsesVersions && !d.scenario.HasLateVersioning {
			err = c.Store.SetVersioning(ctx, bucket, client.VersioningEnabled)
		}
		return err
	})
}

// selectNullVersions makes the last write of each key its null version.
func (d *disaster) selectNullVersions() error {
	if !d.scenario.HasLateVersioning {
		return nil
	}
	for key := range d.writes {
		write := d.getLastWrite(key)
		write.info.VersionID, d.writes[key] = client.NullVersionID, []*acknowledgedWrite{write}
	}
	return nil
}

func (d *disaster) writeObjects() error {
	return d.runCommand(context.Background(), func(ctx context.Context, c retained.Cluster) (err error) {
		for index := range writesPerBatch {
			key := fmt.Sprint("photo-", d.random.IntN(disasterKeyCount))
			write := &acknowledgedWrite{content: fmt.Sprint(key, ":", d.random.Uint64()), isIntact: !d.scenario.isRollback()}
			switch {
			case index < writesPerBatch-1 && d.random.drawBool(0.2):
				write.content, err = "", c.Store.Delete(ctx, bucket, key, nil)
			case write.isIntact && d.random.drawBool(0.3):
				write.info, err = uploadSinglePart(ctx, c.Store, key, write.content)
			default:
				write.info, err = c.Store.Put(ctx, bucket, key, strings.NewReader(write.content), nil)
			}
			if err != nil {
				return err
			}
			d.logger.Info("write was acknowledged", "key", key, "content", write.content, "etag", write.info.ETag)
			d.writes[key] = append(d.writes[key], write)
		}
		return nil
	})
}

func uploadSinglePart(ctx context.Context, store *client.Client, key, content string) (client.ObjectInfo, error) {
	upload, err := store.CreateUpload(ctx, bucket, key, nil)
	if err != nil {
		return client.ObjectInfo{}, err
	}
	part, err := store.PutPart(ctx, upload, 1, strings.NewReader(content), nil)
	if err != nil {
		return client.ObjectInfo{}, err
	}
	return store.CompleteUpload(ctx, upload, []client.Part{part}, nil)
}

// markIntactWrites marks the writes, all of one chunk, that now have a replica on a volume that is reverted if
// isReverted, or on another one otherwise.
func (d *disaster) markIntactWrites(isReverted bool) error {
	return d.repeatCommand(func(ctx context.Context, c retained.Cluster) error {
		isSelected := map[protocol.VolumeID]bool{}
		for _, member := range d.listVolumes() {
			volume, err := c.Admin.FindVolume(ctx, member.name, false)
			if err != nil {
				return err
			}
			isSelected[volume.ID] = d.hasSnapshot(member) == isReverted
		}
		for key := range d.writes {
			for _, write := range d.listStoredWrites(key) {
				response, err := routing.CallAny(ctx, c.Admin.Router, protocol.MethodLookup, &protocol.LookupRequest{
					Bucket: bucket, Key: key, VersionId: string(write.info.VersionID),
					SupportedVersion: protocol.SupportedClusterVersion,
				})
				if err != nil {
					return err
				}
				for _, replica := range response.Chunks[0].Replicas {
					write.isIntact = write.isIntact || isSelected[replica.VolumeId]
				}
			}
		}
		return nil
	})
}

// readContent returns "" for an absent key.
func readContent(
	ctx context.Context, store *client.Client, bucketName, key string, versionID client.VersionID,
) (string, error) {
	object, err := store.Get(ctx, bucketName, key, &client.GetOptions{VersionID: versionID})
	if errors.Is(err, client.ErrNotFound) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	defer object.Close()
	content, err := io.ReadAll(object)
	return string(content), err
}

func (d *disaster) findLine(key string, write *acknowledgedWrite) *retained.Entry {
	for _, line := range d.lines {
		if line.Key == key && line.State == retained.StateRecovered && line.ETag == write.info.ETag {
			return &line
		}
	}
	return nil
}

// checkWritesAreServedOrReported requires that each intact write is readable at its key or as a line's copy.
func (d *disaster) checkWritesAreServedOrReported(ctx context.Context, c retained.Cluster) error {
	for key := range d.writes {
		for _, write := range d.listStoredWrites(key) {
			if !write.isIntact {
				continue
			}
			bucketName, readKey, versionID := bucket, key, write.info.VersionID
			if line := d.findLine(key, write); line != nil {
				bucketName, readKey, versionID = d.recoveryBucket, line.RecoveredKey, ""
			}
			if actual, err := readContent(ctx, c.Store, bucketName, readKey, versionID); actual != write.content {
				return errors.Join(fmt.Errorf("%s/%s has %q, expected %q", bucketName, readKey, actual, write.content), err)
			}
		}
	}
	return nil
}

// compareKeys requires that each key in store has its last write.
func (d *disaster) compareKeys(ctx context.Context, store *client.Client) error {
	for key := range d.writes {
		expected := d.getLastWrite(key).content
		if actual, err := readContent(ctx, store, bucket, key, ""); err != nil || actual != expected {
			return errors.Join(fmt.Errorf("%s has %q, expected %q", key, actual, expected), err)
		}
	}
	return nil
}

func (d *disaster) checkKeys() error {
	d.faults.Wait()
	return d.repeatCommand(func(ctx context.Context, c retained.Cluster) error {
		result, err := fsck.CheckCluster(ctx, c.Admin, fsck.Options{IsDeep: true, OnProgress: c.OnProgress})
		if err != nil {
			return err
		}
		if err := result.GetError(); err != nil || result.IsRetaining {
			return errors.Join(fmt.Errorf("fsck has the result %+v", result), err)
		}
		return errors.Join(d.compareKeys(ctx, c.Store), d.checkNoncurrentVersions(ctx, c.Store))
	})
}

// checkNoncurrentVersions requires that the release has kept the intact versions that had no line.
func (d *disaster) checkNoncurrentVersions(ctx context.Context, store *client.Client) error {
	for key := range d.writes {
		for _, write := range d.listStoredWrites(key) {
			if !write.isIntact || d.findLine(key, write) != nil {
				continue
			}
			if actual, err := readContent(ctx, store, bucket, key, write.info.VersionID); actual != write.content {
				return errors.Join(fmt.Errorf("version %s has %q, expected %q", write.info.VersionID, actual, write.content), err)
			}
		}
	}
	return nil
}
