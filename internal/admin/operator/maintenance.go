package operator

import (
	"context"
	"errors"
	"fmt"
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

// PreviewMaintenance tells what stopping the volumes ids would do. It scans all metadata, unless all stopped volumes
// are in one failure domain and no chunk has two replicas in one.
func (c *Client) PreviewMaintenance(ctx context.Context, ids []protocol.VolumeID) (*MaintenancePreview, error) {
	request := &protocol.SetMaintenance{VolumeIds: ids}
	preview, err := routing.CallLeader(ctx, c.Router, protocol.MethodPreviewMaintenance, request)
	if err != nil {
		return nil, err
	}
	return &MaintenancePreview{Chunks: health.NewChunkCounts(preview.Chunks), AcceptsPuts: preview.AcceptsPuts}, nil
}

// SetMaintenance exempts the volumes ids from repair for duration, which is at most protocol.MaxMaintenanceDuration. A
// duration of 0 ends their maintenance.
func (c *Client) SetMaintenance(ctx context.Context, ids []protocol.VolumeID, duration time.Duration) error {
	request := &protocol.SetMaintenance{VolumeIds: ids, DurationSeconds: uint32(duration / time.Second)}
	_, err := routing.CallLeader(ctx, c.Router, protocol.MethodSetMaintenance, request)
	return err
}

// BeginMaintenance is SetMaintenance followed by a preview, which is final because placement then avoids the volumes.
// Unless that preview IsReadable, it fails and restores the maintenance that volumes had at the call.
func (c *Client) BeginMaintenance(
	ctx context.Context, volumes []health.VolumeReport, duration time.Duration,
) (*MaintenancePreview, error) {
	status, err := c.GetLeaderStatus(ctx)
	if err != nil {
		return nil, err
	}
	secondsByID := map[protocol.VolumeID]int64{}
	for _, volume := range status.Volumes {
		secondsByID[volume.Volume.VolumeId] = health.NewVolumeReport(volume).MaintenanceSeconds
	}
	var ids []protocol.VolumeID
	idsByPreviousDuration := map[time.Duration][]protocol.VolumeID{}
	for _, volume := range volumes {
		previous := time.Duration(secondsByID[volume.ID]) * time.Second
		ids, idsByPreviousDuration[previous] = append(ids, volume.ID), append(idsByPreviousDuration[previous], volume.ID)
	}
	if err := c.SetMaintenance(ctx, ids, duration); err != nil {
		return nil, err
	}
	preview, err := c.verifyMaintenance(ctx, ids)
	if err == nil {
		return preview, nil
	}
	for previous, group := range idsByPreviousDuration {
		if undoErr := c.SetMaintenance(context.WithoutCancel(ctx), group, previous); undoErr != nil {
			// The class of either error, such as "had no effect", does not describe the call.
			return nil, fmt.Errorf("the volumes may be in maintenance, but must not be stopped: %s",
				errors.Join(err, undoErr).Error())
		}
	}
	return nil, fmt.Errorf("the maintenance was cancelled, so do not stop the volumes: %w", err)
}

func (c *Client) verifyMaintenance(ctx context.Context, ids []protocol.VolumeID) (*MaintenancePreview, error) {
	// This command changes nothing, but applies after the Prepare of each put that was placed before the maintenance.
	if err := c.SetMaintenance(ctx, nil, 0); err != nil {
		return nil, err
	}
	preview, err := c.PreviewMaintenance(ctx, ids)
	if err == nil && !preview.IsReadable() {
		err = errors.New("the cluster has changed since the preview:\n" + preview.Describe())
	}
	return preview, err
}
