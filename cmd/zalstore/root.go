package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/setting"
)

func newRootCommand() *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:   "zalstore",
		Short: "A replicated blob store with an S3 API",
		Long: `Zalstore is a replicated blob store with an S3 API. It keeps 3 synced copies of
every object, and every key is linearizable.

A flag can also be set by a variable, which it overrides: --data-dir is
ZALSTORE_DATA_DIR. The exceptions are --yes, --recursive, --resync,
--discard-conflicts, --skip-fence and the flags that select versions.

` + exitCodeHelp,
		Example: `  zalstore dev                       # start a local cluster, then in another terminal:
  zalstore bucket create photos
  zalstore put cat.jpg photos/2026/cat.jpg
  zalstore get photos/2026/cat.jpg copy.jpg`,
		Version:       getVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	addCommandGroup(
		root, "Nodes:", newDevCommand(), newInitCommand(), newCoordinatorCommand(), newVolumeCommand(), newGatewayCommand())
	addCommandGroup(root, "Objects:", newPutCommand(), newGetCommand(), newRemoveCommand(), newUndeleteCommand(),
		newListCommand(),
		newTagCommand(), newLockCommand(), newBucketCommand(),
		newWatchCommand(), newTargetCommand(), newMirrorCommand())
	addCommandGroup(root, "Credentials:", newKeyCommand(), newPasswordCommand(), newSecretCommand())
	addCommandGroup(root, "Operations:", newStatusCommand(), newStatCommand(), newFsckCommand(),
		newCellCommand(), newRepairRateCommand(), newClusterVersionCommand(), newRotateDataKeyCommand(),
		newBenchCommand(), newVersionCommand())
	addCommandGroup(root, "Recovery:", newBackupCommand(), newRestoreCommand(), newRecoverCommand(), newRetainedCommand(),
		newDumpCommand())
	return root
}

func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// newParentCommand returns a command that only holds subcommands. Unlike cobra's default, it rejects an unknown one.
func newParentCommand(name, description string) *cobra.Command {
	return &cobra.Command{
		Use: name, Short: description, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
}

// expectArguments is cobra.RangeArgs with an error that shows the expected arguments.
func expectArguments(minCount, maxCount int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) < minCount || len(arguments) > maxCount {
			return fmt.Errorf("expected %q, received the arguments %q", command.Use, arguments)
		}
		return nil
	}
}

// executeRootCommand runs the selected subcommand and returns it. Every error that precedes the subcommand's own
// code is returned as a usage error.
func executeRootCommand(ctx context.Context, root *cobra.Command) (*cobra.Command, error) {
	hasValidUsage := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		if err := setting.ApplyEnvironment(command.Flags()); err != nil {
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
