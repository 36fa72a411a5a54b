package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/admin/deploy"
	"github.com/zalvora/zalstore/internal/protocol"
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

const cellInstructions = `
Copy to each machine of the new cell the files of its role:

  coordinator: %[2]s/cluster.json %[2]s/coordinator-*.env coordinator.secret root.key
  volume:      %[2]s/cluster.json %[2]s/volume-example.env volume.secret

All cells share the secrets and the root key. Install and start the coordinators and
volumes as for the first cell. Then, on this machine:

  export ZALSTORE_CLUSTER=%[1]s/cluster.json
  zalstore status --cluster %[1]s/%[2]s/cluster.json --wait 1m
  zalstore cell add %[3]d %[1]s/%[2]s/cluster.json --backup-dir DIR
  zalstore cell move --slots FIRST-LAST --to %[3]d --backup-dir DIR
`

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Generate the secret and configuration of a cluster of real machines",
		Long: `Generate a secret for each role, a cluster.json and the environment files that the
systemd units read. Whoever holds cluster.secret or coordinator.secret has full
access to the cluster. No existing file is overwritten.

With --cell, it generates the files of a further cell, below the existing --dir.`,
		Example: `  zalstore init --coordinator-addresses meta-1:7100,meta-2:7100,meta-3:7100
  zalstore init --cell 1 --coordinator-addresses meta-4:7100,meta-5:7100,meta-6:7100`,
		Args: cobra.NoArgs,
	}
	output := console.AddJSONFlag(command)
	directory := command.Flags().String("dir", "zalstore-config", "`directory` to write to")
	addressTexts := command.Flags().StringSlice("coordinator-addresses", nil,
		"comma-separated `host:port` of the 3 or 5 coordinators (required)")
	cell := command.Flags().Int("cell", 0, "`number` of a further cell of the cluster in --dir")
	cobra.CheckErr(command.MarkFlagRequired("coordinator-addresses"))
	command.RunE = func(*cobra.Command, []string) error {
		coordinators, err := parseCoordinatorAddresses(*addressTexts)
		if err != nil {
			return err
		}
		if len(coordinators) != 3 && len(coordinators) != 5 {
			return newUsageError("--coordinator-addresses lists %d, expected 3 or 5", len(coordinators))
		}
		var paths []string
		instructions := fmt.Sprintf(initInstructions, console.QuoteForShell(*directory))
		switch {
		case *cell < 0 || *cell > protocol.MaxCellNumber:
			return newUsageError("--cell is %d, expected 1 to %d", *cell, protocol.MaxCellNumber)
		case *cell == 0:
			paths, err = deploy.WriteConfiguration(*directory, coordinators)
		default:
			paths, err = deploy.WriteCellConfiguration(*directory, *cell, coordinators)
			instructions = fmt.Sprintf(cellInstructions, console.QuoteForShell(*directory), fmt.Sprint("cell-", *cell), *cell)
		}
		if err != nil {
			return err
		}
		return output.PrintResult(map[string][]string{"files": paths}, func(text io.Writer) {
			for _, path := range paths {
				fmt.Fprintln(text, "Wrote", path)
			}
			fmt.Fprint(text, instructions)
		})
	}
	return command
}
