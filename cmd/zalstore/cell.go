package main

import "github.com/spf13/cobra"

func newCellCommand() *cobra.Command {
	command := newParentCommand("cell", "Add cells, and move slots between them")
	cluster := addClusterFlags(command)
	command.AddCommand(
		newCellAddCommand(cluster),
		newCellCancelCommand(cluster),
		newCellDetachCommand(cluster),
		newCellDropCommand(cluster),
		newCellListCommand(cluster),
		newCellMoveCommand(cluster),
		newCellReconcileCommand(cluster),
		newCellResumeCommand(cluster),
	)
	return command
}
