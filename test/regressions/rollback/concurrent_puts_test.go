package rollback

import (
	"bytes"
	"fmt"
	"path"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

const (
	concurrentPutCount = 60
	// voteDelay exceeds the time for which the leader holds a Prepare back.
	voteDelay        = 120 * time.Millisecond
	markSyncDuration = 3 * time.Millisecond
)

// concurrentRollback is a rollback directly after concurrent puts. The counts are of volumes that are no witnesses.
type concurrentRollback struct {
	revertedCount, stoppedCount int
	// isBeforeCommit takes the snapshot between the puts' Prepare and Commit, instead of before them.
	isBeforeCommit bool
}

// delaySyncs holds the votes back until voteTime, and makes the calls of SyncMark overlap.
func delaySyncs(node *clustertest.Node, voteTime time.Time) {
	node.FS.(*disktest.FS).SetInjector(func(operation disktest.Operation) error {
		if operation.Kind == disktest.Sync && path.Ext(operation.Path) == ".segment" {
			time.Sleep(time.Until(voteTime))
		} else if operation.Kind == disktest.Sync && path.Base(operation.Path) == "mark" {
			time.Sleep(markSyncDuration)
		}
		return nil
	})
}

// putConcurrently calls whileInDoubt after every Prepare and before any vote.
func putConcurrently(f *harness.Fixture, whileInDoubt func()) (keys []string) {
	for index, node := range f.Cluster.Volumes {
		delaySyncs(node, time.Now().Add(voteDelay+time.Duration(index)*time.Millisecond))
	}
	var writers sync.WaitGroup
	for index := range concurrentPutCount {
		key := fmt.Sprint("new/", index)
		keys = append(keys, key)
		writers.Go(func() {
			content := bytes.NewReader(harness.GenerateContent(index, harness.RollbackKeyBytes))
			_, err := f.Store.Put(f.T.Context(), harness.Bucket, key, content, nil)
			assert.NoError(f.T, err)
		})
	}
	time.Sleep(voteDelay - time.Millisecond)
	whileInDoubt()
	writers.Wait()
	return keys
}

func (c concurrentRollback) run(t *testing.T, stores harness.StoreFixture) {
	f := stores.Fixture
	time.Sleep(time.Minute)
	f.PutKeys("old/", 30, harness.RollbackKeyBytes)
	r := &harness.Rollback{Fixture: f, Disks: map[*clustertest.Node]*disktest.FS{}}
	reverted := slices.Clone(f.Cluster.Coordinators)
	nodesByID := map[protocol.VolumeID]*clustertest.Node{}
	for _, volume := range f.GetReport().Volumes {
		node := f.FindVolumeNode(volume.Name)
		if nodesByID[volume.ID] = node; volume.IsWitness {
			reverted = append(reverted, node)
		} else {
			r.Survivors = append(r.Survivors, node)
		}
	}
	reverted, r.Survivors = append(reverted, r.Survivors[:c.revertedCount]...), r.Survivors[c.revertedCount:]
	takeSnapshot := func() {
		for _, node := range reverted {
			r.Disks[node] = node.FS.(*disktest.FS).Crash(nil)
		}
	}
	leader, _ := f.SplitCoordinators()
	waitForHeartbeat(r)
	takeSnapshot()
	keys := putConcurrently(f, func() {
		assert.Equal(t, concurrentPutCount, stores.GetStore(leader).CountInDoubt())
		if c.isBeforeCommit {
			takeSnapshot()
		}
	})
	var reads []*protocol.ReadRequest
	for _, key := range keys {
		for _, replica := range f.ListReplicas(key) {
			if slices.Contains(r.Survivors, nodesByID[replica.VolumeId]) {
				reads = append(reads, &protocol.ReadRequest{
					ClusterId: f.Admin.Router.GetVolumes().ClusterID, VolumeId: replica.VolumeId,
					TransactionId: replica.TransactionId,
				})
			}
		}
	}
	require.NotEmpty(t, reads)

	r.CrashSurvivors()
	stopped := r.Survivors[:c.stoppedCount]
	harness.KillNodes(stopped)
	revertNodes(r)
	f.Cluster.Fabric.Heal()
	time.Sleep(2 * time.Minute)
	_, err := f.ReadKey(keys[0])
	assert.ErrorIs(t, err, client.ErrUnavailable, "the cluster serves the snapshot")
	for _, node := range stopped {
		node.Start()
	}
	time.Sleep(time.Minute)
	for _, request := range reads {
		peer := f.Admin.RPC.GetPeer(nodesByID[request.VolumeId].Address)
		_, payload, err := protocol.MethodRead.CallWithPayload(t.Context(), peer, request, nil)
		payload.Release()
		require.NoError(t, err, "an acknowledged replica was erased")
	}
}

func TestRollbackDirectlyAfterConcurrentPutsErasesNothing(t *testing.T) {
	for name, test := range map[string]concurrentRollback{
		"no fault":                 {},
		"2 stopped":                {stoppedCount: 2},
		"6 stopped":                {stoppedCount: 6},
		"2 reverted":               {revertedCount: 2},
		"6 reverted":               {revertedCount: 6},
		"before Commit, 1 stopped": {isBeforeCommit: true, stoppedCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			harness.RunWithStoresAndConfig(t, clustertest.Config{VolumeCount: 24}, test.run)
		})
	}
}
