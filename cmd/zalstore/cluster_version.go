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
	"github.com/zalvora/zalstore/internal/protocol"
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
	command.RunE = cluster.withCell(command, func(ctx context.Context, admin *operator.Client, _ []string) error {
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

Below version 2 a cluster serves no client, and without a root key it refuses puts. It
gets the key in --root-key-file, which is created if it does not exist. At version 2
that also works beside older nodes. Repeat the command if it is interrupted.`,
		Args: cobra.NoArgs,
	}
	confirmation := console.AddYesFlag(command, output)
	rootKeyFlag := command.Flags().String("root-key-file", "",
		"`file` with the root key (default root.key beside the cluster secret)")
	command.RunE = cluster.withCell(command, func(ctx context.Context, admin *operator.Client, _ []string) error {
		report, err := admin.GetVersionReport(ctx)
		if err != nil {
			return err
		}
		if report.ClusterVersion >= report.SupportedVersion && report.HasRootKey {
			return output.PrintLine(report, "The cluster already has version %d", report.ClusterVersion)
		}
		version, err := report.SelectTargetVersion()
		if err != nil {
			return err
		}
		if err := confirmation.ConfirmPreview(ctx, report, formatRaisePreview(report, version)); err != nil {
			return err
		}
		summary, rootKeyPath := fmt.Sprintf("Raised the cluster's version to %d. ", version), ""
		if version == report.ClusterVersion {
			summary = fmt.Sprintf("The cluster keeps version %d. ", version)
		}
		if !report.HasRootKey {
			if rootKeyPath, err = cluster.findRootKeyPath(*rootKeyFlag); err != nil {
				return err
			}
			summary += fmt.Sprintf("It now has the root key in %s; keep that file safe. ", rootKeyPath)
		}
		if err := admin.FinishUpgrade(ctx, report, version, rootKeyPath); err != nil {
			return err
		}
		return output.PrintLine(report, "%sRun 'zalstore backup'", summary)
	})
	return command
}

func formatRaisePreview(report *operator.VersionReport, version protocol.ClusterVersion) string {
	if version == report.ClusterVersion {
		return "This gives the cluster its root key, which cannot be replaced."
	}
	preview := fmt.Sprintf("This raises the cluster's version from %d to %d, which cannot be undone.\n"+
		"Older volumes, gateways and Go clients are then refused until they are upgraded.\n",
		report.ClusterVersion, version)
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
