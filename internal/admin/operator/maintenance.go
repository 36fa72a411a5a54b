package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

// MaintenancePreview describes the cluster without some volumes, and without those that are already in maintenance.
type MaintenancePreview struct {
	Chunks      health.ChunkCounts `json:"chunks"`
	AcceptsPuts bool               `json:"accepts_puts"`
}

// IsReadable reports whether every chunk is known to keep a readable replica.
func (p *MaintenancePreview) IsReadable() bool {
	return p.Chunks.UnreadableCount == 0 && p.Chunks.IsComplete
}

// Describe returns the consequences for an operator, one per line.
func (p *MaintenancePreview) Describe() string {
	readability := "Every chunk stays readable."
	if count := int(p.Chunks.UnreadableCount); count > 0 {
		readability = english.Plural(count, "chunk", "") + " would have no readable replica."
	} else if !p.Chunks.IsComplete {
		readability = "Too many volumes would be stopped to tell whether every chunk stays readable."
	}
	puts := "Puts continue."
	if !p.AcceptsPuts {
		puts = "Puts would be refused."
	}
	return fmt.Sprintf("%s\nChunks with 2 readable replicas: %d; with 1: %d.\n%s",
		readability, p.Chunks.TwoReadableCount, p.Chunks.OneReadableCount, puts)
}

// SelectMaintenanceVolumes is SelectVolumes for the begin or, if isEnd is set, the end of a maintenance. A maintenance
// that leaves no other volume outside includes the retired ones, because the leader would otherwise refuse puts until
// one of them is writable. Its end includes the retired volumes that have the same end time as a selected one.
func (c *Client) SelectMaintenanceVolumes(
	ctx context.Context, references []string, groups VolumeGroups, isEnd bool,
) ([]health.VolumeReport, error) {
	var allVolumes []health.VolumeReport
	selected, err := c.SelectVolumes(ctx, references, false, groups, func(volume health.VolumeReport) bool {
		allVolumes = append(allVolumes, volume)
		return !volume.IsRetired() || isEnd && volume.MaintenanceSeconds > 0
	})
	if err != nil {
		return nil, err
	}
	unselected := slices.DeleteFunc(allVolumes, func(volume health.VolumeReport) bool {
		return slices.ContainsFunc(selected, func(other health.VolumeReport) bool { return other.ID == volume.ID })
	})
	isAnyOutside := slices.ContainsFunc(unselected, func(volume health.VolumeReport) bool {
		return !volume.IsRetired() && volume.MaintenanceSeconds == 0
	})
	for _, volume := range unselected {
		hasSameEnd := slices.ContainsFunc(selected, func(other health.VolumeReport) bool {
			return !other.IsRetired() && volume.MaintenanceSeconds > 0 && volume.MaintenanceSeconds == other.MaintenanceSeconds
		})
		if volume.IsRetired() && !isAnyOutside && (!isEnd || hasSameEnd) {
			selected = append(selected, volume)
		}
	}
	return selected, nil
}

// PreviewMaintenance tells what stopping the volumes ids would do. It scans all metadata, unless all stopped volumes
// are in one failure domain and no chunk has two replicas in one.
func (c *Client) PreviewMaintenance(ctx context.Context, ids []protocol.VolumeID) (*MaintenancePreview, error) {
	request := &protocol.SetMaintenance{VolumeIds: ids}
	preview, err := routing.CallLeader(ctx, c.Router, protocol.MethodPreviewMaintenance, request)
	if err != nil {
		return nil, err
	}
	return newMaintenancePreview(preview), nil
}

func newMaintenancePreview(preview *protocol.MaintenancePreview) *MaintenancePreview {
	return &MaintenancePreview{Chunks: health.NewChunkCounts(preview.GetChunks()), AcceptsPuts: preview.GetAcceptsPuts()}
}

// SetMaintenance exempts the volumes ids from repair for duration, which is at most protocol.MaxMaintenanceDuration. A
// duration of 0 ends their maintenance.
func (c *Client) SetMaintenance(ctx context.Context, ids []protocol.VolumeID, duration time.Duration) error {
	request := &protocol.SetMaintenance{VolumeIds: ids, DurationSeconds: uint32(duration / time.Second)}
	_, err := routing.CallLeader(ctx, c.Router, protocol.MethodSetMaintenance, request)
	return err
}

// BeginMaintenance is SetMaintenance after a preview that no put, copy or other maintenance can outdate. It fails and
// changes nothing unless that preview IsReadable and, if requiresPuts is set, AcceptsPuts.
func (c *Client) BeginMaintenance(
	ctx context.Context, volumes []health.VolumeReport, duration time.Duration, requiresPuts bool,
) (*MaintenancePreview, error) {
	maintenance := &protocol.SetMaintenance{DurationSeconds: uint32(duration / time.Second)}
	for _, volume := range volumes {
		maintenance.VolumeIds = append(maintenance.VolumeIds, volume.ID)
	}
	response, err := routing.CallLeader(ctx, c.Router, protocol.MethodBeginMaintenance,
		&protocol.BeginMaintenanceRequest{Maintenance: maintenance, RequiresPuts: requiresPuts})
	if err != nil {
		return nil, fmt.Errorf("the maintenance is not confirmed, so do not stop the volumes: %w", err)
	}
	preview := newMaintenancePreview(response.Preview)
	if !response.HasBegun {
		return nil, errors.New("the maintenance was cancelled, so do not stop the volumes: " +
			"the cluster has changed since the preview:\n" + preview.Describe())
	}
	return preview, nil
}
