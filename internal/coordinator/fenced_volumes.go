package coordinator

import (
	"context"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
)

// enrollFencedVolumes ends the partial fence of a restore that has failed (R17).
func (l *leadership) enrollFencedVolumes(ctx context.Context) {
	hasWarned := false
	async.RunPeriodically(ctx, protocol.HeartbeatInterval, func() {
		var addresses []string
		for _, volume := range l.liveness.GetSnapshot().Volumes {
			if volume.IsLive && l.liveness.GetCurrentHeartbeat(volume.VolumeId).GetIsFenced() {
				addresses = append(addresses, volume.Address)
			}
		}
		if len(addresses) == 0 {
			return
		}
		err := l.node.EnrollFencedVolumes(ctx, addresses)
		if err != nil && !hasWarned && ctx.Err() == nil {
			l.config.Logger.Warn("fenced volumes were not enrolled again", "addresses", addresses, "error", err)
		}
		hasWarned = err != nil
	})
}

// needsUnfencedVolume reports whether mutation needs checkUnfenced. Object writes need live volumes instead.
func needsUnfencedVolume(mutation *protocol.Mutation) bool {
	switch mutation.GetOperation().(type) {
	case *protocol.Mutation_CreateBucket, *protocol.Mutation_DeleteBucket, *protocol.Mutation_SetBucketCors,
		*protocol.Mutation_SetBucketPolicy, *protocol.Mutation_SetBucketVersioning, *protocol.Mutation_SetLifecycle,
		*protocol.Mutation_EnableFeed, *protocol.Mutation_DisableFeed,
		*protocol.Mutation_CreateAccessKey, *protocol.Mutation_RevokeAccessKey,
		*protocol.Mutation_CreateUpload, *protocol.Mutation_FinishPart, *protocol.Mutation_AbortUpload:
		return true
	default:
		return false
	}
}

func (l *leadership) canBeFenced() bool {
	return len(l.node.GetStatus().Witnesses) > 0
}

// checkUnfenced returns nil if a volume answers with a register of no other cluster. A restore reports a fence only
// after it has enrolled every volume.
func (l *leadership) checkUnfenced() error {
	var addresses []string
	for _, volume := range l.liveness.GetSnapshot().Volumes {
		addresses = append(addresses, volume.Address)
	}
	if l.node.HasUnfencedVolume(context.Background(), addresses) {
		return nil
	}
	return protocol.Errorf(protocol.Code_TOO_FEW_VOLUMES,
		"all %d volumes are unreachable or fenced by a restore, but this change needs 1", len(addresses))
}
