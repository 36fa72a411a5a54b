package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/setting"
	"github.com/zalvora/zalstore/internal/admin/devcluster"
	"github.com/zalvora/zalstore/internal/base/manifest"
)

func newDevCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a whole cluster on this machine",
		Long: `Run a whole cluster on 127.0.0.1, one process per node, until SIGINT or SIGTERM.

Once a put would succeed, DIR/cluster.json holds the S3 endpoints, an access key
and every node's pid, command line, log file and metrics URL; --json also prints it.
A node that exits is reported and not restarted; run its command line to restart it.

An existing DIR is reopened with its stored counts and ports. Volumes, gateways
and cells can be added to it. A new cluster divides its slots equally among its
cells, and an added cell has none until 'zalstore cell move'.

The ZALSTORE_* variables of node flags, such as ZALSTORE_DELETION_GRACE, are added
to the nodes' command lines, except those that set addresses, names or paths.`,
		Example: `  zalstore dev
  zalstore dev --dir /tmp/large --coordinators 5 --volumes 300 --failure-domains 15`,
		Args: cobra.NoArgs,
	}
	log, output := addLogFlags(command), console.AddJSONFlag(command)
	config := devcluster.Config{Layout: devcluster.DefaultLayout}
	flags := command.Flags()
	flags.StringVar(&config.Directory, "dir", defaultDevDirectory, "`DIR` for data, logs, secrets and the manifest")
	layoutFlags := []struct {
		value       *int
		name, usage string
	}{
		{&config.CellCount, "cells", "number of cells, each with its own coordinators and volumes"},
		{&config.CoordinatorCount, "coordinators", "number of coordinators per cell: 1, 3 or 5"},
		{&config.VolumeCount, "volumes", "number of volumes per cell, at least 3"},
		{&config.GatewayCount, "gateways", "number of S3 gateways"},
		{
			&config.FailureDomainCount, "failure-domains",
			"number of failure domains to spread the volumes over (default one per volume)",
		},
		{&config.BasePort, "base-port", "S3 port of the first gateway; each node uses 2 ports from here up"},
	}
	for _, flag := range layoutFlags {
		flags.IntVar(flag.value, flag.name, *flag.value, flag.usage)
	}
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if config.CellCount == 0 {
			return newUsageError("--cells is 0, expected at least 1")
		}
		if err := config.Validate(); err != nil {
			return usageError{err}
		}
		for _, flag := range layoutFlags {
			if !flags.Changed(flag.name) {
				*flag.value = 0 // Selects the stored value of a reopened cluster.
			}
		}
		if config.Logger, err = log.installLogger(os.Stderr); err != nil {
			return err
		}
		if config.Executable, err = os.Executable(); err != nil {
			return err
		}
		if config.NodeFlags, err = getInheritedNodeFlags(command); err != nil {
			return usageError{err}
		}
		config.OnReady = func(path string, cluster *manifest.Manifest) {
			if !output.IsJSON {
				printDevInstructions(command.OutOrStdout(), path, cluster)
			} else if err := output.PrintJSON(cluster); err != nil {
				config.Logger.Warn("cannot print the manifest", "error", err)
			}
		}
		return devcluster.Run(command.Context(), config)
	}
	return command
}

// getInheritedNodeFlags returns the flags of each role that dev's own flags or the environment set.
func getInheritedNodeFlags(dev *cobra.Command) (map[manifest.Role]map[string]string, error) {
	nodeFlags := make(map[manifest.Role]map[string]string)
	for _, command := range []*cobra.Command{newCoordinatorCommand(), newVolumeCommand(), newGatewayCommand()} {
		if err := setting.ApplyEnvironment(command.Flags()); err != nil {
			return nil, err
		}
		values := setting.ReadEnvironment(command.Flags())
		for _, name := range []string{"log-level", "log-format"} {
			if flag := dev.Flag(name); flag.Changed {
				values[name] = flag.Value.String()
			}
		}
		nodeFlags[manifest.Role(command.Name())] = values
	}
	return nodeFlags, nil
}
