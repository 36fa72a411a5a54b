package recovery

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
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// splitCoordinators returns the coordinator at address, and the others.
func splitCoordinators(f *harness.RestoreFixture, address string) (*clustertest.Node, []*clustertest.Node) {
	index := slices.Index(f.Cluster.CoordinatorAddresses, address)
	return f.Cluster.Coordinators[index], slices.Delete(slices.Clone(f.Cluster.Coordinators), index, index+1)
}

// keepOnlySurvivor empties the disks of the coordinators, and returns where survivor has a copy of its directory.
func keepOnlySurvivor(f *harness.RestoreFixture, survivor *clustertest.Node) (oldDirectory string) {
	oldDisk, oldDirectory := survivor.FS.(*disktest.FS).Crash(nil), survivor.DataDirectory+".old"
	for _, node := range f.Cluster.Coordinators {
		node.Kill()
		node.FS = disktest.New()
	}
	_, err := vfs.Clone(oldDisk, survivor.FS, survivor.DataDirectory, oldDirectory)
	require.NoError(f.T, err)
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
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		keys := f.PutKeys("photo/", 1, 100)
		leader, followers := splitCoordinators(f, f.GetReport().Leader)
		for _, node := range followers {
			node.Kill()
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err := f.Store.Put(ctx, harness.Bucket, keys[0], strings.NewReader("overwrite"), nil)
		require.Error(t, err)
		leader.Kill()
		for _, node := range followers {
			node.Start()
		}
		time.Sleep(time.Minute)
		require.Zero(t, f.CountUnreadableKeys(keys))
		if restartsVolumes {
			f.PutKeys("later/", 30, 100) // The witnesses' position no longer shows which entries were discarded.
		}

		oldDirectory := keepOnlySurvivor(f, leader)
		if restartsVolumes {
			for _, node := range f.Cluster.Volumes {
				node.Kill()
				node.Start()
			}
			time.Sleep(time.Second)
		}
		plan, err := recovery.RecoverCoordinator(t.Context(), f.NewRecoveryConfig(leader), oldDirectory)
		require.NoError(t, err)
		assert.Regexp(t, `ends at index \d+ of term \d+, but the cluster reached`, plan.FormatPreview())
		f.StartSuccessor(plan)
		f.MoveVolumes(f.Cluster.Volumes...)
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}

func TestRecoveryAppliesNoWriteThatLaterLeaderDiscarded(t *testing.T) {
	testRecoveryOmitsDiscardedWrites(t, clustertest.Config{VolumeCount: 3}, 0)
	testRecoveryOmitsDiscardedWrites(t, clustertest.Config{VolumeCount: 3}, time.Minute)
}

func TestRecoveryAtVersion0AppliesNoWriteThatLaterLeaderDiscarded(t *testing.T) {
	testRecoveryOmitsDiscardedWrites(t, harness.Version0Config, 0)
	testRecoveryOmitsDiscardedWrites(t, harness.Version0Config, time.Minute)
}

// With a delay of 0, the followers are lost before the volumes can free the replicas of the discarded put.
func testRecoveryOmitsDiscardedWrites(t *testing.T, config clustertest.Config, delay time.Duration) {
	for name, write := range map[string]func(context.Context, *client.Client, string) error{
		"delete": func(ctx context.Context, store *client.Client, key string) error {
			return store.Delete(ctx, harness.Bucket, key, nil)
		},
		"put": func(ctx context.Context, store *client.Client, key string) error {
			_, err := store.Put(ctx, harness.Bucket, key, strings.NewReader("overwrite"), nil)
			return err
		},
	} {
		t.Run(name+" after "+delay.String(), func(t *testing.T) {
			harness.RunWithRestorableCluster(t, config, func(t *testing.T, f *harness.RestoreFixture) {
				time.Sleep(3 * time.Second)
				keys := f.PutKeys("photo/", 3, 100)
				leader, followers := splitCoordinators(f, f.GetReport().Leader)
				harness.KillNodes(followers)
				ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
				defer cancel()
				require.Error(t, write(ctx, f.Store, keys[0]))
				leader.Kill()
				harness.StartNodes(followers)
				time.Sleep(delay)
				f.PutKeys("later/", 30, 100)
				require.Zero(t, f.CountUnreadableKeys(keys))

				oldDisk := leader.FS
				for range 2 { // The first recovery resets the witnesses' registers and the volumes' marks.
					leader.Kill()
					leader.FS = oldDisk
					oldDirectory := keepOnlySurvivor(f, leader)
					plan, err := recovery.RecoverCoordinator(t.Context(), f.NewRecoveryConfig(leader), oldDirectory)
					require.NoError(t, err)
					f.StartSuccessor(plan)
					f.MoveVolumes(f.Cluster.Volumes...)
					f.RequireObject(harness.Bucket, keys[0], harness.GenerateContent(0, 100))
					require.Zero(t, f.CountUnreadableKeys(keys))
					require.Contains(t, plan.FormatPreview(), "entries that are omitted")
					time.Sleep(time.Second)
				}
			})
		})
	}
}

// discardDelete stops the leader with a failed delete of key in its log, and returns it once another leads.
func discardDelete(f *harness.RestoreFixture, key string) *clustertest.Node {
	leader, followers := splitCoordinators(f, f.GetReport().Leader)
	harness.KillNodes(followers)
	ctx, cancel := context.WithTimeout(f.T.Context(), 3*time.Second)
	defer cancel()
	require.Error(f.T, f.Store.Delete(ctx, harness.Bucket, key, nil))
	leader.Kill()
	harness.StartNodes(followers)
	time.Sleep(time.Minute)
	require.Zero(f.T, f.CountUnreadableKeys([]string{key}))
	return leader
}

func TestRecoveryAppliesNoDiscardedDeleteAfterManyElections(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		keys := f.PutKeys("photo/", 1, 100)
		survivor := discardDelete(f, keys[0])
		for range 70 {
			require.NoError(t, f.Admin.TransferLeadership(t.Context(), ""))
			time.Sleep(time.Second)
		}
		oldDirectory := keepOnlySurvivor(f, survivor)
		plan, err := recovery.RecoverCoordinator(t.Context(), f.NewRecoveryConfig(survivor), oldDirectory)
		require.NoError(t, err)
		f.StartSuccessor(plan)
		f.MoveVolumes(f.Cluster.Volumes...)
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}

// truncateTermEnds leaves the latest termCount ends in the volumes' record, as its limit or an earlier release does.
func truncateTermEnds(f *harness.RestoreFixture, termCount int) {
	for _, node := range f.Cluster.Volumes {
		peer := f.Admin.RPC.GetPeer(node.Address)
		report, err := protocol.MethodGetMembership.Call(f.T.Context(), peer,
			&protocol.GetMembershipRequest{IncludesHistory: true})
		require.NoError(f.T, err)
		report.Membership.EndedTerms = report.Membership.EndedTerms[:termCount]
		_, err = protocol.MethodRecordMembership.Call(f.T.Context(), peer, report.Membership)
		require.NoError(f.T, err)
	}
}

func TestRecoveryWithoutRecordedTermEndNeedsForce(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		survivor := discardDelete(f, f.PutKeys("photo/", 1, 100)[0])
		f.PutKeys("later/", 30, 100)
		require.NoError(t, f.Admin.TransferLeadership(t.Context(), ""))
		time.Sleep(3 * time.Second)
		oldDirectory := keepOnlySurvivor(f, survivor)
		truncateTermEnds(f, 1)

		for _, name := range []string{"first", "second"} { // The first recovery resets the witnesses' registers.
			config := f.NewRecoveryConfig(survivor)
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
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		keys := f.PutKeys("photo/", 1, 100)
		path, _ := f.CreateBackup()
		survivor := discardDelete(f, keys[0])
		f.PutKeys("later/", 30, 100)
		oldDisk := survivor.FS
		keepOnlySurvivor(f, survivor)
		truncateTermEnds(f, 0)
		f.RestoreCluster(path) // This resets the witnesses' registers and the volumes' marks.

		survivor.Kill()
		survivor.FS = oldDisk
		oldDirectory := keepOnlySurvivor(f, survivor)
		_, err := recovery.RecoverCoordinator(t.Context(), f.NewRecoveryConfig(survivor), oldDirectory)
		require.ErrorContains(t, err, "a later leader may have discarded")
	})
}

func TestRecoveryFromSoleVoterNeedsNoForce(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 3}
	harness.RunWithRestorableCluster(t, config, func(t *testing.T, f *harness.RestoreFixture) {
		keys := f.PutKeys("photo/", 2, 100)
		require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, keys[1], nil))
		survivor := f.Cluster.Coordinators[0]
		oldDisk := survivor.FS.(*disktest.FS).Crash(nil)
		for range 2 { // The first recovery resets the witnesses' registers and the volumes' marks.
			survivor.Kill()
			survivor.FS = oldDisk
			oldDirectory := keepOnlySurvivor(f, survivor)
			plan, err := recovery.RecoverCoordinator(t.Context(), f.NewRecoveryConfig(survivor), oldDirectory)
			require.NoError(t, err)
			f.StartSuccessor(plan)
			f.MoveVolumes(f.Cluster.Volumes...)
			require.Zero(t, f.CountUnreadableKeys(keys[:1]))
			requireAbsent(f, keys[1])
		}
	})
}

func TestRecoveryKeepsLastAcknowledgedWriteOfDeposedLeader(t *testing.T) {
	testRecoveryKeepsLastWrite(t, clustertest.Config{VolumeCount: 3}, false)
}

func TestRecoveryAtVersion0KeepsLastAcknowledgedWrite(t *testing.T) {
	testRecoveryKeepsLastWrite(t, harness.Version0Config, false)
}

// Earlier releases record no end of a term.
func TestRecoveryWithoutRecordedTermEndKeepsLastAcknowledgedWrite(t *testing.T) {
	testRecoveryKeepsLastWrite(t, clustertest.Config{VolumeCount: 3}, true)
}

func testRecoveryKeepsLastWrite(t *testing.T, config clustertest.Config, removesMemberships bool) {
	harness.RunWithRestorableCluster(t, config, func(t *testing.T, f *harness.RestoreFixture) {
		time.Sleep(3 * time.Second)
		leader, _ := splitCoordinators(f, f.GetReport().Leader)
		keys := f.PutKeys("photo/", 3, 100)
		require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, keys[2], nil))
		leader.Kill()
		f.PutKeys("later/", 1, 100)
		if f.IsRestoreForced = removesMemberships; removesMemberships {
			harness.KillNodes(slices.Concat(f.Cluster.Coordinators, f.Cluster.Volumes))
			for _, node := range f.Cluster.Volumes {
				require.NoError(t, node.FS.Remove(filepath.Join(node.DataDirectory, "membership")))
			}
			harness.StartNodes(f.Cluster.Volumes)
		}

		oldDirectory := keepOnlySurvivor(f, leader)
		plan, err := recovery.RecoverCoordinator(t.Context(), f.NewRecoveryConfig(leader), oldDirectory)
		require.NoError(t, err)
		f.StartSuccessor(plan)
		f.MoveVolumes(f.Cluster.Volumes...)
		require.Zero(t, f.CountUnreadableKeys(keys[:2]))
		requireAbsent(f, keys[2])
	})
}

func TestRecoveryWithoutLogMayLoseWrites(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		_, summary := f.CreateBackup() // Its source flushes.
		survivor, _ := splitCoordinators(f, summary.Source)
		f.PutKeys("photo/", 1, 100)
		oldDirectory := keepOnlySurvivor(f, survivor)
		require.NoError(t, survivor.FS.RemoveAll(filepath.Join(oldDirectory, coordinator.ConsensusDirectoryName, "log")))

		plan, err := recovery.RecoverCoordinator(t.Context(), f.NewRecoveryConfig(survivor), oldDirectory)
		require.NoError(t, err)
		require.True(t, plan.MayLoseWrites)
	})
}

func TestRecoveryRefusesCorruptTable(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		for index := range 50 {
			headers := map[string]string{"padding": hex.EncodeToString(harness.GenerateContent(index, 3000))}
			_, err := f.Store.Put(t.Context(), harness.Bucket, fmt.Sprint(index), nil, &client.PutOptions{Headers: headers})
			require.NoError(t, err)
		}
		_, summary := f.CreateBackup() // Its source flushes.
		survivor, _ := splitCoordinators(f, summary.Source)
		oldDirectory := keepOnlySurvivor(f, survivor)
		path, size := findLargestTable(f, survivor.FS, filepath.Join(oldDirectory, "metadata", "pebble-1"))
		require.NoError(t, survivor.FS.(*disktest.FS).FlipBit(path, size/2))

		_, err := recovery.RecoverCoordinator(t.Context(), f.NewRecoveryConfig(survivor), oldDirectory)
		require.ErrorContains(t, err, "checksum mismatch")
	})
}

func findLargestTable(f *harness.RestoreFixture, fs vfs.FS, directory string) (path string, size int64) {
	names, err := fs.List(directory)
	require.NoError(f.T, err)
	for _, name := range names {
		info, err := fs.Stat(filepath.Join(directory, name))
		require.NoError(f.T, err)
		if strings.HasSuffix(name, ".sst") && info.Size() > size {
			path, size = filepath.Join(directory, name), info.Size()
		}
	}
	return path, size
}
