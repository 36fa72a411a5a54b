package volume

import (
	"context"
	"errors"
	"fmt"
	"net"

	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/chunkstore"
	"github.com/zalvora/zalstore/internal/consensus/witness"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/volume/cluster"
)

// recoverIdentityAsWitness serves the witness register during recoverIdentity, because the election of a leader may
// need it (R16). It closes listener.
func recoverIdentityAsWitness(ctx context.Context, config Config, listener net.Listener) error {
	defer listener.Close()
	register, err := witness.Open(config.FS, config.DataDirectory)
	if err != nil {
		return err
	}
	unready := protocol.Errorf(protocol.Code_UNAVAILABLE, "the volume has lost its identity, and is asking the leader")
	config.SetReadiness(unready)
	register.CheckEnrollment = func(protocol.ClusterID) error { return unready }
	server := rpc.NewServer(config.Logger)
	server.SetIdentity(config.AdvertiseAddress, nil)
	register.Serve(server)
	ctx, stopServices := context.WithCancel(ctx)
	services, ctx := errgroup.WithContext(ctx)
	services.Go(func() error { return register.Run(ctx) })
	startService(ctx, services, func(ctx context.Context) { server.Serve(ctx, listener) })
	err = recoverIdentity(ctx, config)
	stopServices()
	return errors.Join(err, services.Wait())
}

// recoverIdentity stores the identity of the volume that had this address and one of these replicas. Another of that
// replica's disks would match too if it had taken the address, so the volume retains all replicas and is audited (R7).
func recoverIdentity(ctx context.Context, config Config) error {
	store, err := chunkstore.Open(ctx, chunkstore.Options{
		FS: config.FS, Directory: config.FS.PathJoin(config.DataDirectory, StoreDirectoryName),
		SegmentBytes: config.SegmentBytes, Reserve: config.reserve, Logger: config.Logger,
	})
	if err != nil {
		return err
	}
	recovered, err := requestIdentity(ctx, config, store)
	if err = errors.Join(err, store.Close()); err != nil {
		return err
	}
	config.Logger.Error("the lost identity was recovered; all replicas are retained")
	return cluster.StoreRecoveredIdentity(config.getDirectory(), recovered)
}

func requestIdentity(
	ctx context.Context, config Config, store *chunkstore.Store,
) (*protocol.RegisterResponse, error) {
	client := rpc.NewClient(config.Network)
	defer client.Close()
	router := routing.New(client, config.Coordinators)
	defer router.Close()
	for lastID := protocol.TransactionID(0); ; {
		request := &protocol.IdentifyDiskRequest{Address: config.AdvertiseAddress, Replicas: listOwnersAfter(store, lastID)}
		if len(request.Replicas) == 0 {
			return nil, fmt.Errorf("the metadata lists none of its replicas on a volume at %q", request.Address)
		}
		callContext, cancel := context.WithTimeout(ctx, cluster.CoordinatorCallTimeout)
		response, err := routing.CallLeader(callContext, router, protocol.MethodIdentifyDisk, request)
		cancel()
		if code := protocol.GetCode(err); code == protocol.Code_UNAVAILABLE || code == protocol.Code_OUTCOME_UNKNOWN {
			config.Logger.Warn("waiting for the leader to identify this disk", "error", err)
			if async.Sleep(ctx, protocol.HeartbeatInterval) {
				continue
			}
		}
		if err != nil {
			return nil, err
		}
		if response.Volume != nil {
			return response, nil
		}
		lastID = request.Replicas[len(request.Replicas)-1].TransactionId
	}
}

func listOwnersAfter(store *chunkstore.Store, lastID protocol.TransactionID) (replicas []*protocol.OwnedReplica) {
	for entry := range store.IterateReplicas(lastID + 1) {
		if description, err := store.Describe(entry.TransactionID); err == nil {
			replicas = append(replicas, &protocol.OwnedReplica{TransactionId: entry.TransactionID, Owner: description.Owner})
		}
		if len(replicas) == resolveBatchReplicas {
			break
		}
	}
	return replicas
}
