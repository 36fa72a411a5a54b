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

	"github.com/zalvora/zalstore/test/testcluster"
)

func TestRecursiveUndeleteNeedsATimeThatARepetitionKeeps(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	cluster.MustRun("bucket", "versioning", "enable", "photos")
	mustPutText(t, cluster, "cat", "photo")
	cluster.MustRun("undelete", "-r", "photos", "--at", "45m", "--until", "30m", "--dry-run")
	result := cluster.Run("undelete", "-r", "photos", "--at", "45m", "--until", "30m", "--yes")
	requireFailure(t, result, exitUsage, "an age")
	times := regexp.MustCompile(`with --at (\S+Z) --until (\S+Z)`).FindStringSubmatch(result.Stderr)
	require.NotEmpty(t, times, result.Stderr)
	cluster.MustRun("undelete", "-r", "photos", "--at", times[1], "--until", times[2], "--yes")
}

func TestUndeleteThatIsRepeatedUnchangedKeepsLaterWrites(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	cluster.MustRun("bucket", "versioning", "enable", "photos")
	mustPutText(t, cluster, "cat", "restored")
	object, err := cluster.NewClient().Head(t.Context(), "photos", "cat")
	require.NoError(t, err)
	time.Sleep(time.Until(object.Modified.Add(time.Second)))
	arguments := []string{"undelete", "-r", "photos", "--at", object.Modified.Format(time.RFC3339Nano), "--yes"}
	cluster.MustRun("rm", "photos/cat")
	refusal := cluster.Run(arguments...)
	requireFailure(t, refusal, exitUsage, "--at needs --until")
	suggestedFlag := regexp.MustCompile(`--until \S+Z`).FindString(refusal.Stderr)
	arguments = append(arguments, strings.Fields(suggestedFlag)...)
	cluster.MustRun(arguments...)
	require.Equal(t, "restored", cluster.MustRun("get", "photos/cat", "-"))

	mustPutText(t, cluster, "cat", "later write")
	require.Contains(t, cluster.MustRun(arguments...), "1 skipped: changed after --until")
	require.Equal(t, "later write", cluster.MustRun("get", "photos/cat", "-"))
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
	lastLine := output[strings.LastIndex(strings.TrimSuffix(output, "\n"), "\n")+1:]
	require.Equal(t, lastLine, cluster.MustRun(arguments...))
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
	mustPutText(t, cluster, "dog", "photo")
	nextLine, isRepeated := strings.CutPrefix(cluster.MustRun(arguments...), line)
	require.True(t, isRepeated)
	require.Contains(t, nextLine, "dog")
	require.Equal(t, nextLine, cluster.MustRun(arguments...))
}

func TestWatchOnceRepeatsTheLastLineOfAFailedReader(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	cluster.MustRun("bucket", "feed", "enable", "photos")
	mustPutText(t, cluster, "cat", "photo")
	arguments := []string{
		"watch", "photos", "--once", "--from", "oldest", "--cursor-file", filepath.Join(t.TempDir(), "cursor"),
	}
	cluster.MustRun(arguments...) // This reader fails after it has read the line.
	require.Contains(t, cluster.MustRun(arguments...), "cat", "the unprocessed line was omitted")
}
