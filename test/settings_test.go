package test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/test/testcluster"
)

func TestUnintendedSettingsAreRefused(t *testing.T) {
	t.Parallel()
	for commandLine, expectedMessage := range map[string]string{
		"volume --data-dir ~/d":                              "nothing has expanded",
		"volume --data-dir $HOME/d":                          "nothing has expanded",
		"volume --data-dir d --name a\x1b[2J":                "control or invisible character",
		"gateway --cache-size 4":                             "add a unit",
		"gateway --gc-headroom 1PB":                          "the machine's memory",
		"gateway --idle-timeout 5ms":                         "at least 1s",
		"gateway --shutdown-delay -5s":                       "at least 0s",
		"gateway --domain https://s3.example":                "expected a name",
		"coordinator --data-dir d --volume-lost-timeout 5ms": "at least 2s",
		"init --coordinator-addresses 'a:1,b:1,c:1":          "must have the form host:port",
	} {
		directory := t.TempDir()
		result := testcluster.Command{Directory: directory}.Run(t, strings.Fields(commandLine)...)
		requireFailure(t, result, exitUsage, expectedMessage)
		created, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Empty(t, created, commandLine)
	}
}
