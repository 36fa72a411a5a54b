package regressions

import (
	"context"
	"encoding/hex"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/recovery"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

// splitCoordinators returns the coordinator at address, and the others.
func (f *restoreFixture) splitCoordinators(address string) (*clustertest.Node, []*clustertest.Node) {
	index := slices.Index(f.cluster.CoordinatorAddresses, address)
	return f.cluster.Coordinators[index], slices.Delete(slices.Clone(f.cluster.Coordinators), index, index+1)
}

// keepOnlySurvivor empties the disks of the coordinators, and returns where survivor has a copy of its directory.
func (f *restoreFixture) keepOnlySurvivor(survivor *clustertest.Node) (oldDirectory string) {
	oldDisk, oldDirectory := survivor.FS.(*disktest.FS).Crash(nil), survivor.DataDirectory+".old"
	for _, node := range f.cluster.Coordinators {
		node.Kill()
		node.FS = disktest.New()
	}
	_, err := vfs.Clone(oldDisk, survivor.FS, survivor.DataDirectory, oldDirectory)
	require.NoError(f.t, err)
	time.Sleep(5 * time.Second)
	return oldDirectory
}

func TestRecoveryPublishesNoPutThatLaterLeaderDiscarded(t *testing.T) {
	testRecoveryWithDiscardedPut(t, false)
}

func TestRecoveryAsksUnregisteredVolumesAboutDiscardedPut(t *testing.T) {
	testRecoveryWithDiscardedPut(t, true)
}

func testRecoveryWithDiscardedPut(t *testing.T, restartsVolumes bool) {
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *restoreFixture) {
		keys := f.putKeys("photo/", 1, 100)
		leader, followers := f.splitCoordinators(f.getReport().Leader)
		for _, node := range followers {
			node.Kill()
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err := f.store.Put(ctx, bucket, keys[0], strings.NewReader("overwrite"), nil)
		require.Error(t, err)
		leader.Kill()
		for _, node := range followers {
			node.Start()
		}
		time.Sleep(time.Minute)
		require.Zero(t, f.countUnreadableKeys(keys))
		if restartsVolumes {
			f.putKeys("later/", 30, 100) // The witnesses' position no longer shows which entries were discarded.
		}

		oldDirectory := f.keepOnlySurvivor(leader)
		if restartsVolumes {
			for _, node := range f.cluster.Volumes {
				node.Kill()
				node.Start()
			}
			time.Sleep(time.Second)
		}
		plan, err := recovery.RecoverCoordinator(t.Context(), f.newRecoveryConfig(leader), oldDirectory)
		require.NoError(t, err)
		assert.Regexp(t, `ends at index \d+ of term \d+, but the cluster reached`, plan.FormatPreview())
		f.startSuccessor(plan)
		f.moveVolumes(f.cluster.Volumes...)
		require.Zero(t, f.countUnreadableKeys(keys))
	})
}

func TestRecoveryAppliesNoWriteThatLaterLeaderDiscarded(t *testing.T) {
	testRecoveryOmitsDiscardedWrites(t, clustertest.Config{VolumeCount: 3}, 0)
	testRecoveryOmitsDiscardedWrites(t, clustertest.Config{VolumeCount: 3}, time.Minute)
}

func TestRecoveryAtVersion0AppliesNoWriteThatLaterLeaderDiscarded(t *testing.T) {
	testRecoveryOmitsDiscardedWrites(t, version0Config, 0)
	testRecoveryOmitsDiscardedWrites(t, version0Config, time.Minute)
}

// With a delay of 0, the followers are lost before the volumes can free the replicas of the discarded put.
func testRecoveryOmitsDiscardedWrites(t *testing.T, config clustertest.Config, delay time.Duration) {
	for name, write := range map[string]func(context.Context, *client.Client, string) error{
		"delete": func(ctx context.Context, store *client.Client, key string) error {
			return store.Delete(ctx, bucket, key, nil)
		},
		"put": func(ctx context.Context, store *client.Client, key string) error {
			_, err := store.Put(ctx, bucket, key, strings.NewReader("overwrite"), nil)
			return err
		},
	} {
		t.Run(name+" after "+delay.String(), func(t *testing.T) {
			runWithRestorableCluster(t, config, func(t *testing.T, f *restoreFixture) {
				time.Sleep(3 * time.Second)
				keys := f.putKeys("photo/", 3, 100)
				leader, followers := f.splitCoordinators(f.getReport().Leader)
				killNodes(followers)
				ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
				defer cancel()
				require.Error(t, write(ctx, f.store, keys[0]))
				leader.Kill()
				startNodes(followers)
				time.Sleep(delay)
				f.putKeys("later/", 30, 100)
				require.Zero(t, f.countUnreadableKeys(keys))

				oldDisk := leader.FS
				for range 2 { // The first recovery resets the witnesses' registers and the volumes' marks.
					leader.Kill()
					leader.FS = oldDisk
					oldDirectory := f.keepOnlySurvivor(leader)
					plan, err := recovery.RecoverCoordinator(t.Context(), f.newRecoveryConfig(leader), oldDirectory)
					require.NoError(t, err)
					f.startSuccessor(plan)
					f.moveVolumes(f.cluster.Volumes...)
					f.requireObject(bucket, keys[0], generateContent(0, 100))
					require.Zero(t, f.countUnreadableKeys(keys))
					require.Contains(t, plan.FormatPreview(), "entries that are omitted")
					time.Sleep(time.Second)
				}
			})
		})
	}
}

// discardDelete stops the leader with a failed delete of key in its log, and returns it once another leads.
func (f *restoreFixture) discardDelete(key string) *clustertest.Node {
	leader, followers := f.splitCoordinators(f.getReport().Leader)
	killNodes(followers)
	ctx, cancel := context.WithTimeout(f.t.Context(), 3*time.Second)
	defer cancel()
	require.Error(f.t, f.store.Delete(ctx, bucket, key, nil))
	leader.Kill()
	startNodes(followers)
	time.Sleep(time.Minute)
	require.Zero(f.t, f.countUnreadableKeys([]string{key}))
	return leader
}

func TestRecoveryAppliesNoDiscardedDeleteAfterManyElections(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *restoreFixture) {
		keys := f.putKeys("photo/", 1, 100)
		survivor := f.discardDelete(keys[0])
		for range 70 {
			require.NoError(t, f.admin.TransferLeadership(t.Context(), ""))
			time.Sleep(time.Second)
		}
		oldDirectory := f.keepOnlySurvivor(survivor)
		plan, err := recovery.RecoverCoordinator(t.Context(), f.newRecoveryConfig(survivor), oldDirectory)
		require.NoError(t, err)
		f.startSuccessor(plan)
		f.moveVolumes(f.cluster.Volumes...)
		require.Zero(t, f.countUnreadableKeys(keys))
	})
}

// truncateTermEnds leaves the latest termCount ends in the volumes' record, as its limit or an earlier release does.
func (f *restoreFixture) truncateTermEnds(termCount int) {
	for _, node := range f.cluster.Volumes {
		peer := f.admin.RPC.GetPeer(node.Address)
		report, err := protocol.MethodGetMembership.Call(f.t.Context(), peer,
			&protocol.GetMembershipRequest{IncludesHistory: true})
		require.NoError(f.t, err)
		report.Membership.EndedTerms = report.Membership.EndedTerms[:termCount]
		_, err = protocol.MethodRecordMembership.Call(f.t.Context(), peer, report.Membership)
		require.NoError(f.t, err)
	}
}

func TestRecoveryWithoutRecordedTermEndNeedsForce(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *restoreFixture) {
		survivor := f.discardDelete(f.putKeys("photo/", 1, 100)[0])
		f.putKeys("later/", 30, 100)
		require.NoError(t, f.admin.TransferLeadership(t.Context(), ""))
		time.Sleep(3 * time.Second)
		oldDirectory := f.keepOnlySurvivor(survivor)
		f.truncateTermEnds(1)

		for _, name := range []string{"first", "second"} { // The first recovery resets the witnesses' registers.
			config := f.newRecoveryConfig(survivor)
			config.DataDirectory += "." + name
			_, err := recovery.RecoverCoordinator(t.Context(), config, oldDirectory)
			require.ErrorContains(t, err, "a later leader may have discarded")
			config.IsForced = true
			_, err = recovery.RecoverCoordinator(t.Context(), config, oldDirectory)
			require.NoError(t, err)
		}
	})
}

func TestRecoveryWithoutEvidenceOfLaterTermNeedsForce(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *restoreFixture) {
		keys := f.putKeys("photo/", 1, 100)
		path, _ := f.createBackup()
		survivor := f.discardDelete(keys[0])
		f.putKeys("later/", 30, 100)
		oldDisk := survivor.FS
		f.keepOnlySurvivor(survivor)
		f.truncateTermEnds(0)
		f.restoreCluster(path) // This resets the witnesses' registers and the volumes' marks.

		survivor.Kill()
		survivor.FS = oldDisk
		oldDirectory := f.keepOnlySurvivor(survivor)
		_, err := recovery.RecoverCoordinator(t.Context(), f.newRecoveryConfig(survivor), oldDirectory)
		require.ErrorContains(t, err, "a later leader may have discarded")
	})
}

func TestRecoveryFromSoleVoterNeedsNoForce(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 3}
	runWithRestorableCluster(t, config, func(t *testing.T, f *restoreFixture) {
		keys := f.putKeys("photo/", 2, 100)
		require.NoError(t, f.store.Delete(t.Context(), bucket, keys[1], nil))
		survivor := f.cluster.Coordinators[0]
		oldDisk := survivor.FS.(*disktest.FS).Crash(nil)
		for range 2 { // The first recovery resets the witnesses' registers and the volumes' marks.
			survivor.Kill()
			survivor.FS = oldDisk
			oldDirectory := f.keepOnlySurvivor(survivor)
			plan, err := recovery.RecoverCoordinator(t.Context(), f.newRecoveryConfig(survivor), oldDirectory)
			require.NoError(t, err)
			f.startSuccessor(plan)
			f.moveVolumes(f.cluster.Volumes...)
			require.Zero(t, f.countUnreadableKeys(keys[:1]))
			f.requireAbsent(keys[1])
		}
	})
}

func TestRecoveryKeepsLastAcknowledgedWriteOfDeposedLeader(t *testing.T) {
	testRecoveryKeepsLastWrite(t, clustertest.Config{VolumeCount: 3}, false)
}

func TestRecoveryAtVersion0KeepsLastAcknowledgedWrite(t *testing.T) {
	testRecoveryKeepsLastWrite(t, version0Config, false)
}

// Earlier releases record no end of a term.
func TestRecoveryWithoutRecordedTermEndKeepsLastAcknowledgedWrite(t *testing.T) {
	testRecoveryKeepsLastWrite(t, clustertest.Config{VolumeCount: 3}, true)
}

func testRecoveryKeepsLastWrite(t *testing.T, config clustertest.Config, removesMemberships bool) {
	runWithRestorableCluster(t, config, func(t *testing.T, f *restoreFixture) {
		time.Sleep(3 * time.Second)
		leader, _ := f.splitCoordinators(f.getReport().Leader)
		keys := f.putKeys("photo/", 3, 100)
		require.NoError(t, f.store.Delete(t.Context(), bucket, keys[2], nil))
		leader.Kill()
		f.putKeys("later/", 1, 100)
		if f.isRestoreForced = removesMemberships; removesMemberships {
			killNodes(slices.Concat(f.cluster.Coordinators, f.cluster.Volumes))
			for _, node := range f.cluster.Volumes {
				require.NoError(t, node.FS.Remove(filepath.Join(node.DataDirectory, "membership")))
			}
			startNodes(f.cluster.Volumes)
		}

		oldDirectory := f.keepOnlySurvivor(leader)
		plan, err := recovery.RecoverCoordinator(t.Context(), f.newRecoveryConfig(leader), oldDirectory)
		require.NoError(t, err)
		f.startSuccessor(plan)
		f.moveVolumes(f.cluster.Volumes...)
		require.Zero(t, f.countUnreadableKeys(keys[:2]))
		f.requireAbsent(keys[2])
	})
}

func TestRecoveryWithoutLogMayLoseWrites(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *restoreFixture) {
		_, summary := f.createBackup() // Its source flushes.
		survivor, _ := f.splitCoordinators(summary.Source)
		f.putKeys("photo/", 1, 100)
		oldDirectory := f.keepOnlySurvivor(survivor)
		require.NoError(t, survivor.FS.RemoveAll(filepath.Join(oldDirectory, coordinator.ConsensusDirectoryName, "log")))

		plan, err := recovery.RecoverCoordinator(t.Context(), f.newRecoveryConfig(survivor), oldDirectory)
		require.NoError(t, err)
		require.True(t, plan.MayLoseWrites)
	})
}

func TestRecoveryRefusesCorruptTable(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *restoreFixture) {
		for index := range 50 {
			headers := map[string]string{"padding": hex.EncodeToString(generateContent(index, 3000))}
			_, err := f.store.Put(t.Context(), bucket, fmt.Sprint(index), nil, &client.PutOptions{Headers: headers})
			require.NoError(t, err)
		}
		_, summary := f.createBackup() // Its source flushes.
		survivor, _ := f.splitCoordinators(summary.Source)
		oldDirectory := f.keepOnlySurvivor(survivor)
		path, size := f.findLargestTable(survivor.FS, filepath.Join(oldDirectory, "metadata", "pebble-1"))
		require.NoError(t, survivor.FS.(*disktest.FS).FlipBit(path, size/2))

		_, err := recovery.RecoverCoordinator(t.Context(), f.newRecoveryConfig(survivor), oldDirectory)
		require.ErrorContains(t, err, "checksum mismatch")
	})
}

func (f *restoreFixture) findLargestTable(fs vfs.FS, directory string) (path string, size int64) {
	names, err := fs.List(directory)
	require.NoError(f.t, err)
	for _, name := range names {
		info, err := fs.Stat(filepath.Join(directory, name))
		require.NoError(f.t, err)
		if strings.HasSuffix(name, ".sst") && info.Size() > size {
			path, size = filepath.Join(directory, name), info.Size()
		}
	}
	return path, size
}
