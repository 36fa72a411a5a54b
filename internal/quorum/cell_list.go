package quorum

import (
	"context"
	"fmt"
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// LaterBackupAdvice tells the operator what to do about metadata from before the cluster had a cell list.
const LaterBackupAdvice = "restore a backup from after 'zalstore cell add'"

// CheckNoCellList returns an error if any of volumes answers that its cluster has had a cell list. Metadata without one
// would serve the slots that other cells own (R33).
func CheckNoCellList(ctx context.Context, client *rpc.Client, volumes []*protocol.Volume) error {
	var addresses []string
	for _, volume := range volumes {
		addresses = append(addresses, volume.Address)
	}
	reports := GatherMemberships(ctx, client, SyncTimeout, slices.Compact(slices.Sorted(slices.Values(addresses))))
	for _, volume := range volumes {
		report := reports[volume.Address]
		if report.GetMembership().GetHasCellList() && report.DiskHash == protocol.HashDiskID(volume.DiskId) {
			return protocol.WithCode(protocol.Code_PRECONDITION_FAILED, fmt.Errorf(
				"the metadata has no cell list, but volume %s belongs to a cluster of several cells: %s",
				volume.Address, LaterBackupAdvice))
		}
	}
	return nil
}
