package rollback

import (
	"context"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
)

// EnrollFencedVolumes ends the partial fence of a restore that has failed (R17).
func (i *Issuer) EnrollFencedVolumes(ctx context.Context) {
	hasWarned := false
	async.RunPeriodically(ctx, protocol.HeartbeatInterval, func() {
		var addresses []string
		for _, volume := range i.config.Liveness.GetSnapshot().Volumes {
			if volume.IsLive && i.config.Liveness.GetCurrentHeartbeat(volume.VolumeId).GetIsFenced() {
				addresses = append(addresses, volume.Address)
			}
		}
		if len(addresses) == 0 {
			return
		}
		err := i.config.Node.EnrollFencedVolumes(ctx, addresses)
		if err != nil && !hasWarned && ctx.Err() == nil {
			i.config.Logger.Warn("fenced volumes were not enrolled again", "addresses", addresses, "error", err)
		}
		hasWarned = err != nil
	})
}
