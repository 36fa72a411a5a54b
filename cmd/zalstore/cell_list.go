package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/admin/cell"
	"github.com/zalvora/zalstore/internal/admin/operator"
)

func newCellListCommand(cluster *clusterFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "list", Short: "Show each cell's slots, copies and move", Example: `  zalstore cell list`, Args: cobra.NoArgs,
	}
	output := console.AddJSONFlag(command)
	command.RunE = cluster.withCellList(func(ctx context.Context, cells operator.CellList, _ []string) error {
		descriptions, err := cell.DescribeCells(ctx, cells)
		return errors.Join(err, output.PrintResult(map[string]any{"cells": descriptions}, func(table io.Writer) {
			fmt.Fprintln(table, "CELL\tOWNED\tMOVING WITH\tSLOTS")
			for _, d := range descriptions {
				fmt.Fprintln(table, formatCellRow(d))
			}
		}))
	})
	return command
}

func formatCellRow(d cell.Description) string {
	if d.Error != "" {
		return fmt.Sprintf("%d\t?\t?\tno answer", d.Cell)
	}
	peer, phases := "-", []string{}
	if d.PeerCell != nil {
		peer = fmt.Sprint(*d.PeerCell)
	}
	for _, name := range slices.Sorted(maps.Keys(d.Slots)) {
		phases = append(phases, name+" "+d.Slots[name])
	}
	return fmt.Sprintf("%d\t%d\t%s\t%s", d.Cell, d.OwnedSlotCount, peer, cmp.Or(strings.Join(phases, "; "), "none"))
}
