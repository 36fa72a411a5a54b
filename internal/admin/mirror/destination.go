package mirror

import (
	"context"
	"encoding/hex"
	"errors"
	"io"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Destination is the bucket that a mirror writes. Its errors match client.ErrBucketNotFound and client.ErrKeyNotFound
// where those apply. No method reads content after it has returned.
type Destination interface {
	Describe(ctx context.Context) (Description, error)
	// KeepsVersions reports whether an overwrite or a delete is known to keep the previous object.
	KeepsVersions(ctx context.Context) (bool, error)
	// List returns the keys, sizes and ETags that follow after, in byte order.
	List(ctx context.Context, after string) (client.ListPage, error)
	// Head returns the size, the ETag and the headers, which include the tags.
	Head(ctx context.Context, key string) (client.ObjectInfo, error)
	// Get returns the content as it is stored.
	Get(ctx context.Context, key string) (io.ReadCloser, error)
	// PredictCopy returns the headers and the checksum that Head returns for a copy of source.
	PredictCopy(source client.ObjectInfo) client.ObjectInfo
	Put(ctx context.Context, source client.ObjectInfo, content io.Reader) error
	CreateUpload(ctx context.Context, source client.ObjectInfo) (Upload, error)
	SetTags(ctx context.Context, key string, tags map[string]string) error
	Delete(ctx context.Context, key string) error
}

// transientError is a failure of the network or of a store, as opposed to a refusal.
type transientError struct{ error }

func (e transientError) Unwrap() error { return e.error }

// isOutage reports whether err can end without a change of the mirror's configuration.
func isOutage(err error) bool {
	if errors.Is(err, client.ErrWrongSecret) || protocol.GetCode(err) == protocol.Code_UNSUPPORTED_VERSION {
		return false
	}
	_, isTransient := errors.AsType[transientError](err)
	return isTransient || errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOutcomeUnknown) ||
		errors.Is(err, context.DeadlineExceeded)
}

// Description identifies a destination.
type Description struct {
	// ID is stored in the state file.
	ID   string
	Name string
}

// Upload is a multipart upload to a destination. Parts are put in order.
type Upload interface {
	PutPart(ctx context.Context, source client.Part, content io.Reader) error
	Complete(ctx context.Context) error
	Abort(ctx context.Context) error
}

// decodeMD5 returns the digest in the ETag of a part or of an object without parts, with which the destination verifies
// its copy.
func decodeMD5(etag string) []byte {
	digest, _ := hex.DecodeString(etag) // The client has encoded it.
	return digest
}
