package main

import (
	"context"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/chunkcipher"
)

func newRotateDataKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate-data-key",
		Short: "Encrypt new writes with a new data key",
		Long: `Encrypt every write that begins afterwards with a new data key. Stored objects keep
their keys and stay readable. This does not help if the root key has leaked.`,
		Args: cobra.NoArgs,
	}
	cluster, output := addClusterFlags(command), console.AddJSONFlag(command)
	command.RunE = cluster.withCellList(func(ctx context.Context, cells operator.CellList, _ []string) error {
		generation, err := cells[0].RotateDataKey(ctx)
		if err != nil {
			return err
		}
		return output.PrintLine(map[string]uint32{"data_key_generation": generation}, "New writes use data key %d",
			generation)
	})
	return command
}

// findRootKeyPath returns path or, if that is empty, the root key's file beside the cluster secret.
func (f *clusterFlags) findRootKeyPath(path string) (string, error) {
	if path != "" {
		return path, nil
	}
	cluster, err := f.loadManifest()
	if err != nil {
		return "", err
	}
	return filepath.Join(filepath.Dir(cluster.SecretFile), chunkcipher.RootKeyFileName), nil
}
