package volume_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/volume"
)

func TestDamagedReplicaOfAbortedWriteDoesNotWaitForTheScrubber(t *testing.T) {
	const committedCount, recordBytes = 300, 25 * disk.PageBytes // The scrubber needs over a minute for these.
	runWithVolume(t, func(t *testing.T, coordinator *fakeCoordinator, v *testVolume) {
		for id := range protocol.TransactionID(committedCount) {
			v.commitReplica(id + 1)
		}
		const abortedID = committedCount + 1
		v.mustStage(abortedID)
		require.NoError(t, v.fs.FlipBit(firstSegmentPath, committedCount*recordBytes))
		require.NotEmpty(t, v.findDamaged(true, abortedID))
		coordinator.setResolution(abortedID, protocol.Resolution_RESOLUTION_DEAD)
		time.Sleep(15 * time.Second)
		requireCode(t, protocol.Code_REPLICA_NOT_FOUND, v.tryRead(abortedID))
	})
}

func TestDamageToOneCopyOfAStateFileLosesNeitherIdentityNorRetention(t *testing.T) {
	const lastRetainedID = 7
	for name, damage := range map[string]func(fs *disktest.FS, path string) error{
		"deleted":    (*disktest.FS).Remove,
		"flipped":    func(fs *disktest.FS, path string) error { return fs.FlipBit(path, 9) },
		"unreadable": func(fs *disktest.FS, path string) error { return fs.SetUnreadable(path, 0, true) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithVolume(t, func(t *testing.T, coordinator *fakeCoordinator, v *testVolume) {
				v.commitReplica(1)
				fs := v.losePower()
				content := []byte{lastRetainedID, 0, 0, 0, 0, 0, 0, 0}
				require.NoError(t, disk.WriteStateFile(fs, dataDirectory+"/retention", 1, make([]byte, len(content))))
				require.NoError(t, disk.WriteStateFile(fs, dataDirectory+"/retention.copy", 1, content))
				require.NoError(t, coordinator.startVolume(1, fs).stop())
				for _, suffix := range []string{disk.MirrorSuffix, ""} {
					for _, file := range []string{"/identity", "/retention", "/chunks/marker"} {
						require.NoError(t, damage(fs, dataDirectory+file+suffix))
					}
					v = coordinator.startVolume(1, fs)
					require.NoError(t, v.tryRead(1))
					require.NoError(t, v.stop())
					state, err := volume.ReadState(fs, dataDirectory)
					require.NoError(t, err)
					require.Equal(t, protocol.FormatTransactionID(lastRetainedID), state.LastRetainedTransaction)
				}
			})
		})
	}
}

func TestRunningVolumeRestoresDeletedIdentityAndMarker(t *testing.T) {
	runWithVolume(t, func(t *testing.T, coordinator *fakeCoordinator, v *testVolume) {
		v.commitReplica(1)
		for _, file := range []string{"/identity", "/identity.copy", "/chunks/marker", "/chunks/marker.copy"} {
			require.NoError(t, v.fs.Remove(dataDirectory+file))
		}
		require.NoError(t, disk.SyncDirectory(v.fs, dataDirectory))
		require.NoError(t, disk.SyncDirectory(v.fs, dataDirectory+"/chunks"))
		time.Sleep(10 * time.Second)
		require.NoError(t, coordinator.startVolume(1, v.losePower()).tryRead(1))
	})
}

func TestVolumeWithUnlinkedFileReadsAndAcknowledgesNothing(t *testing.T) {
	for _, path := range []string{firstSegmentPath, dataDirectory + "/LOCK", dataDirectory} {
		runWithVolume(t, func(t *testing.T, coordinator *fakeCoordinator, v *testVolume) {
			v.commitReplica(1)
			require.NoError(t, v.fs.RemoveAll(path))
			time.Sleep(time.Minute)
			require.True(t, coordinator.getLastHeartbeat().HasUnlinkedFiles)
			require.False(t, coordinator.getLastHeartbeat().IsWritable || v.isReady.Load())
			requireCode(t, protocol.Code_UNAVAILABLE, v.tryStage(1))
			requireCode(t, protocol.Code_UNAVAILABLE, v.tryStage(2))
			votes, _ := v.pollVotes(1)
			require.Empty(t, votes)
			require.NoError(t, v.tryRead(1))
			require.NoError(t, v.stop())
		})
	}
}

func TestScrubPassThatOutlastsThePeriodIsReported(t *testing.T) {
	runWithVolume(t, func(t *testing.T, coordinator *fakeCoordinator, v *testVolume) {
		for id := range protocol.TransactionID(600) {
			v.commitReplica(id + 1)
		}
		time.Sleep(80 * time.Second)
		require.False(t, coordinator.getLastHeartbeat().IsScrubOverdue)
		fs := v.losePower()
		time.Sleep(protocol.ScrubPeriod)
		coordinator.startVolume(1, fs)
		time.Sleep(1750 * time.Millisecond)
		require.True(t, coordinator.getLastHeartbeat().IsScrubOverdue)
		time.Sleep(time.Minute)
		require.False(t, coordinator.getLastHeartbeat().IsScrubOverdue)
	})
}
