package protocol

import "time"

// MaxWriteWindow bounds BeginResponse.WriteWindowMicros.
const MaxWriteWindow = 4 * time.Millisecond

// GetWriteWindow returns WriteWindowMicros, within its bound.
func (r *BeginResponse) GetWriteWindow() time.Duration {
	return min(time.Duration(r.GetWriteWindowMicros())*time.Microsecond, MaxWriteWindow)
}
