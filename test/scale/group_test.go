//go:build scale

package scale

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/slot"
	"github.com/zalvora/zalstore/test/testcluster"
)

// group is a set of coordinator processes with limited memory, and their stub volumes.
type group struct {
	t            *testing.T
	secret       rpc.Secret
	network      rpc.Network
	admin        *operator.Client
	addresses    []string
	coordinators []*testcluster.Node
	// volumes is indexed by volume ID minus 1.
	volumes []*stubVolume
	chunks  stubChunks
	library library
	// unownedSlots holds the slots whose photos the load skips.
	unownedSlots slot.Set
	// photoCount is the number of stored photos. It excludes those of a load that is still running.
	photoCount uint64
	// hasUniformLookups makes every lookup miss the caches.
	hasUniformLookups bool
	// putRouters have separate connections, and each put uses a random one.
	putRouters []*routing.Router
}

// startGroup returns the only cell of a new deployment, with volumeCount stub volumes and an empty bucket.
func startGroup(t *testing.T, coordinatorCount int) *group {
	g := newDeployment(t).addCell(coordinatorCount)
	g.restartCold()
	g.startStubVolumes(volumeCount)
	g.waitForVolumes()
	g.createBucket()
	return g
}

// connectGroup returns a client of the coordinators at addresses.
func connectGroup(t *testing.T, secret rpc.Secret, addresses []string) *group {
	network, err := rpc.NewTLSNetwork(secret)
	require.NoError(t, err)
	g := &group{t: t, secret: secret, network: network, addresses: addresses}
	g.admin = operator.NewClient(network, addresses)
	t.Cleanup(g.admin.Close)
	g.putRouters = []*routing.Router{g.admin.Router}
	return g
}

func (g *group) createBucket() {
	request, err := g.newRequest()
	require.NoError(g.t, err)
	outcome, err := routing.CallLeader(g.t.Context(), g.admin.Router, protocol.MethodMutate, &protocol.Mutation{
		Request:   request,
		Operation: &protocol.Mutation_CreateBucket{CreateBucket: &protocol.CreateBucket{Bucket: bucketName}},
	})
	require.NoError(g.t, err)
	require.Equal(g.t, protocol.Code_OK, outcome.Code)
}

// restartCold kills all coordinators, evicts their files from the page cache, and returns the time from their start
// until all serve linearizable reads.
func (g *group) restartCold() time.Duration {
	testcluster.KillNodes(g.coordinators...)
	for _, node := range g.coordinators {
		require.NoError(g.t, os.MkdirAll(node.DataDirectory, 0o700))
		evictPageCache(g.t, node.DataDirectory)
	}
	startTime := time.Now()
	for _, node := range g.coordinators {
		node.Start()
	}
	for _, node := range g.coordinators {
		node.WaitUntilReady()
	}
	return time.Since(startTime)
}

func (g *group) waitForVolumes() {
	g.waitForVolumeCount(len(g.volumes))
}

func (g *group) waitForVolumeCount(expectedCount int) {
	for _, node := range g.coordinators {
		testcluster.WaitUntil(g.t, func() error {
			if count := readMetric(g.t, node, "zalstore_volumes_writable"); count != float64(expectedCount) {
				return fmt.Errorf("%s has %v writable volumes", node.Name, count)
			}
			return nil
		})
	}
}

// growTo stops the coordinators, ingests photos into one store until it has photoCount, copies that store to the other
// coordinators and starts them all. The bucket and the volumes must have been flushed.
func (g *group) growTo(photoCount uint64) {
	require.Greater(g.t, photoCount, g.photoCount, "the previous step has committed more photos than this one has")
	testcluster.KillNodes(g.coordinators...)
	source := filepath.Join(g.coordinators[0].DataDirectory, coordinator.MetadataDirectoryName)
	g.ingestPhotos(source, photoCount-g.photoCount)
	g.distributeStore(source, *sharesTables)
}

// fillWithRepeatedTables is growTo for an empty group and about photoCount photos, in seconds and 250 MB of disk. The
// page cache holds the whole store, and the tables of a level repeat the same transaction IDs.
func (g *group) fillWithRepeatedTables(photoCount uint64) (startDuration time.Duration) {
	require.Zero(g.t, g.photoCount, "stored photos")
	g.waitForVolumes()
	g.flushFirstStore()
	testcluster.KillNodes(g.coordinators...)
	source := filepath.Join(g.coordinators[0].DataDirectory, coordinator.MetadataDirectoryName)
	store, err := metadata.Open(metadata.Options{Directory: source, DisablesCompactions: true})
	require.NoError(g.t, err)
	g.library.repeated = planRepeatedPhotos(photoCount)
	g.photoCount = g.library.repeated.count
	require.NoError(g.t, store.CloseWithRepeatedTables(bucketName, g.library.repeated.listTables()))
	for _, volume := range g.volumes {
		volume.committedCount.Store(store.GetReplicaCount(volume.id))
	}
	return g.distributeStore(source, true)
}

// flushFirstStore makes the first coordinator flush, by opening a checkpoint.
func (g *group) flushFirstStore() {
	ctx, peer := g.t.Context(), g.admin.RPC.GetPeer(g.addresses[0])
	// After a linearizable read, the coordinator has applied the bucket.
	_, err := protocol.MethodQuery.Call(ctx, peer, &protocol.Query{
		SupportedVersion: protocol.SupportedClusterVersion,
		Operation:        &protocol.Query_ListBuckets{ListBuckets: &protocol.ListBuckets{}},
	})
	require.NoError(g.t, err)
	view, err := protocol.MethodGetView.Call(ctx, peer, &protocol.ViewRequest{})
	require.NoError(g.t, err)
	_, err = consensuspb.MethodOpenCheckpoint.Call(ctx, peer,
		&consensuspb.OpenCheckpointRequest{ClusterId: view.ClusterId, IsBackup: true})
	require.NoError(g.t, err)
}

// distributeStore gives the other coordinators the store in source, and starts them all.
func (g *group) distributeStore(source string, linksTables bool) (startDuration time.Duration) {
	for _, node := range g.coordinators[1:] {
		destination := filepath.Join(node.DataDirectory, coordinator.MetadataDirectoryName)
		require.NoError(g.t, os.RemoveAll(destination))
		require.NoError(g.t, copyStore(destination, source, linksTables))
	}
	return g.restartCold()
}

func copyStore(destination, source string, linksTables bool) error {
	return fs.WalkDir(os.DirFS(source), ".", func(name string, entry fs.DirEntry, err error) error {
		switch from, to := filepath.Join(source, name), filepath.Join(destination, name); {
		case err != nil:
			return err
		case entry.IsDir():
			return os.Mkdir(to, 0o700)
		case linksTables && filepath.Ext(name) == ".sst":
			return os.Link(from, to)
		default:
			return vfs.Copy(vfs.Default, from, to)
		}
	})
}

// ingestPhotos adds layers of falling size, which leaves keys in the upper levels too, as commits would.
func (g *group) ingestPhotos(directory string, totalCount uint64) {
	store, err := metadata.Open(metadata.Options{Directory: directory})
	require.NoError(g.t, err)
	defer func() { require.NoError(g.t, store.Close()) }()
	audited := g.volumes[0]
	previousCount := store.GetReplicaCount(audited.id)
	for _, count := range []uint64{totalCount - totalCount/10, totalCount/10 - totalCount/100, totalCount / 100} {
		require.NoError(g.t, store.IngestObjects(bucketName, g.library.addIngestedRange(photoRange{g.photoCount, count})))
		g.photoCount += count
	}
	audited.committedCount.Add(store.GetReplicaCount(audited.id) - previousCount)
}

// startAudit returns the audited volume, which takes no further puts.
func (g *group) startAudit() *stubVolume {
	v := g.volumes[0]
	v.auditedCount.Store(0)
	v.isWritable.Store(false)
	v.registration.RequestsAudit = true
	g.registerVolume(v)
	return v
}

// auditVolume returns the time that the leader takes to find all replicas of one volume, with the scan that repair
// uses.
func (g *group) auditVolume() time.Duration {
	startTime, v := time.Now(), g.startAudit()
	defer v.isWritable.Store(true)
	// The duration grows with the store, so only the test's own timeout bounds it.
	require.NoError(g.t, operator.WaitUntil(g.t.Context(), func() error {
		status, err := routing.CallLeader(g.t.Context(), g.admin.Router, protocol.MethodGetStatus, &protocol.Empty{})
		if err == nil && status.Volumes[0].Volume.NeedsAudit {
			return errors.New("audit is still running")
		}
		return err
	}))
	require.Equal(g.t, v.committedCount.Load(), v.auditedCount.Load(), "replicas that the scan found")
	return time.Since(startTime)
}
