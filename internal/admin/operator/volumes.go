package operator

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

// FindVolume returns the volume whose ID, name or address is reference. A replaced disk keeps its name and address
// until it is removed, so among several matches isRetired selects by VolumeReport.IsRetired.
func (c *Client) FindVolume(ctx context.Context, reference string, isRetired bool) (health.VolumeReport, error) {
	status, err := c.GetLeaderStatus(ctx)
	if err != nil {
		return health.VolumeReport{}, err
	}
	return findVolume(status, reference, isRetired)
}

func findVolume(status *protocol.ClusterStatus, reference string, isRetired bool) (health.VolumeReport, error) {
	var matches []health.VolumeReport
	var descriptions []string
	for _, volumeStatus := range status.Volumes {
		volume := health.NewVolumeReport(volumeStatus)
		if reference == fmt.Sprint(volume.ID) || strings.EqualFold(reference, volume.Name) ||
			strings.EqualFold(reference, volume.Address) {
			matches = append(matches, volume)
			descriptions = append(descriptions, fmt.Sprintf("ID %d at %s is %s", volume.ID, volume.Address, volume.State))
		}
	}
	if len(matches) == 0 {
		return health.VolumeReport{},
			protocol.Errorf(protocol.Code_VOLUME_NOT_FOUND, "no volume has the ID, name or address %q", reference)
	}
	if len(matches) > 1 {
		matches = slices.DeleteFunc(matches, func(volume health.VolumeReport) bool { return volume.IsRetired() != isRetired })
	}
	if len(matches) != 1 {
		return health.VolumeReport{}, fmt.Errorf("%q matches several volumes: %s",
			reference, strings.Join(descriptions, ", "))
	}
	return matches[0], nil
}

// SetDraining starts or cancels the drain of a volume. The drain continues without the caller.
func (c *Client) SetDraining(ctx context.Context, id protocol.VolumeID, isDraining bool) error {
	_, err := routing.CallLeader(ctx, c.Router, protocol.MethodDrainVolume,
		&protocol.DrainVolumeRequest{VolumeId: id, Cancel: !isDraining})
	return err
}

// ForceDrain starts the drain of a volume even if its replicas do not fit on the others.
func (c *Client) ForceDrain(ctx context.Context, id protocol.VolumeID) error {
	request := &protocol.DrainVolumeRequest{VolumeId: id, Force: true}
	_, err := routing.CallLeader(ctx, c.Router, protocol.MethodDrainVolume, request)
	return err
}

// WaitForDrain returns once the metadata names no replica on volume.
func (c *Client) WaitForDrain(ctx context.Context, volume health.VolumeReport, onProgress ProgressFunc) error {
	return c.watchStatus(ctx, onProgress, func(status *protocol.ClusterStatus) (string, error) {
		index := slices.IndexFunc(status.Volumes, func(other *protocol.VolumeStatus) bool {
			return other.Volume.VolumeId == volume.ID
		})
		switch {
		case index >= 0 && status.Volumes[index].Volume.State == protocol.VolumeState_VOLUME_ACTIVE:
			return "", fmt.Errorf("volume %s is no longer draining", volume.Name)
		case index < 0 || status.Volumes[index].ReplicaCount == 0:
			return "", nil
		default:
			return fmt.Sprintf("draining %s: %d of %d replicas left%s",
				volume.Name, status.Volumes[index].ReplicaCount, volume.ReplicaCount, describeBlockedCopies(status.Repair)), nil
		}
	})
}

// describeBlockedCopies returns a suffix for a progress message. Its counts cover the whole cluster.
func describeBlockedCopies(repair *protocol.RepairStatus) (suffix string) {
	if count := repair.GetChunks().GetUnreadableCount(); count > 0 {
		suffix += "; " + english.Plural(int(count), "chunk has", "chunks have") + " no readable replica (see 'zalstore fsck')"
	}
	if count := repair.GetNoDestinationCount(); count > 0 {
		suffix += "; no volume can take the copies of about " + english.Plural(int(count), "replica", "")
	}
	return suffix
}

// CheckVolumeRemoval says why the leader would refuse the volume, if the cluster has it.
func (c *Client) CheckVolumeRemoval(ctx context.Context, id protocol.VolumeID) error {
	status, err := c.GetLeaderStatus(ctx)
	if err != nil {
		return err
	}
	for _, volume := range status.Volumes {
		if volume.Volume.VolumeId == id {
			return health.CheckRemoval(volume, status.Volumes)
		}
	}
	return nil
}

// RemoveVolume permanently removes a retired volume from the cluster. It may wait for up to the deletion grace.
func (c *Client) RemoveVolume(ctx context.Context, id protocol.VolumeID) error {
	for isWaiting := false; ; isWaiting = true {
		request := &protocol.RemoveVolumeRequest{VolumeId: id, IsWaiting: isWaiting}
		_, err := routing.CallLeader(ctx, c.Router, protocol.MethodRemoveVolume, request)
		if err == nil || !strings.Contains(err.Error(), protocol.RemovalAwaitsGraceText) || !async.Sleep(ctx, time.Second) {
			return err
		}
	}
}

// SetRepairRate bounds the copy traffic of each volume. 0 selects the default.
func (c *Client) SetRepairRate(ctx context.Context, bytesPerSecond uint64) error {
	_, err := routing.CallLeader(ctx, c.Router, protocol.MethodSetRepairRate,
		&protocol.SetRepairRateRequest{VolumeBytesPerSecond: bytesPerSecond})
	return err
}

// DismissVolumes makes the volumes that are ahead follow the present metadata. They retain all their replicas.
func (c *Client) DismissVolumes(ctx context.Context, volumes []health.VolumeReport) error {
	request := &protocol.DismissVolumesRequest{}
	for _, volume := range volumes {
		request.VolumeIds = append(request.VolumeIds, volume.ID)
	}
	_, err := routing.CallLeader(ctx, c.Router, protocol.MethodDismissVolumes, request)
	return err
}
