package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/admin/recovery"
	"github.com/zalvora/zalstore/internal/base/disk"
)

const recoveryHelp = `

Run it once, on one coordinator's machine, as the user that runs the coordinator and
while the volumes are running. The new cluster has the coordinators of the manifest
and a new cluster ID. The command previews what may be lost, and erases nothing.`

const recoveryInstructions = `Created cluster %s in %s. Next:
  1. Start this coordinator, and the others on empty data directories.
  2. Restart every volume with ZALSTORE_MOVE_TO_CLUSTER=%[1]s, then the gateways.
  3. When 'zalstore status' shows no volume as down or auditing, run
     'zalstore retained recover >recovered.json' and 'zalstore fsck --lost-keys lost.json'.`

const cellRecoveryInstructions = `Created cluster %s in %s. Next:
  1. Start this coordinator, and the cell's others on empty data directories.
  2. Restart every volume of the cell with ZALSTORE_MOVE_TO_CLUSTER=%[1]s.
  3. Run 'zalstore cell reconcile'. The cell serves nothing until then.
  4. When 'zalstore status' shows no volume as down or auditing, run 'zalstore retained
     recover --cell N >recovered.json' and 'zalstore fsck --lost-keys lost.json'.`

func newRestoreCommand() *cobra.Command {
	return newRecoveryCommand(recovery.RestoreBackup, &cobra.Command{
		Use:   "restore FILE",
		Short: "Rebuild the coordinators from a backup, after all were lost",
		Long: "Create a coordinator's data directory from a backup. If any coordinator's data has\nsurvived, 'zalstore " +
			"recover' loses less." + recoveryHelp,
		Example: `  zalstore restore metadata.zbak --data-dir /var/lib/zalstore/coordinator-1 --advertise meta-1:7100`,
	})
}

func newRecoverCommand() *cobra.Command {
	return newRecoveryCommand(recovery.RecoverCoordinator, &cobra.Command{
		Use:   "recover OLD_DATA_DIR",
		Short: "Rebuild the coordinators from a survivor, after a majority was lost for good",
		Long:  "Create a coordinator's data directory from that of a stopped survivor, which is kept." + recoveryHelp,
		Example: `  cd /var/lib/zalstore && mv coordinator-1 coordinator-1.old
  zalstore recover coordinator-1.old --data-dir coordinator-1 --advertise meta-1:7100`,
	})
}

func newRecoveryCommand(
	run func(context.Context, recovery.Config, string) (*recovery.Plan, error), command *cobra.Command,
) *cobra.Command {
	cluster, output := addClusterFlags(command), console.AddJSONFlag(command)
	confirmation := console.AddYesFlag(command, output)
	config := recovery.Config{FS: disk.OS, OnProgress: console.Progress.ShowMessage}
	flags := command.Flags()
	flags.StringVar(&config.DataDirectory, "data-dir", "", "new data `directory` of this coordinator (required)")
	flags.StringVar(&config.Address, "advertise", "", "`host:port` of this coordinator, as in the manifest (required)")
	flags.BoolVar(&config.SkipsFence, "skip-fence", false,
		"do not fence the old coordinators; for a drill, or if too many witnesses are lost")
	flags.BoolVar(&config.IsForced, "force", false,
		"fence only the known witnesses, which may not suffice; if volumes are dead or run an earlier release,\n"+
			"or to apply log entries that a later leader may have discarded")
	cobra.CheckErr(command.MarkFlagRequired("data-dir"))
	cobra.CheckErr(command.MarkFlagRequired("advertise"))

	command.Args = expectArguments(1, 1)
	selection := cluster.addRequiredCellFlag(command)
	recoverCell := func(ctx context.Context, admin *operator.Client, arguments []string) error {
		config.Coordinators, config.Client = admin.GetConfiguredCoordinators(), admin.RPC
		config.PinnedClusterID = admin.Router.GetPinnedClusterID()
		config.ConfirmPlan = func(plan *recovery.Plan) error {
			if actual := *cmp.Or(plan.SuspendedCell, new(uint32)); selection.flag.Changed && actual != selection.number {
				return fmt.Errorf("the metadata belongs to cell %d, expected cell %d", actual, selection.number)
			}
			return confirmation.ConfirmPreview(ctx, plan, plan.FormatPreview())
		}
		plan, err := run(ctx, config, arguments[0])
		if err != nil {
			return err
		}
		instructions := recoveryInstructions
		if plan.SuspendedCell != nil {
			instructions = cellRecoveryInstructions
		}
		return output.PrintLine(plan, instructions, plan.ClusterID, config.DataDirectory)
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		configured, err := cluster.loadManifest()
		if err != nil {
			return err
		}
		if config.Address, err = parseAddress(config.Address); err != nil {
			return err
		}
		addresses, _ := parseCoordinatorAddresses(configured.Coordinators) // withOperator reports an invalid one.
		switch {
		case len(configured.Cells) == 0 && slices.Contains(addresses, config.Address):
			// The manifest that 'init --cell' writes for a cell's machines has its addresses, but not its number.
			return cluster.withOperator(recoverCell)(command, arguments)
		case len(configured.Cells) == 1 && !selection.flag.Changed:
			config.Cell = new(uint32(configured.Cells[0].Number))
		case len(configured.Cells) > 0 || selection.number != 0:
			config.Cell = &selection.number
		}
		return selection.withOperator(recoverCell)(command, arguments)
	}
	return command
}
