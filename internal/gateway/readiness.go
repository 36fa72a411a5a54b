package gateway

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/s3/sigv4"
)

const volumeCheckInterval = 2 * time.Second

var errStopping = errors.New("the gateway is stopping")

// readiness combines the checks of the coordinators and of the volumes, which run at their own paces.
type readiness struct {
	config      *Config
	volumeError atomic.Pointer[error]
}

func (r *readiness) runVolumeChecks(ctx context.Context) {
	async.RunPeriodically(ctx, volumeCheckInterval, func() { r.volumeError.Store(new(r.config.Client.CheckVolumes(ctx))) })
}

// publish takes the context that ends when the gateway begins to stop.
func (r *readiness) publish(ctx context.Context, accessKeyError error) {
	clockOffset := r.config.GetClockOffset()
	switch volumeError := r.volumeError.Load(); {
	case ctx.Err() != nil:
		r.config.SetReadiness(errStopping)
	case clockOffset.Abs() > sigv4.MaxClockSkew:
		r.config.SetReadiness(fmt.Errorf("signatures fail because the clock is off by %v from the coordinators'",
			clockOffset.Round(time.Minute)))
	case accessKeyError != nil || volumeError == nil:
		r.config.SetReadiness(accessKeyError)
	default:
		r.config.SetReadiness(*volumeError)
	}
}
