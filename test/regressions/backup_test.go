package regressions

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
)

// singleFlushConfig has a memtable that holds all rows of corruptBackupSource.
var singleFlushConfig = clustertest.Config{
	ConfigureCoordinator: func(config *coordinator.Config) { config.CacheBytes = 512 << 20 },
}

// putPaddedKeys stores 3 tables of rows.
func (f *restoreFixture) putPaddedKeys() {
	for index := range 3000 {
		headers := map[string]string{"padding": base64.StdEncoding.EncodeToString(generateContent(index, 5000))}
		options := &client.PutOptions{Headers: headers}
		_, err := f.store.Put(f.t.Context(), bucket, fmt.Sprintf("2026/%04d", index), nil, options)
		require.NoError(f.t, err)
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
func (f *restoreFixture) corruptBackupSource() (address string, resumeCompactions func()) {
	f.putPaddedKeys()
	_, summary := f.createBackup()
	node := f.cluster.Coordinators[slices.Index(f.cluster.CoordinatorAddresses, summary.Source)]
	directory := filepath.Join(node.DataDirectory, "metadata", "pebble-1")
	names, err := node.FS.List(directory)
	require.NoError(f.t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") })
	slices.Sort(names)
	require.Len(f.t, names, 3)
	path := filepath.Join(directory, names[1])

	file, err := node.FS.Open(path)
	require.NoError(f.t, err)
	readable, err := sstable.NewSimpleReadable(file)
	require.NoError(f.t, err)
	options := &pebble.Options{}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(20)
	options.EnsureDefaults()
	table, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	require.NoError(f.t, err)
	defer table.Close()
	layout, err := table.Layout()
	require.NoError(f.t, err)
	require.NoError(f.t, node.FS.(*disktest.FS).FlipBit(path, int64(layout.Filter[0].Offset)+10))
	resumeCompactions = pauseCompactions(node)
	f.t.Cleanup(resumeCompactions)
	f.putKeys("2027/", 100, 100)
	return node.Address, resumeCompactions
}

// A scan of the rows reads no filter block, but a restore checks every block.
func TestVerifiedBackupCanBeRestored(t *testing.T) {
	runWithRestorableCluster(t, singleFlushConfig, func(t *testing.T, f *restoreFixture) {
		damagedAddress, resumeCompactions := f.corruptBackupSource()
		path, summary := f.createBackup()
		resumeCompactions()
		require.NotEqual(t, damagedAddress, summary.Source)
		require.Contains(t, summary.RejectedSources[damagedAddress], "checksum mismatch")
		verified, err := backup.VerifyFile(t.Context(), path, ignoreProgress)
		require.NoError(t, err)
		require.True(t, verified.IsSumVerified)
		require.EqualValues(t, 3100, verified.ObjectCount)
		f.restoreCluster(path)
		require.Zero(t, f.countUnreadableKeys([]string{"2026/1500", "2027/0099"}))
	})
}

// Each case has a valid file checksum, as the copy of a damaged coordinator does.
func TestVerificationRefusesEveryBackupThatDoesNotRestore(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *restoreFixture) {
		keys := f.putKeys("photo/", 20, 100)
		path, _ := f.createBackup()
		for _, node := range f.cluster.Coordinators {
			node.Kill()
		}
		intact, err := os.ReadFile(path)
		require.NoError(t, err)
		file, err := backupfile.Open(t.Context(), path, ignoreProgress)
		require.NoError(t, err)
		require.NoError(t, file.Close())

		refusedCount, contentEnd := 0, len(intact)-sha256.Size
		for offset := contentEnd - int(file.GetContentBytes()); offset < contentEnd; offset += 29 {
			damaged := slices.Clone(intact[:contentEnd])
			damaged[offset] ^= 4
			checksum := sha256.Sum256(damaged)
			require.NoError(t, os.WriteFile(path, append(damaged, checksum[:]...), 0o600))
			summary, err := backup.VerifyFile(t.Context(), path, ignoreProgress)
			if err != nil {
				refusedCount++
				continue
			}
			require.EqualValues(t, len(keys), summary.ObjectCount, "offset %d", offset)
			_, err = recovery.RestoreBackup(t.Context(), recovery.Config{
				FS: disktest.New(), DataDirectory: "/data", Coordinators: []string{"new:1"}, Address: "new:1",
				Client: f.admin.RPC, SkipsFence: true, OnProgress: ignoreProgress,
				ConfirmPlan: func(*recovery.Plan) error { return nil },
			}, path)
			require.NoError(t, err, "offset %d", offset)
		}
		require.Positive(t, refusedCount)
	})
}

func TestBackupKeepsItsTablesWhenItsSourceRestarts(t *testing.T) {
	runWithRestorableCluster(t, singleFlushConfig, func(t *testing.T, f *restoreFixture) {
		f.putPaddedKeys()
		// A compaction would replace every table of so small a store, so the restarted source finishes none in time.
		resumeCompactions := func() {}
		defer func() { resumeCompactions() }()
		var restarted *clustertest.Node
		restartSource := func(progress string) {
			address, isNearlyCopied := strings.CutSuffix(strings.TrimPrefix(progress, "copying from "), ": 18 MiB of 20 MiB")
			if !isNearlyCopied || restarted != nil {
				return
			}
			restarted = f.cluster.Coordinators[slices.Index(f.cluster.CoordinatorAddresses, address)]
			restarted.Kill()
			resumeCompactions = pauseCompactions(restarted)
			restarted.Start()
		}
		directory := t.TempDir()
		summary, err := backup.Create(t.Context(), f.admin, filepath.Join(directory, "metadata.zbak"), restartSource)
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
