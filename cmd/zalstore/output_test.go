package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/protocol"
)

func TestNamesCannotActOnTheTerminalOrForgeALine(t *testing.T) {
	var text strings.Builder
	output := &printer{command: &cobra.Command{}}
	output.command.SetOut(&text)
	report := operator.NewReport(&protocol.ClusterStatus{Volumes: []*protocol.VolumeStatus{
		{Volume: &protocol.Volume{Name: "a\x1b[2J\r\u009b", FailureDomain: "b\nHealth\thealthy"}},
	}}, nil)
	require.NoError(t, output.printResult(report, report.WriteText))
	require.NoError(t, output.printLine(nil, "Removed volume %s", report.Volumes[0].Name))

	require.Contains(t, text.String(), `Removed volume a\x1b[2J\r\u009b`)
	require.Contains(t, text.String(), `"b\nhealth\thealthy"`)
	require.False(t, strings.ContainsAny(text.String(), "\x1b\r\u009b"), text.String())
}
