package simulation

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
	"github.com/zalvora/zalstore/internal/volume"
)

const (
	metadataCacheBytes   = 1 << 20
	minClientBufferBytes = 1 << 20
)

// cluster is a changing set of nodes on one network.
type cluster struct {
	settings
	*trace
	fabric *rpctest.Fabric
	cell   int
	// rootKey is nil unless there are several cells, and furtherCells is empty except in cell 0.
	rootKey      *chunkcipher.RootKey
	furtherCells []*cluster
	agreement    agreementChecker
	domains      domainChecker
	// processes includes the killed processes whose goroutines have not ended yet.
	processes sync.WaitGroup

	// successorID is the ID of the cluster to which a starting volume moves, or 0.
	successorID atomic.Uint64

	// mutex guards the following fields.
	mutex                 sync.Mutex
	random                generator
	coordinators, volumes []*node
	createdCounts         map[string]int
	// lostDomains are the failure domains of the volumes that were destroyed without a removal.
	lostDomains []string
}

// startCluster returns cell 0. The further cells have yet to be added.
func startCluster(settings settings, trace *trace, random generator) *cluster {
	c := &cluster{settings: settings, trace: trace, fabric: rpctest.NewFabric(), random: random}
	if settings.FurtherCellCount > 0 {
		c.rootKey = chunkcipher.GenerateRootKey()
	}
	for index := range settings.FurtherCellCount {
		further := &cluster{
			settings: settings, trace: trace, fabric: c.fabric, cell: index + 1, rootKey: c.rootKey, random: random.fork(),
		}
		further.startNodes()
		c.furtherCells = append(c.furtherCells, further)
	}
	c.startNodes()
	return c
}

func (c *cluster) startNodes() {
	c.agreement.trace, c.domains.trace, c.createdCounts = c.trace, c.trace, map[string]int{}
	var peers []string
	for number := range c.CoordinatorCount {
		peers = append(peers, formatAddress(manifest.FormatNodeName(c.cell, manifest.RoleCoordinator, number+1)))
	}
	for range c.CoordinatorCount {
		c.addCoordinator(peers)
	}
	for range c.VolumeCount {
		c.addVolume()
	}
	for _, added := range c.listNodes() {
		added.endOutage()
	}
}

func formatName(role string, number int) string {
	return fmt.Sprintf("%s-%d", role, number)
}

func formatAddress(name string) string {
	return name + ":7000"
}

// newNode requires the mutex.
func (c *cluster) newNode(role string) *node {
	c.createdCounts[role]++
	name := manifest.FormatNodeName(c.cell, manifest.Role(role), c.createdCounts[role])
	c.setBaseDelay(name, c.random)
	return &node{
		cluster: c, name: name, address: formatAddress(name), logger: c.newLogger(context.Background(), name),
		disk: diskImage{FS: disktest.New()}, capacityBytes: diskCapacityBytes, outageCount: 1,
	}
}

func (c *cluster) setBaseDelay(hostName string, random generator) {
	c.fabric.SetDelay(hostName, rpctest.AnyHost, drawLogUniform(random, c.MaxNetworkDelay/4, c.MaxNetworkDelay))
}

// addCoordinator returns a node that is down until endOutage is called.
func (c *cluster) addCoordinator(peers []string) *node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	added := c.newNode("coordinator")
	added.runRole = func(ctx context.Context, p *process) error {
		return coordinator.Run(ctx, coordinator.Config{
			FS: p.fs, DataDirectory: dataDirectory, Network: p.host, ListenAddress: added.address, Peers: peers,
			Versions: c.getVersionLimits(), CacheBytes: metadataCacheBytes, LogRetentionBytes: c.LogRetentionBytes,
			DeletionGrace: c.DeletionGrace, VolumeLostTimeout: c.VolumeLostTimeout, Logger: p.logger,
			RootKey: c.rootKey, GetWallTime: added.wallClock.getTime, GetMonotonicTime: added.monotonicClock.getTime,
			SetReadiness: func(cause error) { p.isReady.Store(cause == nil) },
			InspectStore: func(store *metadata.Store) {
				p.store.Store(store)
				// A killed process may still apply entries that are not on the disk of its successor.
				if added.getProcess() == p {
					c.agreement.sampleDigest(added.name, store)
					c.domains.inspectStore(store, c.FailureDomainCount > 0)
				}
			},
		})
	}
	c.coordinators = append(c.coordinators, added)
	return added
}

// addVolume returns a node that is down until endOutage is called.
func (c *cluster) addVolume() *node {
	return c.addVolumeInDomain("")
}

// addVolumeInDomain takes the next domain in turn if domain is empty.
func (c *cluster) addVolumeInDomain(domain string) *node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	added := c.newNode("volume")
	if c.FailureDomainCount > 0 {
		added.failureDomain = cmp.Or(domain, formatName("rack", c.createdCounts["volume"]%c.FailureDomainCount))
	}
	added.runRole = func(ctx context.Context, p *process) error {
		defer c.countMetrics(p.registry)
		return volume.Run(ctx, volume.Config{
			FS: p.fs, DataDirectory: dataDirectory, Network: p.host, ListenAddress: added.address,
			Coordinators: c.listCoordinatorAddresses(), Name: added.name, FailureDomain: added.failureDomain,
			MoveToClusterID: protocol.ClusterID(c.successorID.Load()),
			SegmentBytes:    c.SegmentBytes, Logger: p.logger, Registerer: p.registry, SetReadiness: func(cause error) {
				p.isReady.Store(cause == nil)
			},
		})
	}
	c.volumes = append(c.volumes, added)
	return added
}

// recordLostVolume notes that the metadata may from now on have a lost volume in domain.
func (c *cluster) recordLostVolume(domain string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if domain != "" {
		c.lostDomains = append(c.lostDomains, domain)
	}
}

// refillDomain adds a volume to a domain that has only lost ones left. It still counts (R21), so chunks would share
// another domain until an operator acts.
func (c *cluster) refillDomain(domain string) {
	c.mutex.Lock()
	needsVolume := slices.Contains(c.lostDomains, domain) &&
		!slices.ContainsFunc(c.volumes, func(other *node) bool { return other.failureDomain == domain })
	c.mutex.Unlock()
	if needsVolume {
		c.addVolumeInDomain(domain).endOutage()
	}
}

// destroyNode kills target permanently.
func (c *cluster) destroyNode(target *node) {
	target.beginOutage(wipeDisk)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isTarget := func(candidate *node) bool { return candidate == target }
	c.coordinators, c.volumes = slices.DeleteFunc(c.coordinators, isTarget), slices.DeleteFunc(c.volumes, isTarget)
}

func (c *cluster) stop() {
	for _, further := range c.furtherCells {
		further.stop()
	}
	for _, running := range c.listNodes() {
		running.beginOutage(wipeDisk)
	}
	c.processes.Wait()
}

func (c *cluster) listCoordinators() []*node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.coordinators)
}

func (c *cluster) listVolumes() []*node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.volumes)
}

func (c *cluster) listNodes() []*node {
	return slices.Concat(c.listCoordinators(), c.listVolumes())
}

func (c *cluster) listCoordinatorAddresses() (addresses []string) {
	for _, member := range c.listCoordinators() {
		addresses = append(addresses, member.address)
	}
	return addresses
}

// newOperator returns an administrative client, which the caller closes.
func (c *cluster) newOperator() *operator.Client {
	return operator.NewClient(c.fabric.NewHost("operator"), c.listCoordinatorAddresses())
}

// newClient completes config, in which the cache is off by default. The caller closes the client.
func (c *cluster) newClient(config client.Config) *client.Client {
	config.Coordinators, config.CacheBytes = c.listCoordinatorAddresses(), cmp.Or(config.CacheBytes, -1)
	for _, further := range c.furtherCells {
		config.OtherCells = append(config.OtherCells,
			client.CellConfig{Number: further.cell, Coordinators: further.listCoordinatorAddresses()})
	}
	created, err := client.New(config)
	if err != nil {
		panic(err)
	}
	return created
}
