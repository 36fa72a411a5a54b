package volume_test

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/volume"
)

const markPath = dataDirectory + "/mark"

// offerMark makes the heartbeats' responses name version, and give the mark at index.
func (c *fakeCoordinator) offerMark(version protocol.ClusterVersion, index uint64) {
	c.setHeartbeatAdditions(&protocol.HeartbeatResponse{
		View: &protocol.View{ClusterVersion: version}, Mark: newMark(index), VoterAddresses: []string{coordinatorAddress},
	})
}

func runWithMark(t *testing.T, version protocol.ClusterVersion, test func(*testing.T, *fakeCoordinator, *testVolume)) {
	synctest.Test(t, func(t *testing.T) {
		c := startCoordinator(t)
		c.offerMark(version, 5)
		test(t, c, c.startVolume(1, disktest.New()))
	})
}

func (v *testVolume) syncMark(mark *protocol.Mark) error {
	_, err := protocol.MethodSyncMark.Call(v.t.Context(), v.peer,
		&protocol.DecisionsRequest{ClusterId: testClusterID, VolumeId: v.id, Mark: mark})
	return err
}

func readMarkIndex(t *testing.T, fs *disktest.FS) uint64 {
	state, err := volume.ReadState(fs, dataDirectory)
	assert.NoError(t, err)
	return state.MarkIndex
}

// hasMarkStateFile reports whether the previous release can read the mark.
func hasMarkStateFile(fs *disktest.FS) bool {
	_, err := disk.ReadStateFile(fs, markPath, 1)
	return err == nil
}

func TestMarkFormatFollowsClusterVersionAndSurvivesEachPowerLoss(t *testing.T) {
	runWithMark(t, protocol.ClusterVersion2, func(t *testing.T, c *fakeCoordinator, v *testVolume) {
		index := uint64(5)
		// The return to version 2 is that of a restore.
		for step, version := range []protocol.ClusterVersion{2, 3, 3, 2, 3} {
			if c.offerMark(version, index); step == 2 || step == 3 {
				v = c.startVolume(1, v.losePower())
			}
			time.Sleep(time.Second)
			for range 4 {
				fs, durableIndex := v.fs, index
				fs.SetInjector(func(disktest.Operation) error {
					random := rand.New(rand.NewPCG(durableIndex, 0)) // Several goroutines call the injector.
					for range 20 {
						assert.GreaterOrEqual(t, readMarkIndex(t, fs.Crash(random)), durableIndex)
					}
					return nil
				})
				index++
				require.NoError(t, v.syncMark(newMark(index)))
				fs.SetInjector(nil)
				require.Equal(t, index, readMarkIndex(t, fs.Crash(nil)))
				require.Equal(t, version == protocol.ClusterVersion2, hasMarkStateFile(fs))
			}
		}
	})
}

func TestVolumeWithDamagedSlotReportsLostMarkUntilItGetsANewOne(t *testing.T) {
	for _, offset := range []int64{20, disk.PageBytes + 20} {
		runWithMark(t, protocol.ClusterVersion3, func(t *testing.T, c *fakeCoordinator, v *testVolume) {
			require.NoError(t, v.syncMark(newMark(6)))
			require.NoError(t, v.syncMark(newMark(7)))
			fs := v.losePower()
			require.NoError(t, fs.FlipBit(markPath, offset))
			c.setHeartbeatAdditions(nil)
			for range 2 {
				v = c.startVolume(1, fs)
				require.True(t, c.getLastHeartbeat().HasLostMark)
				require.Contains(t, []uint64{6, 7}, c.getLastHeartbeat().Mark.GetIndex())
				requireCode(t, protocol.Code_UNAVAILABLE, v.syncMark(newMark(6)))
				requireCode(t, protocol.Code_UNAVAILABLE, v.syncMark(newMark(8)))
				fs = v.losePower()
			}

			c.offerMark(protocol.ClusterVersion3, 7)
			fs = c.startVolume(1, fs).losePower()
			c.setHeartbeatAdditions(nil)
			c.startVolume(1, fs)
			require.False(t, c.getLastHeartbeat().HasLostMark)
			require.EqualValues(t, 7, c.getLastHeartbeat().Mark.GetIndex())
		})
	}
}
