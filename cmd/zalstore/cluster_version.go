package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/admin/operator"
)

func newClusterVersionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cluster-version",
		Short: "Show or raise the version of the cluster's formats and rules",
		Long: `Show the version of the cluster's formats and rules, and what stands in the way of
raising it. An upgraded cluster keeps its version, and can be rolled back, until
'zalstore cluster-version raise'.`,
		Args: cobra.NoArgs,
	}
	cluster, output := addClusterFlags(command), console.AddJSONFlag(command)
	command.RunE = cluster.withOperator(func(ctx context.Context, admin *operator.Client, _ []string) error {
		report, err := admin.GetVersionReport(ctx)
		if err != nil {
			return err
		}
		return output.PrintResult(report, func(text io.Writer) {
			fmt.Fprintf(text, "The cluster has version %d, and this program supports version %d.\n",
				report.ClusterVersion, report.SupportedVersion)
			fmt.Fprint(text, formatIndentedLines(slices.Concat(report.ListObstacles(), report.ListExclusions())))
		})
	})
	command.AddCommand(newClusterVersionRaiseCommand(cluster, output))
	return command
}

func newClusterVersionRaiseCommand(cluster *clusterFlags, output *console.Printer) *cobra.Command {
	command := &cobra.Command{
		Use:   "raise",
		Short: "Finish an upgrade, after which it cannot be rolled back",
		Long: `Raise the cluster's version to the highest one that this program supports. Every
coordinator and every live volume must support it. Afterwards the cluster refuses
older volumes, gateways and Go clients, and an older release cannot open its data.

A cluster without a root key then encrypts new writes under the one in --root-key-file,
which is created if it does not exist. Repeat the command if it is interrupted.`,
		Args: cobra.NoArgs,
	}
	confirmation := console.AddYesFlag(command, output)
	rootKeyFlag := command.Flags().String("root-key-file", "",
		"`file` with the root key (default root.key beside the cluster secret)")
	command.RunE = cluster.withOperator(func(ctx context.Context, admin *operator.Client, _ []string) error {
		report, err := admin.GetVersionReport(ctx)
		if err != nil {
			return err
		}
		if report.ClusterVersion >= report.SupportedVersion && report.HasRootKey {
			return output.PrintLine(report, "The cluster already has version %d", report.ClusterVersion)
		}
		if obstacles := report.ListObstacles(); len(obstacles) > 0 {
			return fmt.Errorf("version %d needs every coordinator and every live volume to support it, "+
				"which takes this release and the secret file of the node's role:\n  %s",
				report.SupportedVersion, strings.Join(obstacles, "\n  "))
		}
		if err := confirmation.ConfirmPreview(ctx, report, formatRaisePreview(report)); err != nil {
			return err
		}
		if report.HasRootKey {
			if err := admin.RaiseClusterVersion(ctx, report.SupportedVersion); err != nil {
				return err
			}
			report.ClusterVersion = report.SupportedVersion
			return output.PrintLine(report, "Raised the cluster's version to %d. Run 'zalstore backup'", report.ClusterVersion)
		}
		rootKeyPath, err := cluster.findRootKeyPath(*rootKeyFlag)
		if err != nil {
			return err
		}
		rootKey, err := admin.PrepareRootKey(ctx, rootKeyPath)
		if err != nil {
			return err
		}
		if err := admin.RaiseClusterVersion(ctx, report.SupportedVersion); err != nil {
			return err
		}
		if err := admin.SetRootKey(ctx, rootKey); err != nil {
			return reportPartialEffect(err, "the version was raised, but the root key may not be set; repeat the command")
		}
		report.ClusterVersion, report.HasRootKey = report.SupportedVersion, true
		return output.PrintLine(report, "Raised the cluster's version to %d. Keep %s safe, run 'zalstore backup', "+
			"and remove the shared secret with 'zalstore secret retire'", report.ClusterVersion, rootKeyPath)
	})
	return command
}

func formatRaisePreview(report *operator.VersionReport) string {
	if report.ClusterVersion >= report.SupportedVersion {
		return "This gives the cluster its root key, which cannot be replaced."
	}
	preview := fmt.Sprintf("This raises the cluster's version from %d to %d, which cannot be undone.\n"+
		"Older volumes, gateways and Go clients are then refused until they are upgraded.\n",
		report.ClusterVersion, report.SupportedVersion)
	if exclusions := report.ListExclusions(); len(exclusions) > 0 {
		return preview + strings.TrimSuffix(formatIndentedLines(exclusions), "\n")
	}
	return preview + "No old gateway or Go client is connected, and no volume is absent."
}

func formatIndentedLines(lines []string) string {
	var text strings.Builder
	for _, line := range lines {
		fmt.Fprintf(&text, "  %s\n", console.QuoteIfUnprintable(line))
	}
	return text.String()
}
