package gateway

import (
	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/gateway/lifecyclexml"
)

func getStorageClass(object *client.ObjectInfo) string {
	if object.IsStriped {
		return lifecyclexml.StripedStorageClass
	}
	return standardStorageClass
}

// setStorageClassHeader omits the header for STANDARD, as S3 does.
func (r *request) setStorageClassHeader(object *client.ObjectInfo) {
	if object.IsStriped {
		r.setHeader("X-Amz-Storage-Class", lifecyclexml.StripedStorageClass)
	}
}
