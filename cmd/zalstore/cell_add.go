package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/admin/backup"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/admin/reconcile"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

const additionPreview = `This makes the empty cluster at %s cell %d, without slots. That cannot be undone.
It gets the buckets and access keys of the present cells, and loses its own keys.
From then on, a change of a bucket or an access key needs every cell.
Earlier backups can no longer be restored, so every cell is backed up into %s.`

func newCellAddCommand(cluster *clusterFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "add NUMBER MANIFEST",
		Short: "Make a running, empty cluster a further cell",
		Long: `Make the cluster that MANIFEST describes the cell NUMBER, from 1 to 63. It must have
no bucket, and the same secrets and root key. It owns no slot until 'zalstore cell
move'. Requests continue meanwhile. Repeat the command if it is interrupted.
It writes all cells and their cluster IDs to the --cluster file.`,
		Example: `  zalstore cell add 1 cell-1/cluster.json --backup-dir /mnt/backups`,
		Args:    expectArguments(2, 2),
	}
	output := console.AddJSONFlag(command)
	confirmation := console.AddYesFlag(command, output)
	directory := addBackupDirectoryFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		added, err := readAddedCell(arguments[0], arguments[1])
		if err != nil {
			return err
		}
		var manifestAdvice string
		err = cluster.withReconcileConfig(func(ctx context.Context, config reconcile.Config) error {
			preview := fmt.Sprintf(additionPreview, strings.Join(added.Coordinators, ","), added.Number, directory.Path)
			if err := confirmation.ConfirmPreview(ctx, added, preview); err != nil {
				return err
			}
			if err := directory.Prepare(); err != nil {
				return err
			}
			list, err := reconcile.AddCell(ctx, config, added)
			if err != nil {
				return err
			}
			manifestAdvice = fmt.Sprintf("%s now names every cell. Copy it to the gateways, the clients and the\n"+
				"coordinators that have the earlier one.", cluster.getManifestPath())
			if err := cluster.writeCellList(list, append(config.Cells, added)); err != nil {
				manifestAdvice = fmt.Sprintf("The manifest was not updated: %v.\n"+
					`Add the cell to "cells" in every cluster.json, with the "cluster_id" of each cell.`, err)
			}
			return nil
		})(command, nil)
		if err != nil {
			return err
		}
		return cluster.withAllCells(func(ctx context.Context, cells *operator.Cells, _ []string) error {
			summaries, err := backUpAddition(ctx, cells, uint32(added.Number), *directory)
			if err != nil {
				return reportPartialEffect(err,
					"cell %d was added, but a cell cannot be restored until the command is repeated", added.Number)
			}
			return output.PrintResult(map[string]any{"cell": added.Number, "backups": summaries}, func(text io.Writer) {
				for _, summary := range summaries {
					fmt.Fprintln(text, formatBackupSummary(summary))
				}
				fmt.Fprintf(text, "Added cell %d.\n%s Then run 'zalstore cell move'.\n", added.Number, manifestAdvice)
			})
		})(command, nil)
	}
	return command
}

// backUpAddition backs up all cells, once their list has addedCell.
func backUpAddition(
	ctx context.Context, cells *operator.Cells, addedCell uint32, directory backup.Directory,
) ([]*backup.Summary, error) {
	var list operator.CellList
	waitContext, cancel := context.WithTimeout(ctx, protocol.UnavailableTimeout)
	defer cancel()
	err := operator.WaitUntil(waitContext, func() error {
		list = cells.ListCells(ctx)
		list[0].Router.RequestViews()
		_, err := list.FindCell(addedCell)
		return err
	})
	if err != nil {
		return nil, err
	}
	return backup.CreateForCells(ctx, list, directory, console.Progress.ShowMessage)
}

// readAddedCell returns the cell with the given number that the manifest at path names, or else its coordinators.
func readAddedCell(numberText, path string) (manifest.Cell, error) {
	number, err := strconv.Atoi(numberText)
	if err != nil || number < 1 || number > protocol.MaxCellNumber {
		return manifest.Cell{}, newUsageError("NUMBER is %q, expected 1 to %d", numberText, protocol.MaxCellNumber)
	}
	described, err := manifest.Read(path)
	if err != nil {
		return manifest.Cell{}, err
	}
	added := manifest.Cell{Number: number, Coordinators: described.Coordinators, ClusterID: described.ClusterID}
	index := slices.IndexFunc(described.Cells, func(cell manifest.Cell) bool { return cell.Number == number })
	if index >= 0 {
		added = described.Cells[index]
	}
	if len(added.Coordinators) == 0 {
		return added, newUsageError(`%s has no "coordinators"`, path)
	}
	added.Coordinators, err = parseCoordinatorAddresses(added.Coordinators)
	return added, err
}

func addBackupDirectoryFlag(command *cobra.Command) *backup.Directory {
	var directory backup.Directory
	command.Flags().StringVar(&directory.Path, "backup-dir", "",
		"`directory` of 'zalstore backup --dir', on storage that survives the coordinators (required)")
	cobra.CheckErr(command.MarkFlagRequired("backup-dir"))
	return &directory
}

// withReconcileConfig adapts run to cobra, and gives it the configured cells.
func (f *clusterFlags) withReconcileConfig(run func(context.Context, reconcile.Config) error) runFunction {
	return f.withNetwork(func(ctx context.Context, network rpc.Network, access clusterAccess, _ []string) error {
		cluster, err := f.loadManifest()
		if err != nil {
			return err
		}
		config := reconcile.Config{Network: network, Cells: cluster.Cells, OnProgress: console.Progress.ShowMessage}
		if len(cluster.Cells) == 0 || len(f.coordinators) > 0 {
			// Such coordinators may be those of any cell.
			admin := access.newOperator(network)
			defer admin.Close()
			report, err := admin.GetCellReport(ctx)
			if err != nil {
				return err
			}
			config.Cells = []manifest.Cell{
				{Number: int(report.State.Cell), Coordinators: access.coordinators, ClusterID: cluster.ClusterID},
			}
		}
		return run(ctx, config)
	})
}
