package test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/test/testcluster"
)

func TestGetAppendsToARedirectedDescriptor(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	mustPutText(t, cluster, "cat", "photo")
	for _, target := range []string{
		"/dev/stdout >> album", "/dev/stdout | cat >> album", "/dev/fd/3 3>> album > /dev/null",
	} {
		script := `printf earlier > album && "$0" get --cluster "$1" photos/cat ` + target + " && cat album"
		command := exec.CommandContext(t.Context(), "sh", "-c", script, testcluster.GetExecutable(t), cluster.ManifestPath)
		command.Dir = t.TempDir()
		content, err := command.Output()
		require.NoError(t, err, target)
		require.Equal(t, "earlierphoto", string(content), target)
	}
}
