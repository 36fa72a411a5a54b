package main

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/admin/operator"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the cluster's health, coordinators and volumes",
		Long: `Show the cluster's health, coordinators and volumes.

A cluster is healthy if every coordinator has caught up, every volume is writable
or draining and answers at its address, and every chunk has 3 available replicas.
Any one node may then stop. The exit code is 0 only if the cluster is healthy;
warnings do not change it.

With several cells, it adds them up, and checks that each slot has one owner.`,
		Example: `  zalstore status
  systemctl restart zalstore-coordinator@1 && zalstore status --wait 5m   # one step of a rolling restart`,
		Args: cobra.NoArgs,
	}
	cluster, output := addClusterFlags(command), console.AddJSONFlag(command)
	timeout := command.Flags().Duration("wait", 0, "wait this long for the cluster to be healthy, and fail if it is not")
	selection := cluster.addCellFlag(command, "show only the cell with this `number`")
	printReport := func(ctx context.Context, probe func(context.Context) (*health.Report, error)) (err error) {
		var report *health.Report
		if *timeout > 0 {
			ctx, cancel := context.WithTimeoutCause(ctx, *timeout, fmt.Errorf("cluster is not healthy after %v", *timeout))
			defer cancel()
			report, err = operator.WaitForHealth(ctx, probe, console.Progress.ShowMessage)
		} else {
			report, err = probe(ctx)
		}
		if err != nil {
			return err
		}
		return cmp.Or(output.PrintResult(report, report.WriteText), report.GetError())
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if selection.flag.Changed {
			return selection.withOperator(func(ctx context.Context, admin *operator.Client, _ []string) error {
				return printReport(ctx, admin.ProbeCluster)
			})(command, arguments)
		}
		return cluster.withAllCells(func(ctx context.Context, cells *operator.Cells, _ []string) error {
			return printReport(ctx, cells.ProbeAllCells)
		})(command, arguments)
	}
	return command
}
