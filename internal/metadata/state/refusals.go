package state

import (
	"errors"
	"fmt"

	"github.com/zalvora/zalstore/internal/metadata/schema"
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

// toCodedRefusal is toRefusal for an error that has a code.
func toCodedRefusal(err error) *protocol.Outcome {
	refusal := toRefusal(err)
	refusal.Code = protocol.GetCode(err)
	return refusal
}

func NewBucketNotFound(name string) *protocol.Outcome {
	return newRefusal(protocol.Code_BUCKET_NOT_FOUND, "bucket %.64q does not exist", name)
}

func NewKeyNotFound(bucket, key string) *protocol.Outcome {
	return newRefusal(protocol.Code_KEY_NOT_FOUND, "key %q does not exist in bucket %q", key, bucket)
}

// CheckIsObject returns a refusal if object, the result of FindVersion for versionID, is absent or a delete marker.
func CheckIsObject(name ObjectName, versionID string, object *schema.ObjectRow) *protocol.Outcome {
	switch {
	case object.Kind != schema.ObjectAbsent && !object.IsDeleteMarker:
		return nil
	case versionID == "":
		return NewKeyNotFound(name.Bucket, name.Key)
	case object.IsDeleteMarker:
		return newRefusal(protocol.Code_VERSION_IS_DELETE_MARKER, "version %s of key %q is a delete marker",
			versionID, name.Key)
	default:
		return newRefusal(protocol.Code_VERSION_NOT_FOUND, "key %q has no version %s in bucket %q",
			name.Key, versionID, name.Bucket)
	}
}

func NewUploadNotFound(uploadID uint64) *protocol.Outcome {
	return newRefusal(protocol.Code_UPLOAD_NOT_FOUND, "upload %d is not open for this key", uploadID)
}

func NewVolumeNotFound(id protocol.VolumeID) *protocol.Outcome {
	return newRefusal(protocol.Code_VOLUME_NOT_FOUND, "volume %d does not exist", id)
}

func (*Machine) refuseRequest(refusal *protocol.RefuseRequest) *protocol.Outcome {
	return newRefusal(refusal.Code, "%s", refusal.Message)
}

func validateRefusal(refusal *protocol.RefuseRequest) error {
	if refusal.Code == protocol.Code_OK {
		return errors.New("refusal has the code OK")
	}
	return validateRange("length of the refusal's message", len(refusal.Message), 0, maxNameBytes)
}
