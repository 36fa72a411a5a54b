package main

import (
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/admin/deploy"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/rpc"
)

func newSecretCommand() *cobra.Command {
	parent := newParentCommand("secret", "Replace the secrets of all roles without an outage")
	parent.AddCommand(
		newSecretChangeCommand("add", "Add a new generation to each role's secret file", rpc.Secret.AddGeneration),
		newSecretChangeCommand("retire", "Keep only the newest generation, once every process has it",
			rpc.Secret.KeepNewestGeneration))
	return parent
}

func newSecretChangeCommand(name, description string, change func(rpc.Secret) rpc.Secret) *cobra.Command {
	command := &cobra.Command{
		Use:   name,
		Short: description,
		Long: description + `.

It changes only the files in --dir, which holds the operator's cluster.secret. Install
each on the machines of its role, and restart the nodes and Go clients one at a time.
Two processes can connect if their files have a generation in common.`,
		Example: "  zalstore secret " + name + " --dir zalstore-config",
		Args:    cobra.NoArgs,
	}
	output := console.AddJSONFlag(command)
	directory := command.Flags().String("dir", "zalstore-config", "`directory` that 'zalstore init' wrote")
	command.RunE = func(*cobra.Command, []string) error {
		secret, err := rpc.ReadSecretFile(filepath.Join(*directory, manifest.SecretFileName))
		if err != nil {
			return err
		}
		secret = change(secret)
		paths, err := deploy.WriteSecretFiles(*directory, secret)
		if err != nil {
			return err
		}
		result := map[string][]string{"files": paths, "generations": secret.ListGenerations()}
		return output.PrintResult(result, func(text io.Writer) {
			fmt.Fprintf(text, "Wrote %s\nGenerations: %s\n",
				strings.Join(paths, "\nWrote "), strings.Join(secret.ListGenerations(), ", "))
		})
	}
	return command
}

// checkNodeSecret returns an error if secret is that of another role, and warns if it permits more than role needs.
func checkNodeSecret(secret rpc.Secret, role manifest.Role, logger *slog.Logger) error {
	actual, expected := secret.GetRole(), deploy.GetCredentialRole(role)
	fileName := deploy.GetSecretFileName(expected)
	switch {
	case !actual.CanActAs(expected):
		return newUsageError("the secret file has the role %q, but a %s needs %s in --secret-file", actual, role, fileName)
	case actual == rpc.RoleOperator:
		logger.Warn("this node has the operator's secret, which permits everything; pass its own to --secret-file",
			"file", fileName)
	}
	return nil
}
