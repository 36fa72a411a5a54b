package test

import (
	"bufio"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/test/testcluster"
)

func TestWatchKilledInItsFirstPageReportsDiscardedEvents(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	cluster.MustRun("bucket", "feed", "enable", "photos")
	mustPutText(t, cluster, "cat", "photo")
	mustPutText(t, cluster, "dog", "photo")
	arguments := []string{
		"watch", "photos", "--from", "oldest", "--cursor-file", filepath.Join(t.TempDir(), "cursor"),
		"--cluster", cluster.ManifestPath, "--once",
	}
	command := exec.CommandContext(t.Context(), testcluster.GetExecutable(t), arguments...)
	pipe, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	require.True(t, bufio.NewScanner(pipe).Scan())
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())

	expireEvents(t, cluster.NewClient())
	requireFailure(t, cluster.Run(arguments...), exitCursorLost, "too old")
}

func TestWatchAppendsNoEventToAnIncompleteLine(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	cluster.MustRun("bucket", "feed", "enable", "photos")
	mustPutText(t, cluster, "cat", "photo")
	path := filepath.Join(t.TempDir(), "events")
	require.NoError(t, os.WriteFile(path, []byte(`{"sequence":1,"ti`), 0o600))
	output, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	defer output.Close()
	for range 2 {
		command := exec.CommandContext(t.Context(), testcluster.GetExecutable(t), "watch", "photos", "--from", "oldest",
			"--once", "--json", "--cursor-file", path+".cursor", "--cluster", cluster.ManifestPath)
		command.Stdout = output
		require.NoError(t, command.Run())
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	lines := strings.Split(string(content), "\n")
	require.Len(t, lines, 3)
	require.True(t, json.Valid([]byte(lines[1])), lines[1])
}
