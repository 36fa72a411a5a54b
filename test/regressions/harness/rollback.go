package harness

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

const (
	RollbackKeyBytes = 1000
	// Of rollbackVolumeCount volumes, survivorCount are no witnesses.
	RollbackVolumeCount, SurvivorCount = 10, 4
)

// Rollback returns the coordinators to earlier disks, together with the witnesses, which would keep them from starting
// (R17). The other volumes survive.
type Rollback struct {
	*Fixture
	Disks     map[*clustertest.Node]*disktest.FS
	Survivors []*clustertest.Node
}

func (f *Fixture) PrepareRollback() *Rollback {
	time.Sleep(time.Minute)
	r := &Rollback{Fixture: f, Disks: map[*clustertest.Node]*disktest.FS{}}
	nodes := slices.Clone(f.Cluster.Coordinators)
	for _, volume := range f.GetReport().Volumes {
		if node := f.FindVolumeNode(volume.Name); volume.IsWitness {
			nodes = append(nodes, node)
		} else {
			r.Survivors = append(r.Survivors, node)
		}
	}
	require.Len(f.T, r.Survivors, SurvivorCount)
	for _, node := range nodes {
		node.Kill()
		r.Disks[node] = node.FS.(*disktest.FS).Crash(nil)
	}
	r.StartOnCopies()
	f.WaitUntilHealthy()
	return r
}

func (r *Rollback) StartOnCopies() {
	for node, disk := range r.Disks {
		node.FS = disk.Crash(nil)
		node.Start()
	}
}

// Execute keeps the survivors away until the cluster has used the lost terms, indexes and transaction IDs again.
func (r *Rollback) Execute(restartsSurvivors bool) {
	time.Sleep(2 * protocol.HeartbeatInterval)
	for _, node := range r.Survivors {
		if r.Cluster.Fabric.Isolate(node.Name); restartsSurvivors {
			node.Kill()
			node.FS = node.FS.(*disktest.FS).Crash(nil)
		}
	}
	for node := range r.Disks {
		node.Kill()
	}
	r.StartOnCopies()
	time.Sleep(20 * time.Second)
	r.PutKeys("meanwhile/", 100, RollbackKeyBytes)
	r.Cluster.Fabric.Heal()
	for _, node := range r.Survivors {
		if restartsSurvivors {
			node.Start()
		}
	}
	time.Sleep(3 * time.Minute)
}

// CrashSurvivors isolates the other nodes, and restarts each survivor without its unsynced data.
func (r *Rollback) CrashSurvivors() {
	for node := range r.Disks {
		r.Cluster.Fabric.Isolate(node.Name)
	}
	// Kill can wait for a stalled disk, so every disk is copied first.
	var crashedDisks []*disktest.FS
	for _, node := range r.Survivors {
		crashedDisks = append(crashedDisks, node.FS.(*disktest.FS).Crash(nil))
	}
	for index, node := range r.Survivors {
		node.Kill()
		node.FS = crashedDisks[index]
		node.Start()
	}
}
