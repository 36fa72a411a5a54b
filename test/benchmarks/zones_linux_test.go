package benchmarks_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/bench"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/base/tcp"
	"github.com/zalvora/zalstore/test/testcluster"
)

const (
	volumesPerZone  = 4
	zoneLoadPercent = 60
	// The zone returns after zoneOutageDuration, and its gateway gets load again after half of zoneReturnDuration.
	zoneOutageDuration, zoneReturnDuration = 6 * time.Second, 10 * time.Second
	// gatewayDrainDuration before the outage, the load leaves the zone's gateway, whose requests would otherwise fail.
	gatewayDrainDuration = 200 * time.Millisecond
)

var zoneRoundTrip = flag.Duration("zone-round-trip", 2*time.Millisecond, "delay that BenchmarkZoneOutage adds")

// BenchmarkZoneOutage loses one of 3 zones at 60% of the capacity, and brings it back. The other two gateways take
// its load. It creates network interfaces, so it runs only as root in a namespace: go test -exec 'unshare --net'.
//
// Its phases are the second half of the outage, the return of the zone's nodes, and the rejoin of its gateway.
func BenchmarkZoneOutage(b *testing.B) {
	requireEmptyNetworkNamespace(b)
	runCommand(b, "ip link set lo up")
	tcp.GrowDescriptorTable()
	for _, target := range []string{"leader", "follower"} {
		for _, fault := range []string{"partition", "power-loss"} {
			b.Run(target+"/"+fault, func(b *testing.B) {
				startZoneScenario(b).measureOutage(target == "leader", fault == "power-loss")
			})
		}
	}
}

type zoneScenario struct {
	*scenario
	network  *zoneNetwork
	balancer *balancedStore
}

func startZoneScenario(b *testing.B) *zoneScenario {
	b.ReportMetric(0, "ns/op")
	cluster := testcluster.Start(b, testcluster.Options{
		CoordinatorCount: *coordinatorCount, VolumeCount: zoneCount * volumesPerZone, GatewayCount: zoneCount,
		FailureDomainCount: zoneCount, Executable: *executable, Environment: listNodeVariables(true),
	})
	s := &zoneScenario{
		scenario: &scenario{Cluster: cluster, b: b}, network: startZoneNetwork(b, *zoneRoundTrip), balancer: &balancedStore{},
	}
	s.moveNodesToZones()
	s.admin = s.NewOperator()
	s.waitUntil("puts are accepted", func() bool { return s.admin.CheckWritable(b.Context(), len(s.Volumes)) == nil })
	key, err := s.NewClient().CreateAccessKey(b.Context(), "zones",
		[]client.Grant{{Bucket: bucket, Actions: client.AllActions}})
	require.NoError(b, err)
	require.NoError(b, s.NewClient().CreateBucket(b.Context(), bucket))
	s.Manifest.S3.AccessKeyID, s.Manifest.S3.SecretAccessKey = key.ID, key.Secret
	for index, gateway := range s.Gateways {
		gateway.WaitUntilReady()
		s.balancer.stores = append(s.balancer.stores, s.openStore(index))
	}
	s.balancer.Store = s.balancer.stores[0]
	s.balancer.excludedIndex.Store(-1)
	workload := newWorkload(*meanBytes)
	workload.IsUniform = true
	s.generator, err = bench.NewGenerator(workload, []bench.Store{s.balancer})
	require.NoError(b, err)
	require.NoError(b, s.generator.Preload(b.Context()))
	return s
}

// listZoneNodes deals the nodes of each role to the zones, as dev does with the volumes' failure domains.
func (s *zoneScenario) listZoneNodes(zoneIndex int) (members []*node) {
	for _, nodes := range [][]*node{s.Coordinators, s.Volumes, s.Gateways} {
		for index := zoneIndex; index < len(nodes); index += zoneCount {
			members = append(members, nodes[index])
		}
	}
	return members
}

// moveNodesToZones forms a new cluster with the secrets and command lines of the one that dev has started.
func (s *zoneScenario) moveNodesToZones() {
	s.StopDev()
	var replacements []string
	for index := range zoneCount {
		for _, member := range s.listZoneNodes(index) {
			for _, address := range []string{member.Address, member.GetMetricsAddress()} {
				replacements = append(replacements, address, strings.Replace(address, "127.0.0.1", getZoneHost(index), 1))
			}
		}
	}
	replacer := strings.NewReplacer(replacements...)
	for index := range zoneCount {
		for _, member := range s.listZoneNodes(index) {
			member.WipeData()
			member.Address, member.MetricsURL = replacer.Replace(member.Address), replacer.Replace(member.MetricsURL)
			member.Argv = slices.Concat(s.network.zones[index].commandPrefix,
				strings.Split(replacer.Replace(strings.Join(member.Argv, "\n")), "\n"))
			if member.Role != manifest.RoleVolume {
				member.Argv = append(member.Argv, fmt.Sprint("--failure-domain=rack-", index+1))
			}
			member.Start()
		}
	}
	s.Manifest.ClusterID = ""
	content, err := json.Marshal(s.Manifest)
	require.NoError(s.b, err)
	require.NoError(s.b, os.WriteFile(s.ManifestPath, []byte(replacer.Replace(string(content))), 0o600))
	s.Manifest, err = manifest.Read(s.ManifestPath)
	require.NoError(s.b, err)
}

func (s *zoneScenario) measureOutage(hitsLeader, losesPower bool) {
	rate := s.measureCapacity() * zoneLoadPercent / 100
	zoneIndex := slices.Index(s.Coordinators, s.WaitForLeader()) % zoneCount
	if !hitsLeader {
		zoneIndex = (zoneIndex + 1) % zoneCount
	}
	isCutOff, members := &s.network.zones[zoneIndex].isCutOff, s.listZoneNodes(zoneIndex)
	load := s.startTimedLoad(rate, steadyDuration+zoneOutageDuration+zoneReturnDuration)
	s.sleepAndReportCPU(steadyDuration-gatewayDrainDuration, "before")
	s.balancer.excludedIndex.Store(int64(zoneIndex))
	time.Sleep(gatewayDrainDuration)
	faultTime := time.Now()
	if isCutOff.Store(true); losesPower {
		testcluster.KillNodes(members...)
	}
	time.Sleep(zoneOutageDuration - time.Since(faultTime))
	returnTime := time.Now()
	if isCutOff.Store(false); losesPower {
		for _, member := range members {
			member.Start()
		}
	}
	s.sleepAndReportCPU(zoneReturnDuration/2, "return")
	s.Gateways[zoneIndex].WaitUntilReady()
	s.balancer.excludedIndex.Store(-1)

	load.waitForEnd()
	load.reportFault(faultTime, zoneOutageDuration)
	load.reportP99(returnTime.Add(-zoneOutageDuration/2), zoneOutageDuration/2, "outage")
	load.reportP99(returnTime, zoneReturnDuration/2, "return")
	load.reportP99(returnTime.Add(zoneReturnDuration/2), zoneReturnDuration/2, "rejoin")
	load.verifyResults()
	s.MustRun("status", "--wait", testcluster.WaitTimeout.String())
}

// balancedStore sends each put and get to a random element of stores, other than that at excludedIndex.
type balancedStore struct {
	bench.Store
	stores        []bench.Store
	excludedIndex atomic.Int64
}

func (s *balancedStore) selectStore() bench.Store {
	for {
		if index := rand.N(len(s.stores)); int64(index) != s.excludedIndex.Load() {
			return s.stores[index]
		}
	}
}

func (s *balancedStore) Put(ctx context.Context, key string, content []byte) error {
	return s.selectStore().Put(ctx, key, content)
}

func (s *balancedStore) Get(ctx context.Context, key string, output io.Writer) (bool, error) {
	return s.selectStore().Get(ctx, key, output)
}
