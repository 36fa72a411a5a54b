package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func TestReplicasOnHungDiskAreRepaired(t *testing.T) {
	runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
		f.putKeys("before/", 60, 1000)
		hungNode := f.cluster.Volumes[5]
		f.blockDisk(hungNode)
		f.putKeys("after/", 60, 1000)
		time.Sleep(3 * protocol.DefaultVolumeLostTimeout)
		require.Zero(t, f.getVolumeReport(hungNode).ReplicaCount, "replicas that the metadata names on the hung disk")
	})
}

// The disks of 3 witnesses hang, 6 minutes apart, and then the leader is killed.
func TestHungWitnessesAreReplaced(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: 12}, func(t *testing.T, f *fixture) {
		time.Sleep(5 * time.Second)
		keys := f.putKeys("before/", 20, 1000)
		var hungNodes []*clustertest.Node
		for _, volume := range f.getReport().Volumes {
			if volume.IsWitness && len(hungNodes) < 3 {
				hungNodes = append(hungNodes, f.findVolumeNode(volume.Name))
				f.blockDisk(f.findVolumeNode(volume.Name))
				f.putKeys(volume.Name+"/", 30, 1000)
				time.Sleep(protocol.DefaultVolumeLostTimeout + time.Minute)
			}
		}
		require.Len(t, hungNodes, 3)
		for _, node := range hungNodes {
			assert.False(t, f.getVolumeReport(node).IsWitness, "%s is still a witness", node.Name)
		}

		leader, err := f.cluster.FindLeader(t.Context())
		require.NoError(t, err)
		leader.Kill()
		time.Sleep(2 * time.Minute)
		assert.NoError(t, f.tryPut("after"), "put 2 minutes after the loss of 1 of 3 coordinators")
		assert.Zero(t, f.countUnreadableKeys(keys), "unreadable keys of %d", len(keys))
	})
}
