package main

import (
	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/base/monitor"
)

func newPasswordCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "password",
		Short: "Print the password of the status page and of profiles",
		Long: `Print the password of the user "zalstore" on every node's --metrics-listen address.
It opens a coordinator's status page and any node's /debug/pprof/. It is derived
from cluster.secret or coordinator.secret, but gives no access to objects and can
change nothing.`,
		Example: `  go tool pprof "http://zalstore:$(zalstore password)@127.0.0.1:9001/debug/pprof/profile?seconds=10"
  curl -u "zalstore:$(zalstore password)" -o heap.pprof http://127.0.0.1:9001/debug/pprof/heap`,
		Args: cobra.NoArgs,
	}
	cluster, output := addClusterFlags(command), console.AddJSONFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		access, err := cluster.loadAccess()
		if err != nil {
			return err
		}
		password, err := access.secret.DerivePassword()
		if err != nil {
			return newUsageError("%v", err)
		}
		return output.PrintLine(map[string]string{"user": monitor.UserName, "password": password}, "%s", password)
	}
	return command
}
