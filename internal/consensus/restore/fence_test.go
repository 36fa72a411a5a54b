package restore

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/consensus/witness"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

func TestFenceCoversAVolumeThatTheOldLeaderEnrollsMeanwhile(t *testing.T) {
	const oldClusterID, newClusterID = 1, 2
	synctest.Test(t, func(t *testing.T) {
		fabric, addresses := rpctest.NewFabric(), []string{"volume", "witness"}
		var registers []*witness.Witness
		for _, address := range addresses {
			listener, err := fabric.NewHost(address).Listen(address)
			require.NoError(t, err)
			register, err := witness.Open(disktest.New(), "/")
			require.NoError(t, err)
			server := rpc.NewServer(slog.New(slog.DiscardHandler))
			register.Serve(server)
			go func() { _ = register.Run(t.Context()) }()
			go server.Serve(t.Context(), listener)
			registers = append(registers, register)
		}
		client := rpc.NewClient(fabric.NewHost("operator"))
		defer client.Close()
		successor := &Successor{ClusterID: newClusterID, config: Config{Client: client}, targets: fenceTargets{
			addresses: addresses, ownAddresses: addresses, witnessSets: [][]string{{"witness"}},
		}}
		fabric.SetDelay("operator", "witness", 200*time.Millisecond)
		result := make(chan error, 1)
		go func() { result <- successor.Fence(t.Context(), true) }()
		time.Sleep(100 * time.Millisecond)
		require.EqualValues(t, newClusterID, registers[0].GetClusterID())
		_, err := consensuspb.MethodEnrollWitness.Call(t.Context(), client.GetPeer("volume"),
			&consensuspb.EnrollWitnessRequest{ClusterId: oldClusterID})
		require.NoError(t, err)

		require.NoError(t, <-result)
		require.EqualValues(t, newClusterID, registers[0].GetClusterID())
	})
}
