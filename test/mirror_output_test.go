package test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/test/testcluster"
)

func TestMirrorSurvivesAClosedOutput(t *testing.T) {
	f := newMirrorFixture(t, smallCluster, "--to-cluster")
	f.put("cat", []byte("photo"), nil)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, reader.Close())
	command := exec.CommandContext(t.Context(), testcluster.GetExecutable(t), append(f.arguments, "--once")...)
	command.Stdout = writer
	require.NoError(t, command.Run())
	f.requireEqualBuckets()
}
