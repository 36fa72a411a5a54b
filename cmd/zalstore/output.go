package main

import (
	"encoding/json"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"
)

// printer writes a command's result to standard output, as text or, with --json, as JSON.
type printer struct {
	command *cobra.Command
	isJSON  bool
}

func addJSONFlag(command *cobra.Command) *printer {
	p := &printer{command: command}
	command.PersistentFlags().BoolVar(&p.isJSON, "json", false, "print the result as JSON")
	return p
}

// printResult prints result as one line of JSON, or calls writeText with a writer that aligns tab-separated columns.
func (p *printer) printResult(result any, writeText func(io.Writer)) error {
	if p.isJSON {
		return json.NewEncoder(p.command.OutOrStdout()).Encode(result)
	}
	table := tabwriter.NewWriter(p.command.OutOrStdout(), 0, 0, 2, ' ', 0)
	writeText(table)
	return table.Flush()
}
