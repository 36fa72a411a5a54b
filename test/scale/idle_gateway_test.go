//go:build scale

package scale

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/admin/deploy"
	"github.com/zalvora/zalstore/internal/admin/devcluster"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/slot"
	"github.com/zalvora/zalstore/test/testcluster"
)

const (
	stubCellCount      = 16
	volumesPerStubCell = 188
)

var gatewayIdleDuration = flag.Duration("gateway-idle", 20*time.Second, "duration of a measurement of TestIdleGateway")

// stubCells answers what a gateway asks for an anonymous get. Its volumes refuse every read.
type stubCells struct {
	t       *testing.T
	network rpc.Network
	views   []*protocol.View
	// lookupCounts makes each cell's lookups name its volumes in turn.
	lookupCounts [stubCellCount]atomic.Uint32
}

func (s *stubCells) startServer(addHandlers func(*rpc.Server)) (address string) {
	listener, err := s.network.Listen("127.0.0.1:0")
	require.NoError(s.t, err)
	server := rpc.NewServer(slog.New(slog.DiscardHandler))
	addHandlers(server)
	var serving sync.WaitGroup
	s.t.Cleanup(serving.Wait)
	serving.Go(func() { server.Serve(s.t.Context(), listener) })
	return listener.Addr().String()
}

func (s *stubCells) startCell(number int, list *protocol.CellList) {
	unowned := slot.DivideEqually(number, stubCellCount).Complement()
	view := &protocol.View{
		ClusterId: protocol.ClusterID(number + 1), Term: 1, ClusterVersion: protocol.SupportedClusterVersion,
		VolumesVersion: 1, Cell: uint32(number), CellList: list,
		SlotTable: new(protocol.SlotTable).Update(unowned, func(r *protocol.SlotRange) {
			r.Phase = protocol.SlotPhase_SLOT_ABSENT
		}),
	}
	for index := range volumesPerStubCell {
		view.Volumes = append(view.Volumes, &protocol.VolumeRoute{
			VolumeId: protocol.VolumeID(index + 1), IsLive: true, Address: s.startServer(addStubVolumeHandlers),
		})
	}
	for range 3 {
		view.CoordinatorAddresses = append(view.CoordinatorAddresses,
			s.startServer(func(server *rpc.Server) { s.addCoordinatorHandlers(server, view) }))
	}
	view.LeaderAddress, s.views = view.CoordinatorAddresses[0], append(s.views, view)
	list.Cells = append(list.Cells,
		&protocol.CellRecord{Cell: view.Cell, ClusterId: view.ClusterId, CoordinatorAddresses: view.CoordinatorAddresses})
}

func addStubVolumeHandlers(server *rpc.Server) {
	protocol.MethodPollVotes.HandleInline(server, func(
		_ context.Context, _ *protocol.PollVotesRequest, payload *buffer.Buffer,
		reply rpc.Reply[*protocol.PollVotesResponse],
	) {
		payload.Release()
		reply.Send(&protocol.PollVotesResponse{}, nil)
	})
	protocol.MethodRead.Handle(server, func(context.Context, *protocol.ReadRequest) (*protocol.ReadResponse, error) {
		return nil, rpc.ErrOverloaded
	})
}

func (s *stubCells) addCoordinatorHandlers(server *rpc.Server, view *protocol.View) {
	protocol.MethodGetView.Handle(server, func(_ context.Context, request *protocol.ViewRequest) (*protocol.View, error) {
		answer := view.CloneVT()
		if request.VolumesVersion == view.VolumesVersion {
			answer.Volumes = nil
		}
		return answer, nil
	})
	protocol.MethodQuery.Handle(server, func(context.Context, *protocol.Query) (*protocol.QueryResult, error) {
		return &protocol.QueryResult{AccessKeyIndex: &protocol.AccessKeyIndex{Digest: []byte{1}}}, nil
	})
	protocol.MethodReportGateway.Handle(server,
		func(context.Context, *protocol.GatewayReport) (*protocol.GatewayReportResponse, error) {
			return &protocol.GatewayReportResponse{}, nil
		})
	// The name of the bucket ends with the object's size.
	protocol.MethodLookup.Handle(server,
		func(_ context.Context, request *protocol.LookupRequest) (*protocol.LookupResponse, error) {
			size, err := strconv.ParseUint(request.Bucket[len(bucketName):], 10, 32)
			chunk, first := &protocol.Chunk{Size: uint32(size)}, s.lookupCounts[view.Cell].Add(1)
			for index := range uint32(protocol.ReplicaCount) {
				chunk.Replicas = append(chunk.Replicas, &protocol.Replica{
					VolumeId: protocol.VolumeID((first+index)%volumesPerStubCell + 1), TransactionId: protocol.TransactionID(first),
				})
			}
			return &protocol.LookupResponse{
				Object: &protocol.Object{Size: size}, RangeLength: size, Chunks: []*protocol.Chunk{chunk}, IsPublic: true,
			}, err
		})
}

// TestIdleGateway measures a gateway beside 16 cells and 3,008 volumes, before and after it has read from every volume.
func TestIdleGateway(t *testing.T) {
	secret := rpc.GenerateSecret()
	config := devcluster.Config{Layout: devcluster.DefaultLayout, Directory: t.TempDir(), Executable: getExecutable(t)}
	_, err := deploy.WriteSecretFiles(config.Directory, secret)
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(filepath.Join(config.Directory, "logs"), 0o700))
	network, err := rpc.NewTLSNetwork(secret)
	require.NoError(t, err)
	cells, list := &stubCells{t: t, network: network}, &protocol.CellList{Revision: 1}
	for number := range stubCellCount {
		cells.startCell(number, list)
	}
	gateway := testcluster.NewNode(t, config.DescribeNode(manifest.RoleGateway, 1,
		testcluster.ReservePorts(t, devcluster.PortsPerNode), cells.views[0].CoordinatorAddresses))
	t.Cleanup(gateway.Kill)
	gateway.Start()
	gateway.WaitUntilReady()

	results, nodes := resultTable{t: t, fileName: "idle-gateway.csv"}, []*testcluster.Node{gateway}
	// Small and large reads use different connections.
	for _, objectBytes := range []int{0, 4 << 10, 400 << 10} {
		if objectBytes > 0 {
			sendGets(t, fmt.Sprintf("http://%s/%s%d/", gateway.Address, bucketName, objectBytes))
		}
		time.Sleep(protocol.RefusalDeadline)
		before := readUsage(t, nodes)
		time.Sleep(*gatewayIdleDuration)
		after := readUsage(t, nodes)
		process, err := procfs.NewProc(gateway.PID)
		require.NoError(t, err)
		descriptorCount, err := process.FileDescriptorsLen()
		require.NoError(t, err)
		results.addRow([]column{
			{"last_read_bytes", float64(objectBytes)}, {"descriptors", float64(descriptorCount)},
			{"resident_mib", after.residentBytes / mebibyte},
			{"core_percent", 100 * (after.cpuSeconds - before.cpuSeconds) / gatewayIdleDuration.Seconds()},
		})
	}
}

// sendGets sends enough gets to name nearly every volume. They fail, because no stub has content.
func sendGets(t *testing.T, urlPrefix string) {
	var group errgroup.Group
	group.SetLimit(32)
	for index := range 5 * stubCellCount * volumesPerStubCell / 4 {
		group.Go(func() error {
			response, err := http.Get(fmt.Sprint(urlPrefix, index))
			if err == nil && (response.Body.Close() != nil || response.StatusCode != http.StatusServiceUnavailable) {
				err = fmt.Errorf("status is %s, expected 503", response.Status)
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
}
