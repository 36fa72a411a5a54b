package main

import (
	"context"

	"github.com/spf13/cobra"
)

func newRootCommand() *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:   "zalstore",
		Short: "A replicated blob store with an S3 API",
		Long: `Zalstore is a replicated blob store with an S3 API. It keeps 3 synced copies of
every object, and every key is linearizable.

Every flag except --yes can also be set by a variable: --data-dir is
ZALSTORE_DATA_DIR. A flag overrides its variable.

` + exitCodeHelp,
		Example: `  zalstore dev                       # start a local cluster, then in another terminal:
  zalstore bucket create photos
  zalstore put cat.jpg photos/2026/cat.jpg
  zalstore get photos/2026/cat.jpg copy.jpg`,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	addCommandGroup(root, "Operations:", newVersionCommand())
	return root
}

func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// executeRootCommand runs the selected subcommand and returns it. Every error that precedes the subcommand's own
// code is returned as a usage error.
func executeRootCommand(ctx context.Context, root *cobra.Command) (*cobra.Command, error) {
	hasValidUsage := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		if err := applyEnvironment(command.Flags()); err != nil {
			return err
		}
		if err := command.ValidateRequiredFlags(); err != nil {
			return err
		}
		if err := command.ValidateFlagGroups(); err != nil {
			return err
		}
		hasValidUsage = true
		return nil
	}
	command, err := root.ExecuteContextC(ctx)
	if err != nil && !hasValidUsage {
		err = usageError{err}
	}
	return command, err
}
