package main

import (
	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/internal/admin/dump"
)

func newDumpCommand() *cobra.Command {
	parent := newParentCommand("dump", "Print stored data as lines of JSON, without secrets or object content")
	parent.PersistentFlags().Bool("json", false, "accepted for uniformity; the output is always JSON")
	for _, format := range dump.Formats {
		parent.AddCommand(&cobra.Command{
			Use:   format.Name + " " + format.PathName,
			Short: format.Description,
			Args:  expectArguments(1, 1),
			RunE: func(command *cobra.Command, arguments []string) error {
				return format.Write(command.Context(), arguments[0], command.OutOrStdout())
			},
		})
	}
	return parent
}
