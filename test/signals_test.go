package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/devcluster"
	"github.com/zalvora/zalstore/test/testcluster"
)

func TestNodesSurviveHangup(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	for _, node := range cluster.GetNodes() {
		node.SendSignal(syscall.SIGHUP)
	}
	require.NoError(t, testcluster.NewS3Client(cluster.Manifest.S3).PutBytes(t.Context(), "photos", "a", []byte("a")))
	for _, node := range cluster.GetNodes() {
		node.WaitUntilReady()
	}
}

func TestNodeSurvivesTheReaderOfItsLog(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	volume := cluster.Volumes[0]
	volume.Stop()
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, reader.Close())
	command := exec.CommandContext(t.Context(), volume.Argv[0], volume.Argv[1:]...)
	command.Env, command.Stderr = devcluster.GetCleanEnvironment(), writer
	require.NoError(t, command.Start())

	waitUntilHealthy(cluster)
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, command.Wait())
}

// A crash exits with the code of an invalid setting, and systemd takes some signals for a clean exit.
func TestUnitsRestartAfterEveryExit(t *testing.T) {
	paths, err := filepath.Glob("../deploy/systemd/*.service")
	require.NoError(t, err)
	require.Len(t, paths, 4)
	for _, path := range paths {
		unit := string(readFile(t, path))
		if filepath.Base(path) == "zalstore-backup.service" { // It is no node, and ends after a success.
			require.Contains(t, unit, "\nRestart=on-failure\n")
			continue
		}
		require.Contains(t, unit, "\nRestart=always\n", path)
		require.Contains(t, unit, "\nStartLimitIntervalSec=0\n", path)
		require.NotContains(t, unit, "RestartPreventExitStatus", path)
	}
}
