// Package volume is the volume server: it stages, serves and reclaims replicas on behalf of one cluster.
package volume

import (
	"context"
	"errors"
)

// Run serves the volume until ctx is done or its disk fails.
func Run(_ context.Context, _ Config) error {
	return errors.New("volume server is not implemented yet")
}
