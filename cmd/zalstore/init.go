package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/admin/deploy"
)

const initInstructions = `
Copy to each machine only the files of its role:

  coordinator: cluster.json coordinator.secret coordinator-*.env root.key
  volume:      cluster.json volume.secret volume-example.env
  gateway:     cluster.json client.secret gateway.env

cluster.secret permits everything, and stays with the operator. root.key decrypts every
object, so keep a copy safe. client.secret can read, erase and publish every object.

On every machine, as root, with the unpacked release archive and its files:

  install zalstore /usr/local/bin/ && cp systemd/*.service /etc/systemd/system/
  useradd --system zalstore
  install -o zalstore -m 600 -D -t /etc/zalstore FILE...

Start the nodes that belong on that machine:

  systemctl enable --now zalstore-coordinator@1   # reads coordinator-1.env
  systemctl enable --now zalstore-gateway         # reads gateway.env
  zalstore volume setup --host NAME --failure-domain RACK /mnt/ssd*

Then create an access key, on this machine:

  export ZALSTORE_CLUSTER=%s/cluster.json
  zalstore status --wait 1m
  zalstore key create uploader --read-write '*'
`

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Generate the secret and configuration of a cluster of real machines",
		Long: `Generate a secret for each role, a cluster.json and the environment files that the
systemd units read. Whoever holds cluster.secret or coordinator.secret has full
access to the cluster. No existing file is overwritten.`,
		Example: `  zalstore init --coordinator-addresses meta-1:7100,meta-2:7100,meta-3:7100`,
		Args:    cobra.NoArgs,
	}
	output := console.AddJSONFlag(command)
	directory := command.Flags().String("dir", "zalstore-config", "`directory` to write to")
	addressTexts := command.Flags().StringSlice("coordinator-addresses", nil,
		"comma-separated `host:port` of the 3 or 5 coordinators (required)")
	cobra.CheckErr(command.MarkFlagRequired("coordinator-addresses"))
	command.RunE = func(*cobra.Command, []string) error {
		coordinators, err := parseCoordinatorAddresses(*addressTexts)
		if err != nil {
			return err
		}
		if len(coordinators) != 3 && len(coordinators) != 5 {
			return newUsageError("--coordinator-addresses lists %d, expected 3 or 5", len(coordinators))
		}
		paths, err := deploy.WriteConfiguration(*directory, coordinators)
		if err != nil {
			return err
		}
		return output.PrintResult(map[string][]string{"files": paths}, func(text io.Writer) {
			for _, path := range paths {
				fmt.Fprintln(text, "Wrote", path)
			}
			fmt.Fprintf(text, initInstructions, console.QuoteForShell(*directory))
		})
	}
	return command
}
