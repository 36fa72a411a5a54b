package metadata

import (
	"errors"
	"fmt"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// A refusal is an outcome whose code is not OK. A function that returns one has changed nothing.

func newRefusal(code protocol.Code, format string, arguments ...any) *protocol.Outcome {
	return &protocol.Outcome{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// toRefusal converts a validation error.
func toRefusal(err error) *protocol.Outcome {
	message := err.Error()
	if coded, ok := errors.AsType[*rpc.Error](err); ok {
		message = coded.Message
	}
	return &protocol.Outcome{Code: protocol.Code_INVALID_ARGUMENT, Message: message}
}

// toError converts a refusal to the form in which reads report it.
func toError(refusal *protocol.Outcome) error {
	return protocol.Errorf(refusal.Code, "%s", refusal.Message)
}

func newBucketNotFound(name string) *protocol.Outcome {
	return newRefusal(protocol.Code_BUCKET_NOT_FOUND, "bucket %.64q does not exist", name)
}

func newKeyNotFound(bucket, key string) *protocol.Outcome {
	return newRefusal(protocol.Code_KEY_NOT_FOUND, "key %q does not exist in bucket %q", key, bucket)
}

func newUploadNotFound(uploadID uint64) *protocol.Outcome {
	return newRefusal(protocol.Code_UPLOAD_NOT_FOUND, "upload %d is not open for this key", uploadID)
}

func newVolumeNotFound(id protocol.VolumeID) *protocol.Outcome {
	return newRefusal(protocol.Code_VOLUME_NOT_FOUND, "volume %d does not exist", id)
}
