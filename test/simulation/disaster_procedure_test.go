package simulation

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/admin/recovery"
	"github.com/zalvora/zalstore/internal/admin/retained"
	"github.com/zalvora/zalstore/internal/protocol"
)

// This file is the operator, who follows "Disaster recovery" in docs/operations.md and repeats a command that fails.

func (d *disaster) replaceMetadata() error {
	if d.scenario.Kind == rollbackAndDismiss {
		return nil
	}
	for _, member := range d.listCoordinators() {
		if d.scenario.isRollback() {
			member.beginOutage(keepPageCache)
			d.snapshots[member] = member.getDisk()
			member.restartOnDisk(wipeDisk(diskImage{}))
		}
		defer member.endOutage()
	}
	d.forgetDigests()
	first, isForced := drawElement(d.random, d.listCoordinators()...), false
	return d.repeatCommand(func(ctx context.Context, c retained.Cluster) (err error) {
		const oldDirectory = dataDirectory + ".old"
		image := wipeDisk(diskImage{})
		config := recovery.Config{
			FS: image.FS, DataDirectory: dataDirectory, Coordinators: d.listCoordinatorAddresses(), Address: first.address,
			Client: c.Admin.RPC, ConfirmPlan: func(*recovery.Plan) error { return nil }, OnProgress: c.OnProgress,
			IsForced: isForced,
		}
		var plan *recovery.Plan
		if d.scenario.Kind == lossAndRestore {
			plan, err = recovery.RestoreBackup(ctx, config, d.getBackupPath())
		} else if _, err = vfs.Clone(d.snapshots[first].FS, image.FS, dataDirectory, oldDirectory); err == nil {
			plan, err = recovery.RecoverCoordinator(ctx, config, oldDirectory)
		}
		if err != nil {
			isForced = isForced || d.lacksOnlyFormerAddresses(err) ||
				strings.Contains(err.Error(), "no volume has recorded the end of their term")
			return err
		}
		first.restartOnDisk(image)
		id, err := strconv.ParseUint(plan.ClusterID, 16, 64)
		d.successorID.Store(id)
		return err
	})
}

// lacksOnlyFormerAddresses reports whether cause names no volume that the operator could start. A reverted leader
// replaces the volumes' records of a move or a removal.
func (d *disaster) lacksOnlyFormerAddresses(cause error) bool {
	isNamed := func(member *node) bool { return strings.Contains(cause.Error(), strconv.Quote(member.address)) }
	return d.scenario.isRollback() && strings.Contains(cause.Error(), "may have unknown witnesses") &&
		!slices.ContainsFunc(d.listVolumes(), isNamed)
}

func (d *disaster) moveVolumes() error {
	volumes := d.listVolumes()
	if d.scenario.HasLateVolumes {
		// The last volumes are those that were added. Enough stay for puts and for the witnesses.
		lateCount := min(1+d.random.IntN(3), len(volumes)-protocol.ReplicaCount)
		d.lateVolumes = slices.DeleteFunc(slices.Clone(volumes[len(volumes)-lateCount:]), d.hasSnapshot)
	}
	for _, member := range d.lateVolumes {
		member.beginOutage(keepPageCache)
	}
	if d.scenario.Kind != rollbackAndDismiss {
		for _, member := range volumes {
			member.beginOutage(keepPageCache)
			member.endOutage()
			time.Sleep(drawLogUniform(d.random, time.Millisecond, time.Second))
		}
	}
	return d.repeatCommand(d.checkVolumesHaveJoined)
}

// checkVolumesHaveJoined dismisses the volumes that are ahead.
func (d *disaster) checkVolumesHaveJoined(ctx context.Context, c retained.Cluster) error {
	report, err := c.Admin.GetReport(ctx)
	if err != nil {
		return err
	}
	if ahead := report.ListAheadVolumes(); len(ahead) > 0 {
		return errors.Join(fmt.Errorf("%d volumes were ahead", len(ahead)), c.Admin.DismissVolumes(ctx, ahead))
	}
	for _, member := range d.listVolumes() {
		running := member.getProcess()
		if !slices.Contains(d.lateVolumes, member) && (running == nil || !running.isReady.Load()) {
			return fmt.Errorf("%s is not ready", member.name)
		}
	}
	return c.Admin.CheckWritable(ctx, protocol.ReplicaCount)
}

func (d *disaster) enableVersioning() error {
	if !d.scenario.HasLateVersioning {
		return nil
	}
	return d.repeatCommand(func(ctx context.Context, c retained.Cluster) error {
		return c.Store.SetVersioning(ctx, bucket, client.VersioningEnabled)
	})
}

func (d *disaster) repeatDeletes() error {
	return d.repeatCommand(func(ctx context.Context, c retained.Cluster) (err error) {
		for key := range d.writes {
			if err == nil && d.getLastWrite(key).content == "" {
				err = c.Store.Delete(ctx, bucket, key, nil)
			}
		}
		return err
	})
}

// tryEarlyRelease requires a refusal before the recovery, and after a recovery without the late volumes.
func (d *disaster) tryEarlyRelease() error {
	for _, member := range d.lateVolumes {
		defer member.endOutage()
	}
	defer func() { d.lateVolumes = nil }()
	return d.runCommand(context.Background(), func(ctx context.Context, c retained.Cluster) error {
		if len(d.lateVolumes) > 0 {
			summary, err := c.Recover(ctx, nil, func(retained.Entry) error { return nil })
			if err == nil && summary.GetError() == nil {
				return fmt.Errorf("the recovery has succeeded without %s", d.lateVolumes[0].name)
			}
		}
		preview, err := c.PreviewRelease(ctx)
		if err == nil && len(preview.VolumeIDs) > 0 && preview.CheckRelease(false) == nil {
			return errors.New("the release is not refused")
		}
		return nil
	})
}

// recoverWrites accepts the first recovery that misses no more than the removed volumes.
func (d *disaster) recoverWrites() error {
	err := d.repeatCommand(func(ctx context.Context, c retained.Cluster) error {
		d.lines = nil
		summary, err := c.Recover(ctx, nil, func(line retained.Entry) error {
			d.logger.Info("line: "+string(line.State), "line", line)
			d.lines = append(d.lines, line)
			return nil
		})
		if err == nil {
			d.recoveryBucket = summary.Bucket
			if summary.UnrecoveredCount == d.countObsoleteLines() &&
				len(summary.UnsearchedVolumes) == d.countKnownRemovals() {
				d.needsForce = summary.GetError() != nil
				return nil
			}
			err = fmt.Errorf("%d writes are not recovered, and the search lacks %q",
				summary.UnrecoveredCount, summary.UnsearchedVolumes)
		}
		d.restartUnscannedVolumes(err)
		return errors.Join(err, d.checkVolumesHaveJoined(ctx, c))
	})
	if err != nil {
		return err
	}
	return d.repeatCommand(d.checkWritesAreServedOrReported)
}

// countObsoleteLines counts the uploads that lack chunks. The disaster can interrupt the erasure of a deleted one.
func (d *disaster) countObsoleteLines() (lineCount int) {
	for _, line := range d.lines {
		if line.State == retained.StateIncomplete || line.State == retained.StateUnproven {
			lineCount++
		}
	}
	return lineCount
}

func (d *disaster) restartUnscannedVolumes(cause error) {
	for _, member := range d.listVolumes() {
		if strings.Contains(cause.Error(), "read errors at the start of volume "+member.name+" ") {
			member.stopGracefully()
		}
	}
}

// reinstateWrites also puts the keys again whose replicas were all reverted.
func (d *disaster) reinstateWrites() error {
	var confirmed []retained.Entry
	var lostKeys []string
	for key := range d.writes {
		write := d.getLastWrite(key)
		if line := d.findLine(key, write); line != nil {
			confirmed = append(confirmed, *line)
		} else if !write.isIntact && write.content != "" {
			lostKeys = append(lostKeys, key)
		}
	}
	plan, err := retained.NewReinstatement(confirmed)
	if err != nil {
		return err
	}
	plan.IsForced = !d.UsesVersions
	return d.repeatCommand(func(ctx context.Context, c retained.Cluster) (refusals error) {
		for _, key := range lostKeys {
			if _, err := c.Store.Put(ctx, bucket, key, strings.NewReader(d.getLastWrite(key).content), nil); err != nil {
				return err
			}
		}
		_, err := c.Reinstate(ctx, plan, func(refusal error) {
			refusals = errors.Join(refusals, refusal)
			if marker := markerPattern.FindString(refusal.Error()); marker != "" {
				refusals = errors.Join(refusals, c.Store.Delete(ctx, d.recoveryBucket, marker, nil))
			}
		})
		return errors.Join(err, refusals)
	})
}

var markerPattern = regexp.MustCompile(`_reinstated/\w+`)

func (d *disaster) releaseReplicas() error {
	return d.repeatCommand(func(ctx context.Context, c retained.Cluster) error {
		if err := d.deleteReplacedVersions(ctx, c.Store); err != nil {
			return err
		}
		preview, err := c.PreviewRelease(ctx)
		if err != nil {
			return err
		}
		isForced := d.needsForce && len(preview.Unsearched) == d.countKnownRemovals()
		if err = fsck.ReleaseRetained(ctx, preview, isForced, c.OnProgress); err != nil {
			d.restartUnscannedVolumes(err)
		}
		return err
	})
}

// deleteReplacedVersions deletes the versions that are lost, or of which the recovery has made a copy.
func (d *disaster) deleteReplacedVersions(ctx context.Context, store *client.Client) error {
	for key := range d.writes {
		for _, write := range d.listStoredWrites(key) {
			if !d.UsesVersions || write.isIntact && d.findLine(key, write) == nil {
				continue
			}
			if err := store.Delete(ctx, bucket, key, &client.DeleteOptions{VersionID: write.info.VersionID}); err != nil {
				return err
			}
		}
	}
	return nil
}
