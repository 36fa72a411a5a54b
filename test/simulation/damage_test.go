package simulation

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/longtest"
)

// minDamageCoverageCount is the number of cases from which every kind of file must have met every kind of damage.
const minDamageCoverageCount = 2000

const (
	damageLoadDuration   = 2 * time.Second
	erasureCheckInterval = 500 * time.Millisecond
)

var damageCaseCount = flag.Uint64("damage-case-count", 32, "number of seeds of TestFileDamage")

// damageCase damages one file on one coordinator or on each of two volumes.
type damageCase struct {
	settings
	damage                   damageKind
	isCoordinator, isRunning bool
	random                   generator
}

// generateDamageCase cycles through the combinations of damage, role and process state, and draws everything else.
func generateDamageCase(seed uint64) damageCase {
	random := newGenerator(seed)
	generated := damageCase{
		settings: generateSettings(random), damage: damageKinds[seed/4%uint64(len(damageKinds))],
		isCoordinator: seed%2 == 0, isRunning: seed/2%2 == 0, random: random,
	}
	generated.CoordinatorCount = max(generated.CoordinatorCount, 3)
	generated.HasFaultyFormation, generated.LargeWriteInterval, generated.ThinkTime = false, 0, 100*time.Millisecond
	generated.bucketFeatures = selectBucketFeatures(seed)
	return generated
}

func (c damageCase) String() string {
	return fmt.Sprintf("%s, coordinator: %t, running: %t, %+v", c.damage.name, c.isCoordinator, c.isRunning, c.settings)
}

// TestFileDamage requires right answers, no erasure of a live replica, and a full recovery with no operator's help
// beyond a restart of the damaged nodes.
func TestFileDamage(t *testing.T) {
	longtest.SkipIfShort(t)
	runSeeds(t, *damageCaseCount, func(t *testing.T, seed uint64) map[string]int {
		c := generateDamageCase(seed)
		return runSimulation(t, c, c.settings, c.random, func(s *simulation) error { return s.runDamageCase(c) })
	}, func(finishedCount int, eventCounts map[string]int) {
		for _, fileKind := range requiredFileKinds {
			for _, damage := range damageKinds {
				for _, isRunning := range []bool{false, true} {
					name := formatDamageEvent(damage, fileKind, isRunning)
					if finishedCount < minDamageCoverageCount {
						// scripts/simulate checks this against the sum of its batches.
						t.Logf("event required from seed count: %d %s", minDamageCoverageCount, name)
					} else {
						assert.Positive(t, eventCounts[name], "no seed caused the event %q", name)
					}
				}
			}
		}
	})
}

func formatDamageEvent(damage damageKind, fileKind string, isRunning bool) string {
	return fmt.Sprintf("damage: %s, %s, running: %t", damage.name, fileKind, isRunning)
}

func (s *simulation) runDamageCase(c damageCase) error {
	if err := s.waitUntilFormed(); err != nil {
		return err
	}
	targets := []*node{drawElement(c.random, s.listCoordinators()...)}
	if !c.isCoordinator {
		volumes := s.listVolumes()
		c.random.Shuffle(len(volumes), func(i, j int) { volumes[i], volumes[j] = volumes[j], volumes[i] })
		targets = volumes[:2]
	}
	oldImages, err := s.ageDisks(targets, c.random)
	if err != nil {
		return fmt.Errorf("before the damage: %w", err)
	}

	ctx, stopChecks := context.WithCancel(context.Background())
	var checks sync.WaitGroup
	defer checks.Wait()
	defer stopChecks()
	checks.Go(func() { s.watchForErasures(ctx, targets) })

	loadRandom := c.random.fork()
	err = s.runLoad(4*damageLoadDuration, loadRandom, func() {
		time.Sleep(damageLoadDuration / 2)
		s.damageNodes(c, targets, oldImages)
		time.Sleep(drawLogUniform(c.random, 10*time.Millisecond, 2*damageLoadDuration))
		if c.isRunning || c.random.drawBool(0.3) {
			restartNodes(targets, c.random)
		}
	})
	return errors.Join(err, s.checkRecovery())
}

// ageDisks runs load with flushes and restarts, which create every kind of file, and returns an earlier state of each
// target's disk.
func (s *simulation) ageDisks(targets []*node, random generator) (oldImages []diskImage, err error) {
	for step := range 2 {
		if err := s.runLoad(damageLoadDuration, random, func() {}); err != nil {
			return nil, err
		}
		for _, target := range targets {
			if store := target.getStore(); store != nil {
				err = errors.Join(err, store.Flush())
			}
			if step == 0 {
				target.stopGracefully()
				oldImages = append(oldImages, keepPageCache(target.getDisk()))
			}
		}
		if err := errors.Join(err, s.checkRecovery()); err != nil {
			return nil, err
		}
	}
	return oldImages, nil
}

// runLoad runs the workload for duration, and action beside it.
func (s *simulation) runLoad(duration time.Duration, random generator, action func()) error {
	if err := s.createBucket(); err != nil {
		return fmt.Errorf("create the bucket: %w", err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	defer s.workload.wait()
	s.workload.start(ctx, random)
	action()
	return nil
}

func restartNodes(targets []*node, random generator) {
	for _, target := range targets {
		target.beginOutage(drawElement(random, keepPageCache, losePageCache(random.Rand)))
		target.endOutage()
	}
}

// damageNodes damages the same kind of file on all targets.
func (s *simulation) damageNodes(c damageCase, targets []*node, oldImages []diskImage) {
	var fileKind string
	for index, target := range targets {
		damageDisk := func(image diskImage) diskImage {
			files := c.damage.listCandidates(image.FS)
			if len(files[fileKind]) == 0 {
				fileKind = drawElement(c.random, slices.Sorted(maps.Keys(files))...)
			}
			name := drawElement(c.random, files[fileKind]...)
			// A running process may have removed the file.
			detail, err := c.damage.apply(damagedFile{fs: image.FS, oldFS: oldImages[index].FS, name: name, random: c.random})
			s.logger.Info(formatDamageEvent(c.damage, fileKind, c.isRunning), "node", target.name, "file", name, "detail",
				detail, "error", err)
			return image
		}
		target.mayExit.Store(true)
		if c.isRunning {
			damageDisk(target.getDisk())
			continue
		}
		if c.random.drawBool(0.5) {
			target.stopGracefully()
		}
		target.beginOutage(func(image diskImage) diskImage { return damageDisk(keepPageCache(image)) })
		defer target.endOutage()
	}
}

// watchForErasures reports a violation if a volume other than damaged lacks a replica that a row names.
func (s *simulation) watchForErasures(ctx context.Context, damaged []*node) {
	for async.Sleep(ctx, erasureCheckInterval) {
		status, err := s.admin.GetLeaderStatus(ctx)
		if err != nil {
			continue
		}
		expected := s.listCurrentReplicas(ctx, damaged)
		for _, volume := range status.Volumes {
			id, address := volume.Volume.VolumeId, volume.Volume.Address
			if slices.ContainsFunc(damaged, func(member *node) bool { return member.address == address }) {
				continue
			}
			response, _ := protocol.MethodCheckReplicas.Call(ctx, s.admin.RPC.GetPeer(address),
				&protocol.CheckReplicasRequest{ClusterId: status.ClusterId, VolumeId: id, TransactionIds: expected[id]})
			for _, missingID := range response.GetDamagedTransactionIds() {
				// The replica may have been deleted since the first scan.
				if slices.Contains(s.listCurrentReplicas(ctx, damaged)[id], missingID) {
					s.reportViolation("%s has erased the live replica %s", address, protocol.FormatTransactionID(missingID))
				}
			}
		}
	}
}

// listCurrentReplicas scans the most advanced store of a coordinator other than damaged.
func (s *simulation) listCurrentReplicas(
	ctx context.Context, damaged []*node,
) map[protocol.VolumeID][]protocol.TransactionID {
	var latest *metadata.Store
	for _, member := range s.listCoordinators() {
		store := member.getStore()
		if store != nil && !slices.Contains(damaged, member) &&
			(latest == nil || store.GetAppliedState().Index > latest.GetAppliedState().Index) {
			latest = store
		}
	}
	if latest == nil {
		return nil
	}
	expected, _ := s.listExpectedReplicas(ctx, latest) // After an error the result is a subset.
	return expected
}
