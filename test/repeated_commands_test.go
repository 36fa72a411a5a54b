package test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/knownbug"
	"github.com/zalvora/zalstore/test/testcluster"
)

func TestRecursiveUndeleteNeedsATimeThatARepetitionKeeps(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	cluster.MustRun("bucket", "versioning", "enable", "photos")
	mustPutText(t, cluster, "cat", "photo")
	cluster.MustRun("undelete", "-r", "photos", "--at", "45m", "--dry-run")
	result := cluster.Run("undelete", "-r", "photos", "--at", "45m", "--until", "30m", "--yes")
	requireFailure(t, result, exitUsage, "an age")
	times := regexp.MustCompile(`with --at (\S+Z) --until (\S+Z)`).FindStringSubmatch(result.Stderr)
	require.NotEmpty(t, times, result.Stderr)
	cluster.MustRun("undelete", "-r", "photos", "--at", times[1], "--until", times[2], "--yes")
}

// undeleteAndOverwrite restores a deleted key and then overwrites it. It returns the command line and its preview.
func undeleteAndOverwrite(t *testing.T, cluster *testcluster.Cluster) (arguments []string, preview string) {
	cluster.MustRun("bucket", "versioning", "enable", "photos")
	mustPutText(t, cluster, "cat", "restored")
	object, err := cluster.NewClient().Head(t.Context(), "photos", "cat")
	require.NoError(t, err)
	time.Sleep(time.Until(object.Modified.Add(time.Second)))
	arguments = []string{"undelete", "-r", "photos", "--at", object.Modified.Format(time.RFC3339Nano), "--yes"}
	cluster.MustRun("rm", "photos/cat")
	result := cluster.Run(arguments...)
	require.Zero(t, result.ExitCode, result.Stderr)
	require.Equal(t, "restored", cluster.MustRun("get", "photos/cat", "-"))
	mustPutText(t, cluster, "cat", "later write")
	return arguments, result.Stderr
}

func TestUndeleteThatIsRepeatedAsAdvisedKeepsLaterWrites(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	arguments, preview := undeleteAndOverwrite(t, cluster)
	_, advice, _ := strings.Cut(preview, "repeat the command with")
	cluster.MustRun(append(arguments, strings.Fields(advice)...)...)
	require.Equal(t, "later write", cluster.MustRun("get", "photos/cat", "-"))
}

func TestUndeleteThatIsRepeatedUnchangedKeepsLaterWrites(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title:   "Repeating `undelete` without the flag from its preview reverts later writes",
		Failure: "the later write was reverted",
	})
	cluster := startCluster(t, smallCluster)
	arguments, _ := undeleteAndOverwrite(t, cluster)
	cluster.MustRun(arguments...)
	require.Equal(t, "later write", cluster.MustRun("get", "photos/cat", "-"), "the later write was reverted")
}

func TestWatchRepeatsTheLinesThatAKilledPipelineHasNotProcessed(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	cluster.MustRun("bucket", "feed", "enable", "photos")
	arguments := []string{
		"watch", "photos", "--once", "--cursor-file", filepath.Join(t.TempDir(), "cursor"), "--cluster", cluster.ManifestPath,
	}
	cluster.MustRun(arguments...)
	for index := range 5 {
		mustPutText(t, cluster, fmt.Sprint("photo", index), "photo")
	}

	// The consumer ends while it processes the second line.
	command := exec.CommandContext(t.Context(), testcluster.GetExecutable(t), arguments...)
	pipe, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	lines := bufio.NewScanner(pipe)
	require.True(t, lines.Scan())
	require.True(t, lines.Scan())
	require.NoError(t, pipe.Close())
	_ = command.Wait() // It exits with an error or by SIGPIPE.

	output := cluster.MustRun(arguments...)
	for index := 1; index < 5; index++ {
		require.Contains(t, output, fmt.Sprint("photo", index))
	}
	require.Empty(t, cluster.MustRun(arguments...))
}

func TestWatchSavesItsStartCursor(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	cluster.MustRun("bucket", "feed", "enable", "photos")
	feed, err := cluster.NewClient().GetFeed(t.Context(), "photos")
	require.NoError(t, err)
	arguments := []string{"watch", "photos", "--once", "--cursor-file", filepath.Join(t.TempDir(), "cursor")}
	require.Empty(t, cluster.MustRun(append(arguments, "--from", string(feed.End))...))
	mustPutText(t, cluster, "cat", "photo")
	require.Contains(t, cluster.MustRun(arguments...), "cat")
}

func TestInterruptedWatchRepeatsItsLastLine(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	cluster.MustRun("bucket", "feed", "enable", "photos")
	mustPutText(t, cluster, "cat", "photo")
	arguments := []string{
		"watch", "photos", "--from", "oldest", "--cursor-file", filepath.Join(t.TempDir(), "cursor"),
		"--cluster", cluster.ManifestPath, "--once",
	}
	command := exec.CommandContext(t.Context(), testcluster.GetExecutable(t), arguments[:len(arguments)-1]...)
	pipe, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	line, err := bufio.NewReader(pipe).ReadString('\n')
	require.NoError(t, err)
	require.NoError(t, command.Process.Signal(os.Interrupt))
	require.NoError(t, command.Wait())
	require.Equal(t, line, cluster.MustRun(arguments...))
	require.Empty(t, cluster.MustRun(arguments...))
}

func TestWatchOnceRepeatsTheLastLineOfAFailedReader(t *testing.T) {
	const failure = "the unprocessed line was omitted"
	knownbug.ExpectFailure(t, knownbug.Bug{Title: "`watch --once` trusts its reader with the last line", Failure: failure})
	cluster := startCluster(t, smallCluster)
	cluster.MustRun("bucket", "feed", "enable", "photos")
	mustPutText(t, cluster, "cat", "photo")
	arguments := []string{
		"watch", "photos", "--once", "--from", "oldest", "--cursor-file", filepath.Join(t.TempDir(), "cursor"),
	}
	cluster.MustRun(arguments...) // This reader fails after it has read the line.
	require.Contains(t, cluster.MustRun(arguments...), "cat", failure)
}
