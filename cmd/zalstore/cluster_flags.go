package main

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
)

const defaultDevDirectory = "zalstore-dev"

// clusterFlags select the cluster that a command connects to or joins.
type clusterFlags struct {
	manifestPath string
	coordinators []string
	secretFile   string
}

func addClusterFlags(command *cobra.Command) *clusterFlags {
	var f clusterFlags
	flags := command.PersistentFlags()
	flags.StringVar(&f.manifestPath, "cluster", "",
		"cluster manifest `file` from 'zalstore dev' or 'zalstore init' (default ./"+
			defaultDevDirectory+"/"+manifest.FileName+")")
	flags.StringSliceVar(&f.coordinators, "coordinator-addresses", nil,
		"comma-separated `host:port` list; overrides the manifest")
	flags.StringVar(&f.secretFile, "secret-file", "", "`file` that holds the cluster secret; overrides the manifest")
	return &f
}

func (f *clusterFlags) getManifestPath() string {
	return cmp.Or(f.manifestPath, filepath.Join(defaultDevDirectory, manifest.FileName))
}

// loadManifest returns the selected manifest with the overriding flags applied. The default manifest is read only
// if no coordinators are given, so that its secret is never offered to another cluster.
func (f *clusterFlags) loadManifest() (*manifest.Manifest, error) {
	if len(f.coordinators) > 0 && (f.manifestPath == "" || f.secretFile != "") {
		pins, err := f.readOverriddenPins()
		pins.Coordinators, pins.SecretFile = f.coordinators, f.secretFile
		return &pins, err
	}
	cluster, err := manifest.Read(f.getManifestPath())
	if f.manifestPath == "" && errors.Is(err, fs.ErrNotExist) {
		return nil, newUsageError("no cluster selected: pass --cluster, set ZALSTORE_CLUSTER or run 'zalstore dev' in " +
			"this directory")
	}
	if err != nil {
		return nil, err
	}
	if len(f.coordinators) > 0 {
		cluster.Coordinators = f.coordinators
	}
	cluster.SecretFile = cmp.Or(f.secretFile, cluster.SecretFile)
	return cluster, nil
}

// readOverriddenPins returns the IDs of a manifest whose other fields the flags replace, so it may be absent.
func (f *clusterFlags) readOverriddenPins() (manifest.Manifest, error) {
	if f.manifestPath == "" {
		return manifest.Manifest{}, nil
	}
	cluster, err := manifest.Read(f.manifestPath)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return manifest.Manifest{}, nil
	case err != nil:
		return manifest.Manifest{}, err
	}
	return manifest.Manifest{ClusterID: cluster.ClusterID, DeploymentID: cluster.DeploymentID}, nil
}

// clusterAccess is what a process needs to call the nodes of a cluster.
type clusterAccess struct {
	coordinators []string
	secret       rpc.Secret
	// clusterID is 0 unless the manifest has one.
	clusterID protocol.ClusterID
	// deploymentID is empty unless the manifest has one.
	deploymentID string
	// otherCells holds the further cells that the manifest names.
	otherCells []manifest.Cell
}

// configureClient makes config connect to the cluster.
func (a clusterAccess) configureClient(config client.Config) client.Config {
	config.Coordinators, config.Secret = a.coordinators, client.NewSecret(a.secret.Encode())
	config.DeploymentID = a.deploymentID
	if a.clusterID != 0 {
		config.ClusterID = protocol.FormatClusterID(a.clusterID)
	}
	if len(config.OtherCells) == 0 {
		for _, cell := range a.otherCells {
			config.OtherCells = append(config.OtherCells, client.CellConfig(cell))
		}
	}
	return config
}

// newOperator returns an administrative client of the cluster, which the caller must close.
func (a clusterAccess) newOperator(network rpc.Network) *operator.Client {
	admin := operator.NewClient(network, a.coordinators)
	admin.Router.PinCluster(a.clusterID)
	admin.Router.PinDeployment(a.deploymentID)
	return admin
}

// newCells returns an administrative client of all cells, which the caller must close.
func (a clusterAccess) newCells(network rpc.Network) (*operator.Cells, error) {
	seeds, err := a.listSeeds()
	if err != nil {
		return nil, err
	}
	return operator.NewCells(network, seeds), nil
}

func (a clusterAccess) listSeeds() ([]routing.Seed, error) {
	seeds := []routing.Seed{{Addresses: a.coordinators, ClusterID: a.clusterID, DeploymentID: a.deploymentID}}
	for _, cell := range a.otherCells {
		seed, err := routing.ParseSeed(cell.Number, cell.Coordinators, cell.ClusterID)
		if err != nil {
			return nil, newUsageError("cell %d of the --cluster file: %w", cell.Number, err)
		}
		seeds = append(seeds, seed)
	}
	return seeds, nil
}

func (f *clusterFlags) loadAccess() (clusterAccess, error) {
	cluster, err := f.loadManifest()
	if err != nil {
		return clusterAccess{}, err
	}
	if len(cluster.Coordinators) == 0 {
		return clusterAccess{},
			newUsageError(`no coordinators: pass --coordinator-addresses, or a --cluster file with "coordinators"`)
	}
	if cluster.SecretFile == "" {
		return clusterAccess{}, newUsageError(`no cluster secret: pass --secret-file, or a --cluster file with "secret_file"`)
	}
	coordinators, err := parseCoordinatorAddresses(cluster.Coordinators)
	if err != nil {
		return clusterAccess{}, err
	}
	access := clusterAccess{
		coordinators: coordinators, deploymentID: cluster.DeploymentID, otherCells: cluster.ListOtherCells(),
	}
	if cluster.ClusterID != "" {
		if access.clusterID, err = protocol.ParseClusterID(cluster.ClusterID); err != nil {
			return clusterAccess{}, newUsageError(`"cluster_id" of the --cluster file is %q, %w`, cluster.ClusterID, err)
		}
	}
	access.secret, err = rpc.ReadSecretFile(cluster.SecretFile)
	return access, err
}

type runFunction = func(command *cobra.Command, arguments []string) error

// withStore adapts run to cobra, and gives it a client of the selected cluster.
func (f *clusterFlags) withStore(
	run func(ctx context.Context, store *client.Client, arguments []string) error,
) runFunction {
	return func(command *cobra.Command, arguments []string) error {
		access, err := f.loadAccess()
		if err != nil {
			return err
		}
		store, err := client.New(access.configureClient(client.Config{CacheBytes: client.CacheDisabled}))
		if err != nil {
			return err
		}
		defer store.Close()
		return run(command.Context(), store, arguments)
	}
}

// withBucket is withStore for a command whose first argument is a bucket.
func (f *clusterFlags) withBucket(run func(context.Context, *client.Client, string) error) runFunction {
	return f.withStore(func(ctx context.Context, store *client.Client, arguments []string) error {
		bucket, err := parseBucketPath(arguments[0])
		if err != nil {
			return err
		}
		return run(ctx, store, bucket)
	})
}

// withNetwork adapts run to cobra, and gives it the network of the selected cluster.
func (f *clusterFlags) withNetwork(
	run func(ctx context.Context, network rpc.Network, access clusterAccess, arguments []string) error,
) runFunction {
	return func(command *cobra.Command, arguments []string) error {
		access, err := f.loadAccess()
		if err != nil {
			return err
		}
		network, err := rpc.NewTLSNetwork(access.secret)
		if err != nil {
			return err
		}
		return run(command.Context(), network, access, arguments)
	}
}

// withOperator adapts run to cobra, and gives it an administrative client of the configured coordinators.
func (f *clusterFlags) withOperator(
	run func(ctx context.Context, admin *operator.Client, arguments []string) error,
) runFunction {
	return f.withNetwork(func(ctx context.Context, network rpc.Network, access clusterAccess, arguments []string) error {
		admin := access.newOperator(network)
		defer admin.Close()
		return run(ctx, admin, arguments)
	})
}

// withAllCells is withOperator for a command that spans the cells.
func (f *clusterFlags) withAllCells(
	run func(ctx context.Context, cells *operator.Cells, arguments []string) error,
) runFunction {
	return f.withNetwork(func(ctx context.Context, network rpc.Network, access clusterAccess, arguments []string) error {
		cells, err := access.newCells(network)
		if err != nil {
			return err
		}
		defer cells.Close()
		return run(ctx, cells, arguments)
	})
}
