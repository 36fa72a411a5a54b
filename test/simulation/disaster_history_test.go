package simulation

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/admin/backup"
	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/admin/retained"
	"github.com/zalvora/zalstore/internal/protocol"
)

// announcementDelay lets the leader select the witnesses, and the volumes record the membership and their marks.
const announcementDelay = 3 * time.Second

func (d *disaster) getBackupPath() string {
	return filepath.Join(d.directory, "metadata.zbak")
}

func (d *disaster) hasSnapshot(member *node) bool {
	return d.snapshots[member].FS != nil
}

// restartOnDisk replaces the disk of n with a copy of image.
func (n *node) restartOnDisk(image diskImage) {
	n.beginOutage(func(diskImage) diskImage { return keepPageCache(image) })
	n.endOutage()
}

// saveMetadata takes a backup, or snapshots. Reverted coordinators start only if the witnesses are reverted too (R17).
func (d *disaster) saveMetadata() error {
	time.Sleep(announcementDelay)
	err := d.repeatCommand(func(ctx context.Context, c retained.Cluster) error {
		if d.scenario.Kind == lossAndRestore {
			_, err := backup.Create(ctx, c.Admin, d.getBackupPath(), c.OnProgress)
			return err
		}
		nodes := d.listCoordinators()
		for _, member := range d.listVolumes() {
			if volume, err := c.Admin.FindVolume(ctx, member.name, false); err != nil {
				return err
			} else if volume.IsWitness && d.scenario.isRollback() {
				nodes = append(nodes, member)
			}
		}
		for _, member := range nodes {
			d.snapshots[member] = keepPageCache(member.getDisk())
		}
		return nil
	})
	if err != nil || !d.scenario.isRollback() {
		return err
	}
	return d.markIntactWrites(true)
}

// changeVolumes adds, moves, drains and removes volumes between batches of writes.
func (d *disaster) changeVolumes() error {
	// A drained volume is not changed again.
	candidates := slices.DeleteFunc(d.listVolumes(), d.hasSnapshot)
	activeCount := d.VolumeCount
	for range d.random.IntN(5) {
		index := d.random.IntN(len(candidates))
		target, added := candidates[index], d.addVolume()
		change := drawElement(d.random, "add", "move", "drain", "drain", "remove")
		d.logger.Info("volume change: "+change, "target", target.name, "added", added.name)
		if candidates[index] = added; change == "add" {
			candidates, activeCount = append(candidates, target), activeCount+1
		} else if change == "move" {
			target.beginOutage(keepPageCache)
			added.restartOnDisk(target.getDisk())
			d.destroyNode(target)
		}
		d.startAddedVolume(added)
		time.Sleep(announcementDelay)
		if change == "drain" || change == "remove" {
			if err := d.drainVolume(target, change == "remove"); err != nil {
				return err
			}
		}
		if err := errors.Join(d.waitUntilWritable(activeCount), d.writeObjects()); err != nil {
			return err
		}
	}
	return nil
}

// startAddedVolume lets only one other volume see the start if the scenario has outages.
func (d *disaster) startAddedVolume(added *node) {
	if d.scenario.HasOutages {
		others := slices.DeleteFunc(d.listVolumes(), func(member *node) bool { return member == added })
		running := drawElement(d.random, others...)
		for _, member := range others {
			if member != running {
				member.beginOutage(keepPageCache)
				defer member.endOutage()
			}
		}
		defer time.Sleep(protocol.WitnessDownTimeout + announcementDelay)
	}
	added.endOutage()
}

func (d *disaster) waitUntilWritable(volumeCount int) error {
	return d.repeatCommand(func(ctx context.Context, c retained.Cluster) error {
		return c.Admin.CheckWritable(ctx, volumeCount)
	})
}

func (d *disaster) drainVolume(target *node, removesVolume bool) error {
	var volume health.VolumeReport
	target.mayExit.Store(removesVolume)
	err := d.repeatCommand(func(ctx context.Context, c retained.Cluster) (err error) {
		if volume, err = c.Admin.FindVolume(ctx, target.name, false); err != nil {
			return err
		}
		if err := c.Admin.SetDraining(ctx, volume.ID, true); err != nil {
			return err
		}
		if err := c.Admin.WaitForDrain(ctx, volume, c.OnProgress); err != nil || !removesVolume {
			return err
		}
		return c.Admin.RemoveVolume(ctx, volume.ID)
	})
	if time.Sleep(announcementDelay); removesVolume {
		d.destroyNode(target)
		d.removedIDs = append(d.removedIDs, volume.ID)
	}
	return err
}

// countKnownRemovals returns the number of removed volumes that the saved metadata still lists.
func (d *disaster) countKnownRemovals() int {
	return len(slices.DeleteFunc(slices.Clone(d.removedIDs), func(id protocol.VolumeID) bool {
		return int(id) > d.VolumeCount
	}))
}

// destroyMetadata reverts the nodes that have snapshots, or leaves the coordinators down.
func (d *disaster) destroyMetadata() error {
	if d.scenario.isRollback() {
		time.Sleep(announcementDelay)
		if err := d.markIntactWrites(false); err != nil {
			return err
		}
	}
	for _, member := range d.listCoordinators() {
		member.beginOutage(wipeDisk)
	}
	for _, member := range d.listVolumes() {
		member.mayExit.Store(true) // It exits if it meets the new cluster before its move.
	}
	d.forgetDigests()
	if err := d.recordMirroredObjects(); err != nil || !d.scenario.isRollback() {
		return err
	}
	for member, image := range d.snapshots {
		member.restartOnDisk(image)
	}
	for _, member := range d.listCoordinators() {
		member.endOutage()
	}
	time.Sleep(10 * time.Second)
	return nil
}

// forgetDigests follows the end of all coordinators, whose successors use their indexes again.
func (d *disaster) forgetDigests() {
	time.Sleep(100 * time.Millisecond) // A killed process may be computing a digest.
	d.agreement.firstDigests.Clear()
}
