package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/admin/operator"
)

const updateManifestHelp = `Afterwards, update "coordinators" in every machine's cluster.json. Running nodes
need no restart.`

// withGroupChange adapts change to cobra, gives it the addresses in the arguments, and then prints the coordinator
// group.
func withGroupChange(
	command *cobra.Command, cluster *clusterFlags, output *console.Printer,
	change func(context.Context, *operator.Client, []string) error,
) runFunction {
	return cluster.withCell(command, func(ctx context.Context, admin *operator.Client, arguments []string) error {
		addresses, err := parseCoordinatorAddresses(arguments)
		if err != nil {
			return err
		}
		if err := change(ctx, admin, addresses); err != nil {
			return err
		}
		report, err := admin.GetReport(ctx)
		if err != nil {
			return reportPartialEffect(err, "the change was made, but the group is unknown")
		}
		members := report.GetCoordinatorAddresses()
		return output.PrintLine(map[string]any{"leader": report.Leader, "coordinators": members},
			"Leader:        %s\nCoordinators:  %s", report.Leader, strings.Join(members, ","))
	})
}

func newCoordinatorAddCommand(cluster *clusterFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "add ADDRESS",
		Short: "Add a running coordinator to the group",
		Long: `Add a coordinator that was started with an empty --data-dir and the current
cluster.json. It copies the metadata as a learner and votes once it has caught up.
With --non-voting it only serves lookups, and stays out of cluster.json.

` + updateManifestHelp,
		Args: expectArguments(1, 1),
	}
	isNonVoting := command.Flags().Bool("non-voting", false, "add capacity for gets instead of a voter")
	command.RunE = withGroupChange(command, cluster, console.AddJSONFlag(command),
		func(ctx context.Context, admin *operator.Client, addresses []string) error {
			if *isNonVoting {
				return admin.AddNonVotingCoordinator(ctx, addresses[0], console.Progress.ShowMessage)
			}
			return admin.AddCoordinator(ctx, addresses[0], console.Progress.ShowMessage)
		})
	return command
}

func newCoordinatorRemoveCommand(cluster *clusterFlags) *cobra.Command {
	return newRemovalCommand(cluster, &cobra.Command{
		Use:   "remove ADDRESS",
		Short: "Remove a coordinator from the group",
		Long:  "Remove a coordinator, running or not, from the group.\n\n" + updateManifestHelp,
		Args:  expectArguments(1, 1),
	})
}

func newCoordinatorReplaceCommand(cluster *clusterFlags) *cobra.Command {
	return newRemovalCommand(cluster, &cobra.Command{
		Use:   "replace OLD_ADDRESS NEW_ADDRESS",
		Short: "Add a running coordinator, then remove another",
		Long: `Move a coordinator to another address: 'add NEW_ADDRESS', then 'remove OLD_ADDRESS'.
A coordinator that keeps its address needs only a restart, even on an empty disk.

` + updateManifestHelp,
		Args: expectArguments(2, 2),
	})
}

// newRemovalCommand completes a command that removes its first argument after it has added the second, if any.
func newRemovalCommand(cluster *clusterFlags, command *cobra.Command) *cobra.Command {
	command.ValidArgsFunction = cluster.completeFromStatus(listCoordinatorAddresses)
	output := console.AddJSONFlag(command)
	confirmation := console.AddYesFlag(command, output)
	command.RunE = withGroupChange(command, cluster, output,
		func(ctx context.Context, admin *operator.Client, addresses []string) error {
			oldAddress, newAddresses := addresses[0], addresses[1:]
			report, err := admin.GetReport(ctx)
			if err != nil {
				return err
			}
			voterCount, err := report.PlanRemoval(oldAddress, newAddresses)
			if err != nil {
				return err
			}
			plan := map[string]any{"removed": oldAddress, "added": newAddresses, "voter_count": voterCount}
			preview := fmt.Sprintf("This removes coordinator %s. The group will have %d members, of which %d may fail.",
				oldAddress, voterCount, (voterCount-1)/2)
			if err := confirmation.ConfirmPreview(ctx, plan, preview); err != nil {
				return err
			}
			if len(newAddresses) == 0 {
				return admin.RemoveCoordinator(ctx, oldAddress)
			}
			if err := admin.AddCoordinator(ctx, newAddresses[0], console.Progress.ShowMessage); err != nil {
				return err
			}
			return reportPartialEffect(admin.RemoveCoordinator(ctx, oldAddress), "%s was added", newAddresses[0])
		})
	return command
}

func newTransferLeadershipCommand(cluster *clusterFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "transfer-leadership [ADDRESS]",
		Short: "Make another coordinator the leader (default the one with the least lag)",
		Args:  expectArguments(0, 1),
	}
	command.ValidArgsFunction = cluster.completeFromStatus(listCoordinatorAddresses)
	command.RunE = withGroupChange(command, cluster, console.AddJSONFlag(command),
		func(ctx context.Context, admin *operator.Client, addresses []string) error {
			if len(addresses) == 0 {
				return admin.TransferLeadership(ctx, "")
			}
			return admin.TransferLeadership(ctx, addresses[0])
		})
	return command
}
