package main

import (
	"context"
	"net"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/setting"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/volume"
)

// defaultReadCacheDivisor is the ratio of the memory to the default read cache. It leaves room for a volume per disk.
const defaultReadCacheDivisor = 64

func newVolumeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "volume",
		Short: "Run a volume server, or drain and remove one",
		Long: `Run a volume server, which stores replicas on one disk.

A new volume joins the cluster by starting. Its share of new objects follows its
free space, and volumes that are over 80% full move replicas to it.`,
		Example: `  zalstore volume --cluster /etc/zalstore/cluster.json --data-dir /mnt/ssd1/zalstore \
    --listen store-17.example.com:7200 --failure-domain rack-3`,
		Args: cobra.NoArgs,
	}
	node := addNodeFlags(command, "127.0.0.1:7200", 16<<20)
	node.addStorageFlags(command)
	config := volume.Config{WriteCacheBytes: 256 << 20, ReadCacheBytes: getMemoryBytes() / defaultReadCacheDivisor}
	config.Release = getVersion()
	flags := command.Flags()
	flags.StringVar(&config.Name, "name", "", "`name` shown to operators (default the advertised address)")
	flags.StringVar(&config.FailureDomain, "failure-domain", "",
		"`name` of the zone, rack or machine; an object's replicas are in distinct domains (default the advertised host)")
	flags.Var((*setting.ByteSize)(&config.CapacityBytes), "capacity",
		"disk space to use at most (default the whole file system)")
	flags.Var(setting.NewMemorySize(&config.WriteCacheBytes), "write-cache-size",
		"memory that serves reads of the latest writes, which are also on disk")
	flags.Var(setting.NewMemorySize(&config.ReadCacheBytes), "read-cache-size",
		"memory for popular replicas above 64 KiB, which bypass the page cache")
	flags.Lookup("read-cache-size").DefValue = "1/64 of the memory"
	flags.Var((*setting.ClusterID)(&config.MoveToClusterID), "move-to-cluster",
		"`ID` that 'zalstore restore' or 'recover' printed; moves the volume there with all its replicas")
	flags.Var((*setting.ClusterID)(&config.LostRootKey), "lost-root-key",
		"`hash` of a root key that is lost for good; the volume then joins a cluster that cannot decrypt its replicas")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if config.CapacityBytes > 0 && config.CapacityBytes < setting.MinBytes {
			return newUsageError("--capacity is %d bytes, expected at least 1MiB; add a unit, as in 12TB", config.CapacityBytes)
		}
		if config.AdvertiseAddress, err = node.getAdvertiseAddress(); err != nil {
			return err
		}
		if config.FailureDomain == "" {
			config.FailureDomain, _, _ = net.SplitHostPort(config.AdvertiseAddress)
		}
		if err := protocol.ValidateFailureDomain(config.FailureDomain); err != nil {
			return newUsageError("--failure-domain: %v", err)
		}
		config.DataDirectory, config.ListenAddress = node.dataDirectory, node.listenAddress
		return node.runNode(command.Context(), func(ctx context.Context, environment nodeEnvironment) error {
			config.Network = environment.network
			config.Coordinators = environment.coordinators
			config.Logger = environment.logger
			config.Registerer, config.SetReadiness = environment.monitor.Registry, environment.monitor.SetReadiness
			return volume.Run(ctx, config)
		})
	}
	command.AddCommand(newVolumeListCommand(node.cluster), newVolumeDrainCommand(node.cluster),
		newVolumeRemoveCommand(node.cluster), newVolumeDismissCommand(node.cluster),
		newVolumeMaintenanceCommand(node.cluster), newVolumeSetupCommand())
	return command
}
