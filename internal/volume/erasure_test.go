package volume_test

import (
	"fmt"
	"log/slog"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

// fakeVoter answers ConfirmErasure with answer. The coordinator's mutex guards its fields.
type fakeVoter struct {
	answer      *protocol.ConfirmErasureResponse
	lastRequest *protocol.ConfirmErasureRequest
}

func (v *fakeVoter) confirmErasure(request *protocol.ConfirmErasureRequest) (*protocol.ConfirmErasureResponse, error) {
	v.lastRequest = request
	return v.answer, nil
}

// runWithVoters is runWithVolume for a cluster of version 1, whose 3 voters at first confirm nothing.
func runWithVoters(t *testing.T, test func(*testing.T, *fakeCoordinator, []*fakeVoter, *testVolume)) {
	synctest.Test(t, func(t *testing.T) {
		c, addresses := startCoordinator(t), []string{"voter-0:1", "voter-1:1", "voter-2:1"}
		var voters []*fakeVoter
		var serving sync.WaitGroup
		t.Cleanup(serving.Wait)
		for index, address := range addresses {
			voters = append(voters, &fakeVoter{answer: &protocol.ConfirmErasureResponse{
				ClusterId: testClusterID, Address: address, VoterAddresses: addresses,
			}})
			listener, err := c.fabric.NewHost(fmt.Sprint("voter-", index)).Listen(address)
			require.NoError(t, err)
			server := rpc.NewServer(slog.New(slog.DiscardHandler))
			handleLocked(c, server, protocol.MethodConfirmErasure, voters[index].confirmErasure)
			serving.Go(func() { server.Serve(t.Context(), listener) })
		}
		c.setHeartbeatAdditions(&protocol.HeartbeatResponse{Mark: newMark(5), VoterAddresses: addresses})
		test(t, c, voters, c.startVolume(1, disktest.New()))
	})
}

func newMark(index uint64) *protocol.Mark {
	return &protocol.Mark{ClusterId: testClusterID, TermId: 7, Index: index}
}

func (c *fakeCoordinator) setHeartbeatAdditions(additions *protocol.HeartbeatResponse) {
	c.withState(func(state *coordinatorState) { state.heartbeatAdditions = additions })
}

func TestErasureNeedsAMajorityOfDistinctVoters(t *testing.T) {
	secondVoterChanges := map[string]func(*protocol.ConfirmErasureResponse){
		"disagrees":             func(a *protocol.ConfirmErasureResponse) { a.ErasableTransactionIds = nil },
		"is the first":          func(a *protocol.ConfirmErasureResponse) { a.Address = "voter-0:1" },
		"is no voter":           func(a *protocol.ConfirmErasureResponse) { a.Address = "learner:1" },
		"is in another cluster": func(a *protocol.ConfirmErasureResponse) { a.ClusterId++ },
		"knows only itself":     func(a *protocol.ConfirmErasureResponse) { a.VoterAddresses = []string{a.Address} },
	}
	for name, change := range secondVoterChanges {
		t.Run(name, func(t *testing.T) {
			runWithVoters(t, func(t *testing.T, c *fakeCoordinator, voters []*fakeVoter, v *testVolume) {
				v.commitReplica(1)
				v.commitReplica(2)
				v.mustStage(3)
				c.setResolution(2, protocol.Resolution_RESOLUTION_DEAD)
				c.setResolution(3, protocol.Resolution_RESOLUTION_DEAD)
				deleteQueued := func() error {
					_, err := protocol.MethodDeleteReplicas.Call(t.Context(), v.peer, &protocol.DeleteReplicasRequest{
						ClusterId: testClusterID, VolumeId: 1, TransactionIds: []protocol.TransactionID{1},
						QueueRanges: []*protocol.QueueRange{{End: 1}},
					})
					return err
				}
				c.withState(func(*coordinatorState) {
					voters[0].answer.ErasableTransactionIds = []protocol.TransactionID{1, 1, 2, 2, 3, 3}
					voters[1].answer = voters[0].answer.CloneVT()
					voters[1].answer.Address = "voter-1:1"
					change(voters[1].answer)
				})
				requireCode(t, protocol.Code_UNAVAILABLE, deleteQueued())
				requireCode(t, protocol.Code_UNAVAILABLE, v.deleteReplicas(testClusterID, 2))
				time.Sleep(2 * time.Minute)
				v.requireReplicaCounts(1, 2)

				c.fabric.Isolate("voter-1")
				c.withState(func(*coordinatorState) {
					voters[2].answer.ErasableTransactionIds = []protocol.TransactionID{1, 2, 3}
				})
				require.NoError(t, deleteQueued())
				require.NoError(t, v.deleteReplicas(testClusterID, 2))
				time.Sleep(time.Minute)
				v.requireReplicaCounts(0, 0)
			})
		})
	}
}

func TestMarkIsDurableAndGoesToEveryVoter(t *testing.T) {
	runWithVoters(t, func(t *testing.T, c *fakeCoordinator, voters []*fakeVoter, v *testVolume) {
		v.commitReplica(1)
		require.Error(t, v.deleteReplicas(testClusterID, 1))
		c.withState(func(*coordinatorState) {
			for _, voter := range voters {
				require.True(t, newMark(5).EqualVT(voter.lastRequest.Mark))
			}
		})

		// The coordinators are rolled back to before the raise, and the volume restarts.
		c.setHeartbeatAdditions(nil)
		v = c.startVolume(1, v.losePower())
		require.True(t, newMark(5).EqualVT(c.getLastHeartbeat().Mark))
		requireCode(t, protocol.Code_UNAVAILABLE, v.deleteReplicas(testClusterID, 1))
		require.NoError(t, v.tryRead(1))
	})
}

func TestRemovalErasesTheStoreOnlyWithAMajority(t *testing.T) {
	runWithVoters(t, func(t *testing.T, c *fakeCoordinator, voters []*fakeVoter, v *testVolume) {
		v.commitReplica(1)
		c.withState(func(*coordinatorState) { voters[0].answer.IsRemoved = true })
		c.updateVolumes(func(logged *protocol.Volume) {
			logged.State, logged.Epoch = protocol.VolumeState_VOLUME_REMOVED, logged.Epoch+1
		})
		time.Sleep(time.Minute)
		require.NoError(t, v.tryRead(1))

		c.withState(func(*coordinatorState) { voters[2].answer.IsRemoved = true })
		time.Sleep(time.Minute)
		require.ErrorContains(t, v.stop(), "has erased its replicas")
		_, err := v.fs.Crash(nil).Stat(firstSegmentPath)
		require.ErrorIs(t, err, os.ErrNotExist)
	})
}

func TestRemovalErasesNeitherAVolumeThatIsAheadNorAnotherDisk(t *testing.T) {
	for name, change := range map[string]func(*protocol.Volume){
		"ahead":        func(logged *protocol.Volume) { logged.MarkState = protocol.MarkState_MARK_AHEAD },
		"another disk": func(logged *protocol.Volume) { logged.DiskId = []byte("another") },
	} {
		t.Run(name, func(t *testing.T) {
			runWithVoters(t, func(t *testing.T, c *fakeCoordinator, voters []*fakeVoter, v *testVolume) {
				v.commitReplica(1)
				c.updateVolumes(func(logged *protocol.Volume) {
					change(logged)
					logged.State = protocol.VolumeState_VOLUME_REMOVED
					for _, voter := range voters {
						voter.answer.IsRemoved = true
					}
				})
				time.Sleep(time.Minute)
				_ = v.stop() // A volume that is ahead has ended with an error.
				_, err := v.fs.Stat(firstSegmentPath)
				require.NoError(t, err)
			})
		})
	}
}

func TestStageOfADistantTermIsRefused(t *testing.T) {
	runWithVolume(t, func(t *testing.T, _ *fakeCoordinator, v *testVolume) {
		require.ErrorContains(t, v.tryStage(protocol.NewTransactionID(protocol.MaxTerm, 1)), "expected at most")
		v.mustStage(protocol.NewTransactionID(100, 1))
	})
}
