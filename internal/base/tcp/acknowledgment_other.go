//go:build !linux

package tcp

import (
	"errors"
	"time"
)

// GetAcknowledgment fails with errors.ErrUnsupported, because only Linux reports its send queue.
func (c *Conn) GetAcknowledgment() (isAcknowledged bool, roundTripTime time.Duration, err error) {
	return false, 0, errors.ErrUnsupported
}
