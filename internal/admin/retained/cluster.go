// Package retained recovers the writes that volumes retain after a restore (R7). Volumes cannot tell a deleted object
// from a live one, so Recover copies into a separate bucket, and Reinstate moves back only what the operator lists.
package retained

import (
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"io"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/protocol"
)

// objectConcurrency bounds the objects that are being copied, each of which holds a few chunks in memory.
const objectConcurrency = 32

// Cluster is the restored cluster.
type Cluster struct {
	// Admin calls the restored cell.
	Admin *operator.Client
	// Cells holds every cell, including that of Admin. It may be empty if there is only one.
	Cells      operator.CellList
	Store      *client.Client
	OnProgress operator.ProgressFunc
}

// getRecoveryBucket returns a name that no application uses.
func (c Cluster) getRecoveryBucket(ctx context.Context) (string, error) {
	status, err := c.Admin.GetLeaderStatus(ctx)
	return "recovered-" + protocol.FormatClusterID(status.GetClusterId()), err
}

// findObject returns nil if the version, its key or its bucket does not exist. An empty versionID selects the current
// version.
func (c Cluster) findObject(ctx context.Context, name objectName, versionID string) (*client.Object, error) {
	options := &client.GetOptions{VersionID: client.VersionID(versionID), OmitContent: true, IncludeParts: true}
	object, err := c.Store.Get(ctx, name.bucket, name.key, options)
	if errors.Is(err, client.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return object, object.Close()
}

// inspectVersion is like findObject, and also verifies the replicas.
func (c Cluster) inspectVersion(ctx context.Context, name objectName, versionID string) (*fsck.ObjectReport, error) {
	report, err := fsck.InspectInOwner(ctx, c.Cells, c.Admin, name.bucket, name.key, versionID)
	if code := protocol.GetCode(err); code == protocol.Code_KEY_NOT_FOUND || code == protocol.Code_BUCKET_NOT_FOUND {
		return nil, nil
	}
	return report, err
}

// layout describes an object well enough to store it again with the same ETag.
type layout struct {
	isMultipart bool
	headers     map[string]string
	lock        client.ObjectLock
	// parts has one element unless isMultipart.
	parts []client.Part
}

func getLayout(object *client.Object) layout {
	if object.PartCount > 0 {
		return layout{isMultipart: true, headers: object.Headers, parts: object.Parts}
	}
	return layout{headers: object.Headers, parts: []client.Part{{Size: object.Size, ETag: object.ETag}}}
}

func (l layout) getETag() string {
	if !l.isMultipart {
		return l.parts[0].ETag
	}
	digest := md5.New()
	for _, part := range l.parts {
		digest.Write(getMD5(part))
	}
	return protocol.FormatETag(digest.Sum(nil), uint32(len(l.parts)))
}

func getMD5(part client.Part) []byte {
	digest, _ := hex.DecodeString(part.ETag) // An invalid ETag matches no content.
	return digest
}

// writeObject stores content, unless the size or the MD5 of one of its parts differs from l. It calls
// beforeCommit once it has read all of content, and has no effect if that fails.
func (c Cluster) writeObject(
	ctx context.Context, name objectName, l layout, content io.Reader, condition client.Condition,
	beforeCommit func() error,
) error {
	if !l.isMultipart {
		_, err := c.Store.Put(ctx, name.bucket, name.key, content, &client.PutOptions{
			Size: l.parts[0].Size, ExpectedMD5: getMD5(l.parts[0]), Headers: l.headers, Condition: condition, Lock: l.lock,
			Verify: func() (client.Checksum, error) { return client.Checksum{}, beforeCommit() },
		})
		return err
	}
	options := &client.UploadOptions{Headers: l.headers, Condition: condition, Lock: l.lock}
	upload, err := c.Store.CreateUpload(ctx, name.bucket, name.key, options)
	if err != nil {
		return err
	}
	stored := make([]client.Part, len(l.parts))
	for index := 0; index < len(l.parts) && err == nil; index++ {
		part := l.parts[index]
		stored[index], err = c.Store.PutPart(ctx, upload, index+1, io.LimitReader(content, part.Size),
			&client.PutOptions{Size: part.Size, ExpectedMD5: getMD5(part)})
	}
	if err == nil {
		err = beforeCommit()
	}
	if err == nil {
		_, err = c.Store.CompleteUpload(ctx, upload, stored, nil)
	}
	if err != nil {
		_ = c.Store.AbortUpload(ctx, upload) // Otherwise the upload expires.
	}
	return err
}
