package recovery

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/backup"
	"github.com/zalvora/zalstore/internal/admin/backup/backupfile"
	"github.com/zalvora/zalstore/internal/admin/recovery"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// singleFlushConfig has a memtable that holds all rows of corruptBackupSource.
var singleFlushConfig = clustertest.Config{
	ConfigureCoordinator: func(config *coordinator.Config) { config.CacheBytes = 512 << 20 },
}

// putPaddedKeys stores 3 tables of rows.
func putPaddedKeys(f *harness.RestoreFixture) {
	for index := range 3000 {
		headers := map[string]string{"padding": base64.StdEncoding.EncodeToString(harness.GenerateContent(index, 5000))}
		options := &client.PutOptions{Headers: headers}
		_, err := f.Store.Put(f.T.Context(), harness.Bucket, fmt.Sprintf("2026/%04d", index), nil, options)
		require.NoError(f.T, err)
	}
}

func pauseCompactions(node *clustertest.Node) (resume func()) {
	var isResumed atomic.Bool
	node.FS.(*disktest.FS).SetInjector(func(disktest.Operation) error {
		for !isResumed.Load() && bytes.Contains(debug.Stack(), []byte("(*DB).compact1")) {
			time.Sleep(time.Second)
		}
		return nil
	})
	return func() { isResumed.Store(true) }
}

// corruptBackupSource calls putPaddedKeys. On the coordinator that serves backups, it flips a bit in the filter block
// of the second table, which holds only object rows. It pauses compactions, which would rewrite that block.
func corruptBackupSource(f *harness.RestoreFixture) (address string, resumeCompactions func()) {
	putPaddedKeys(f)
	_, summary := f.CreateBackup()
	node := f.Cluster.Coordinators[slices.Index(f.Cluster.CoordinatorAddresses, summary.Source)]
	directory := filepath.Join(node.DataDirectory, "metadata", "pebble-1")
	names, err := node.FS.List(directory)
	require.NoError(f.T, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") })
	slices.Sort(names)
	require.Len(f.T, names, 3)
	path := filepath.Join(directory, names[1])

	file, err := node.FS.Open(path)
	require.NoError(f.T, err)
	readable, err := sstable.NewSimpleReadable(file)
	require.NoError(f.T, err)
	options := &pebble.Options{}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(20)
	options.EnsureDefaults()
	table, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	require.NoError(f.T, err)
	defer table.Close()
	layout, err := table.Layout()
	require.NoError(f.T, err)
	require.NoError(f.T, node.FS.(*disktest.FS).FlipBit(path, int64(layout.Filter[0].Offset)+10))
	resumeCompactions = pauseCompactions(node)
	f.T.Cleanup(resumeCompactions)
	f.PutKeys("2027/", 100, 100)
	return node.Address, resumeCompactions
}

// A scan of the rows reads no filter block, but a restore checks every block.
func TestVerifiedBackupCanBeRestored(t *testing.T) {
	harness.RunWithRestorableCluster(t, singleFlushConfig, func(t *testing.T, f *harness.RestoreFixture) {
		damagedAddress, resumeCompactions := corruptBackupSource(f)
		path, summary := f.CreateBackup()
		resumeCompactions()
		require.NotEqual(t, damagedAddress, summary.Source)
		require.Contains(t, summary.RejectedSources[damagedAddress], "checksum mismatch")
		verified, err := backup.VerifyFile(t.Context(), path, harness.IgnoreProgress)
		require.NoError(t, err)
		require.True(t, verified.IsSumVerified)
		require.EqualValues(t, 3100, verified.ObjectCount)
		f.RestoreCluster(path)
		require.Zero(t, f.CountUnreadableKeys([]string{"2026/1500", "2027/0099"}))
	})
}

// Each case has a valid file checksum, as the copy of a damaged coordinator does.
func TestVerificationRefusesEveryBackupThatDoesNotRestore(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.RestoreFixture) {
		keys := f.PutKeys("photo/", 20, 100)
		path, _ := f.CreateBackup()
		for _, node := range f.Cluster.Coordinators {
			node.Kill()
		}
		intact, err := os.ReadFile(path)
		require.NoError(t, err)
		file, err := backupfile.Open(t.Context(), path, harness.IgnoreProgress)
		require.NoError(t, err)
		require.NoError(t, file.Close())

		refusedCount, contentEnd := 0, len(intact)-sha256.Size
		for offset := contentEnd - int(file.GetContentBytes()); offset < contentEnd; offset += 29 {
			damaged := slices.Clone(intact[:contentEnd])
			damaged[offset] ^= 4
			checksum := sha256.Sum256(damaged)
			require.NoError(t, os.WriteFile(path, append(damaged, checksum[:]...), 0o600))
			summary, err := backup.VerifyFile(t.Context(), path, harness.IgnoreProgress)
			if err != nil {
				refusedCount++
				continue
			}
			require.EqualValues(t, len(keys), summary.ObjectCount, "offset %d", offset)
			_, err = recovery.RestoreBackup(t.Context(), recovery.Config{
				FS: disktest.New(), DataDirectory: "/data", Coordinators: []string{"new:1"}, Address: "new:1",
				Client: f.Admin.RPC, SkipsFence: true, OnProgress: harness.IgnoreProgress,
				ConfirmPlan: func(*recovery.Plan) error { return nil },
			}, path)
			require.NoError(t, err, "offset %d", offset)
		}
		require.Positive(t, refusedCount)
	})
}

func TestBackupKeepsItsTablesWhenItsSourceRestarts(t *testing.T) {
	harness.RunWithRestorableCluster(t, singleFlushConfig, func(t *testing.T, f *harness.RestoreFixture) {
		putPaddedKeys(f)
		// A compaction would replace every table of so small a store, so the restarted source finishes none in time.
		resumeCompactions := func() {}
		defer func() { resumeCompactions() }()
		var restarted *clustertest.Node
		restartSource := func(progress string) {
			address, isNearlyCopied := strings.CutSuffix(strings.TrimPrefix(progress, "copying from "), ": 18 MiB of 20 MiB")
			if !isNearlyCopied || restarted != nil {
				return
			}
			restarted = f.Cluster.Coordinators[slices.Index(f.Cluster.CoordinatorAddresses, address)]
			restarted.Kill()
			resumeCompactions = pauseCompactions(restarted)
			restarted.Start()
		}
		directory := t.TempDir()
		summary, err := backup.Create(t.Context(), f.Admin, filepath.Join(directory, "metadata.zbak"), restartSource)
		require.NoError(t, err)
		require.NotNil(t, restarted)
		require.Equal(t, restarted.Address, summary.Source)
		require.Greater(t, summary.ReusedBytes, summary.Size/2)
		require.True(t, summary.IsSumVerified)
		require.EqualValues(t, 3000, summary.ObjectCount)
		files, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Len(t, files, 1)
	})
}
