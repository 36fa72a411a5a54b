package gateway

import (
	"net/http"

	"github.com/zalvora/zalstore/internal/s3/s3error"
)

// newAbsentConfiguration returns the operation that reads a configuration which no bucket can have. It gives the error
// of S3 for a bucket that has none, which clients expect.
func newAbsentConfiguration(name, subresource, errorCode string) *operation {
	code := s3error.Code{Name: errorCode, Status: http.StatusNotFound}
	return newOperation(name, "GET /bucket?"+subresource, accessRead, func(h *handler, r *request) error {
		if err := h.checkTargetExists(r); err != nil {
			return err
		}
		return code.Errorf("the bucket %q has no %s configuration", r.bucket, subresource)
	})
}
