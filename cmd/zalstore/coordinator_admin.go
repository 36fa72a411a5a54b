package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/internal/operator"
)

const updateManifestHelp = `Afterwards, update "coordinators" in every machine's cluster.json. Running nodes
need no restart.`

// newGroupCommand completes command with a function that changes the coordinator group, given the addresses in the
// arguments, and then prints the group.
func newGroupCommand(cluster *clusterFlags, command *cobra.Command, change func(context.Context, *operator.Client, []string) error) *cobra.Command {
	output := addJSONFlag(command)
	command.RunE = cluster.withOperator(func(ctx context.Context, admin *operator.Client, arguments []string) error {
		addresses, err := parseCoordinatorAddresses(arguments)
		if err != nil {
			return err
		}
		if err := change(ctx, admin, addresses); err != nil {
			return err
		}
		report, err := admin.GetReport(ctx)
		if err != nil {
			return err
		}
		members := report.GetCoordinatorAddresses()
		return output.printLine(map[string]any{"leader": report.Leader, "coordinators": members},
			"Leader:        %s\nCoordinators:  %s", report.Leader, strings.Join(members, ","))
	})
	return command
}

func newCoordinatorAddCommand(cluster *clusterFlags) *cobra.Command {
	return newGroupCommand(cluster, &cobra.Command{
		Use:   "add ADDRESS",
		Short: "Add a running coordinator to the group",
		Long: `Add a coordinator that was started with an empty --data-dir and the current
cluster.json. It copies the metadata as a learner and votes once it has caught up.

` + updateManifestHelp,
		Args: expectArguments(1, 1),
	}, func(ctx context.Context, admin *operator.Client, addresses []string) error {
		return admin.AddCoordinator(ctx, addresses[0], progress.showMessage)
	})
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
	confirmation := addYesFlag(command)
	return newGroupCommand(cluster, command, func(ctx context.Context, admin *operator.Client, addresses []string) error {
		oldAddress, newAddresses := addresses[0], addresses[1:]
		report, err := admin.GetReport(ctx)
		if err != nil {
			return err
		}
		voterCount, err := report.PlanRemoval(oldAddress, len(newAddresses))
		if err != nil {
			return err
		}
		preview := fmt.Sprintf("This removes coordinator %s. The group will have %d members, of which %d may fail.",
			oldAddress, voterCount, (voterCount-1)/2)
		if err := confirmation.confirmPreview(ctx, preview); err != nil {
			return err
		}
		for _, address := range newAddresses {
			if err := admin.AddCoordinator(ctx, address, progress.showMessage); err != nil {
				return err
			}
		}
		return admin.RemoveCoordinator(ctx, oldAddress)
	})
}

func newTransferLeadershipCommand(cluster *clusterFlags) *cobra.Command {
	return newGroupCommand(cluster, &cobra.Command{
		Use:   "transfer-leadership [ADDRESS]",
		Short: "Make another coordinator the leader (default the one with the least lag)",
		Args:  expectArguments(0, 1),
	}, func(ctx context.Context, admin *operator.Client, addresses []string) error {
		if len(addresses) == 0 {
			return admin.TransferLeadership(ctx, "")
		}
		return admin.TransferLeadership(ctx, addresses[0])
	})
}
