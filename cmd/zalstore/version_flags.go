package main

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/client"
)

func addVersionIDFlag(command *cobra.Command, id *client.VersionID, usage string) {
	command.PersistentFlags().Func("version-id", "`id` from 'ls --versions': "+usage, newVersionIDParser(id))
}

// newVersionIDParser refuses an empty value, which is an unset variable and must not select the flag's default.
func newVersionIDParser(id *client.VersionID) func(string) error {
	return func(text string) error {
		*id = client.VersionID(strings.ToLower(strings.TrimSpace(text)))
		return id.Validate()
	}
}
