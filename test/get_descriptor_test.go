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

func TestGetUsesTheOffsetAndModeOfADescriptor(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	mustPutText(t, cluster, "cat", "photo")
	for commands, expected := range map[string]string{
		"exec 3> album; get /dev/fd/3 > /dev/null; printf later >&3": "photolater",
		"(cd /dev; get fd/1) >> album":                               "earlierphoto",
		"(cd /dev/fd; get 3 > /dev/null) 3>> album":                  "earlierphoto",
		"if get /dev/stdin < album; then exit 1; fi":                 "earlier",
	} {
		script := `get() { "$0" get --cluster "$manifest" photos/cat "$1"; }; manifest=$1; printf earlier > album; ` +
			commands + "; cat album"
		command := exec.CommandContext(t.Context(), "sh", "-ec", script, testcluster.GetExecutable(t), cluster.ManifestPath)
		command.Dir = t.TempDir()
		content, err := command.Output()
		require.NoError(t, err, commands)
		require.Equal(t, expected, string(content), commands)
	}
}
