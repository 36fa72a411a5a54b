package main

import (
	"context"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/setting"
	"github.com/zalvora/zalstore/internal/admin/operator"
)

func newRepairRateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "repair-rate [BYTES_PER_SECOND|default]",
		Short: "Show or set each volume's rate of repair, drain and rebalance",
		Example: `  zalstore repair-rate
  zalstore repair-rate 200MB/s`,
		Args: expectArguments(0, 1),
	}
	cluster, output := addClusterFlags(command), console.AddJSONFlag(command)
	command.RunE = cluster.withCell(command, func(ctx context.Context, admin *operator.Client, arguments []string) error {
		if len(arguments) == 1 {
			rate, isValid := parseRate(arguments[0])
			if !isValid && !strings.EqualFold(arguments[0], "default") {
				return newUsageError("rate is %q, expected 'default' or a positive size per second such as 200MB/s", arguments[0])
			}
			if err := admin.SetRepairRate(ctx, rate); err != nil {
				return err
			}
		}
		status, err := admin.GetLeaderStatus(ctx)
		if err != nil && len(arguments) == 1 {
			return reportPartialEffect(err, "the rate was set, but not read back")
		} else if err != nil {
			return err
		}
		rate := status.Repair.GetVolumeBytesPerSecond()
		return output.PrintLine(map[string]uint64{"volume_bytes_per_second": rate}, "%s/s per volume", humanize.IBytes(rate))
	})
	return command
}

// parseRate reads a positive size per second, such as 200MB/s. It returns 0 for any other text.
func parseRate(text string) (bytesPerSecond uint64, isValid bool) {
	var rate setting.ByteSize
	if rate.Set(strings.TrimSuffix(strings.ToLower(text), "/s")) != nil {
		return 0, false
	}
	return uint64(rate), rate > 0
}
