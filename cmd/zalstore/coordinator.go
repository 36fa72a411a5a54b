package main

import (
	"context"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/setting"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/admin/statuspage"
	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

func newCoordinatorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "coordinator",
		Short: "Run a coordinator, or change the coordinator group",
		Long: `Run a coordinator: one of 3 or 5 nodes that replicate the key metadata with Raft.

A new cluster forms once every listed coordinator is running. A coordinator whose
address is not listed waits for 'zalstore coordinator add'. SIGTERM hands over
leadership first. The status page is at / on --metrics-listen.`,
		Example: `  zalstore coordinator --cluster /etc/zalstore/cluster.json \
    --data-dir /var/lib/zalstore/coordinator --listen meta-1.example.com:7100`,
		Args: cobra.NoArgs,
	}
	node := addNodeFlags(command, "127.0.0.1:7100", 64<<20)
	node.addStorageFlags(command)
	config := coordinator.Config{
		CacheBytes:    metadata.ComputeCacheBytes(getMemoryBytes()),
		DeletionGrace: protocol.DefaultDeletionGrace, VolumeLostTimeout: protocol.DefaultVolumeLostTimeout,
	}
	flags := command.Flags()
	flags.Var(setting.NewMemorySize(&config.CacheBytes), "metadata-cache-size", "memory for cached metadata")
	flags.Lookup("metadata-cache-size").DefValue = "1/8 of the memory, at least 1 GiB"
	flags.Var(setting.NewBoundedDuration(&config.DeletionGrace, time.Millisecond), "deletion-grace",
		"time that a download has to finish after its object is deleted or overwritten")
	flags.Var(setting.NewBoundedDuration(&config.VolumeLostTimeout, protocol.HeartbeatTimeout), "volume-lost-timeout",
		"time that a volume may be down before its replicas are copied elsewhere")
	flags.Var((*setting.FailureDomain)(&config.FailureDomain), "failure-domain",
		"`name` of the zone or rack; status warns if the loss of one would stop the cluster")
	rootKeyPath := flags.String("root-key-file", "",
		"`file` with the root key of a new cluster, which otherwise gets a random one")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if *rootKeyPath != "" {
			if config.RootKey, err = chunkcipher.ReadRootKeyFile(*rootKeyPath); err != nil {
				return err
			}
		}
		if config.AdvertiseAddress, err = node.getAdvertiseAddress(); err != nil {
			return err
		}
		config.DataDirectory, config.ListenAddress = node.dataDirectory, node.listenAddress
		// Linux frees the heap of a killed leader before it closes the sockets from which the followers learn of the exit.
		// That takes 17 times as long in small pages (journal/leader-exit.md).
		node.heap.HugePageBytes = 2 * max(config.CacheBytes, metadata.DefaultCacheBytes)
		return node.runNode(command.Context(), func(ctx context.Context, environment nodeEnvironment) error {
			if config.DeletionGrace < time.Second {
				environment.logger.Warn("downloads of a deleted or overwritten object will be cut; is the unit of "+
					"--deletion-grace right?", "deletion_grace", config.DeletionGrace)
			}
			config.Network, config.Peers, config.Logger = environment.network, environment.coordinators, environment.logger
			config.Registerer, config.SetReadiness = environment.monitor.Registry, environment.monitor.SetReadiness
			// The status page finds the leader through this coordinator even if all configured ones get replaced.
			addresses := slices.Sorted(slices.Values(append([]string{config.AdvertiseAddress}, environment.coordinators...)))
			cells := operator.NewCells(environment.network, []routing.Seed{{Addresses: slices.Compact(addresses)}})
			defer cells.Close()
			environment.monitor.HandleProtected("GET /{$}", statuspage.NewHandler(cells.ProbeFirstCell))
			environment.monitor.HandleProtected("GET /targets", statuspage.NewTargetsHandler(
				cells.GetFirstCell().GetReport, cells.FormatFirstCellNumber))
			config.DeploymentID, config.ConfiguredClusterID = environment.deploymentID, environment.clusterID
			config.Release = getVersion()
			requestLogger, logWriter := node.log.startRequestLogger(environment)
			defer logWriter.Close()
			config.RequestLogger, config.WriteThroughLog = requestLogger, logWriter.WriteThrough
			return coordinator.Run(ctx, config)
		})
	}
	command.AddCommand(newCoordinatorAddCommand(node.cluster), newCoordinatorRemoveCommand(node.cluster),
		newCoordinatorReplaceCommand(node.cluster), newTransferLeadershipCommand(node.cluster),
		newCoordinatorResumeCommand(node.cluster))
	return command
}
