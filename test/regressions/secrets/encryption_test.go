package secrets

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/backup"
	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/volume"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func countVolumesWith(f *harness.Fixture, pattern []byte) (count int) {
	time.Sleep(time.Second + time.Microsecond) // No file changes until this goroutine blocks again.
	for _, node := range f.Cluster.Volumes {
		if bytes.Contains(harness.ReadAllFiles(f.T, node, node.DataDirectory), pattern) {
			count++
		}
	}
	return count
}

func raiseWithRootKey(f *harness.Fixture, path string) *chunkcipher.RootKey {
	key, err := f.Admin.PrepareRootKey(f.T.Context(), path)
	require.NoError(f.T, err)
	require.NoError(f.T, f.Admin.RaiseClusterVersion(f.T.Context(), protocol.SupportedClusterVersion))
	require.NoError(f.T, f.Admin.SetRootKey(f.T.Context(), key))
	return key
}

func getEncryptionHeader(f *harness.Fixture, key string) chunkcipher.Header {
	response, err := protocol.MethodLookup.Call(f.T.Context(), f.Admin.RPC.GetPeer(f.GetReport().Leader),
		&protocol.LookupRequest{Bucket: harness.Bucket, Key: key, SupportedVersion: protocol.SupportedClusterVersion})
	require.NoError(f.T, err)
	return response.Chunks[0].Encryption
}

func TestNoPlaintextOrKeyReachesVolumesAfterRaise(t *testing.T) {
	harness.RunWithRestorableCluster(t, harness.Version0Config, func(t *testing.T, f *harness.RestoreFixture) {
		oldPattern, pattern := []byte("written before the raise"), []byte("written after the raise")
		f.PutContent("old", oldPattern)
		require.Equal(t, protocol.ReplicaCount, countVolumesWith(f.Fixture, oldPattern))
		rootKey := raiseWithRootKey(f.Fixture, filepath.Join(t.TempDir(), "root.key"))

		contents := map[string][]byte{
			"small": pattern, "photo": bytes.Repeat(pattern, 20_000), "large": bytes.Repeat(pattern, 400_000),
		}
		for key, content := range contents {
			f.PutContent(key, content)
		}
		upload := f.CreateUpload("video")
		_, err := f.Store.CompleteUpload(t.Context(), upload, []client.Part{f.PutPart(upload, 1, pattern)}, nil)
		require.NoError(t, err)
		_, err = f.Store.Copy(t.Context(), harness.Bucket, "copy", client.CopySource{Bucket: harness.Bucket, Key: "small"},
			nil)
		require.NoError(t, err)
		require.NotEqual(t, getEncryptionHeader(f.Fixture, "small"), getEncryptionHeader(f.Fixture, "copy"))
		for _, secret := range [][]byte{pattern, rootKey.GetMaterial(), rootKey.DeriveDataKey(1).GetMaterial()} {
			require.Zero(t, countVolumesWith(f.Fixture, secret))
		}

		f.Store = f.ConnectClient("reader", 0)
		const offset, length = protocol.BlockBytes + 7, 5 << 20
		object, err := f.Store.Get(t.Context(), harness.Bucket, "large", &client.GetOptions{Offset: offset, Length: length})
		require.NoError(t, err)
		defer object.Close()
		actual, err := io.ReadAll(object)
		require.NoError(t, err)
		require.True(t, bytes.Equal(contents["large"][offset:][:length], actual))
		contents["old"], contents["video"], contents["copy"] = oldPattern, pattern, pattern
		for key, content := range contents {
			f.RequireObject(harness.Bucket, key, content)
		}
	})
}

func TestRotationAppliesAtOnceAndSurvivesRestore(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.RestoreFixture) {
		content := harness.GenerateContent(1, 100_000)
		f.PutContent("first", content)
		require.Contains(t, f.GetReport().Warnings,
			"no backup holds the root key, without which no object can be decrypted; run 'zalstore backup'")
		path, _ := f.CreateBackup()
		require.True(t, f.GetReport().Encryption.IsBackedUp)
		require.ErrorContains(t, f.Admin.SetRootKey(t.Context(), chunkcipher.GenerateRootKey()), "cannot replace")

		_, err := f.Admin.RotateDataKey(t.Context())
		require.NoError(t, err)
		f.PutContent("second", content)
		id, err := getEncryptionHeader(f.Fixture, "second").ParseKeyID()
		require.NoError(t, err)
		require.EqualValues(t, 2, id.Generation)
		_, err = protocol.MethodGetDataKey.Call(t.Context(), f.Admin.RPC.GetPeer(f.GetReport().Leader),
			&protocol.DataKey{RootKeyHash: uint64(id.RootKeyHash), Generation: 3})
		require.ErrorContains(t, err, "later than the current one")
		f.Store = f.ConnectClient("reader", 0)
		f.RequireObject(harness.Bucket, "first", content)
		f.RequireObject(harness.Bucket, "second", content)

		f.RestoreCluster(path)
		f.RequireObject(harness.Bucket, "first", content)
		entries, summary := f.RecoverWrites()
		f.RequireObject(summary.Bucket, entries["second"][0].RecoveredKey, content)
	})
}

func TestRestoreFromBeforeRaiseNeedsRootKey(t *testing.T) {
	for name, isKeyLost := range map[string]bool{"with the file": false, "declared lost": true} {
		f, lostKey, config := &harness.RestoreFixture{}, chunkcipher.RootKeyHash(0), harness.Version0Config
		config.ConfigureVolume = func(c *volume.Config) { c.MoveToClusterID, c.LostRootKey = f.RestoredClusterID, lostKey }
		scenario := func(t *testing.T, base *harness.Fixture) {
			f.Fixture = base
			content, directory := harness.GenerateContent(1, 100_000), t.TempDir()
			f.PutContent("old", content)
			backupPath, _ := f.CreateBackup()
			keyPath := filepath.Join(directory, "root.key")
			hash := raiseWithRootKey(f.Fixture, keyPath).ComputeHash()
			newKeys := f.PutKeys("new", 20, 1000)
			f.PutContent("photo", content)

			f.RestoreCoordinators(backupPath)
			f.Admin = f.Cluster.NewOperator()
			t.Cleanup(f.Admin.Close)
			requireRefusals := func(reason string) {
				time.Sleep(30 * time.Second)
				_, err := backup.Create(t.Context(), f.Admin, filepath.Join(directory, "keyless.zbak"), harness.IgnoreProgress)
				require.ErrorContains(t, err, reason)
				_, err = f.Admin.PrepareRootKey(t.Context(), filepath.Join(directory, "other.key"))
				require.ErrorContains(t, err, reason)
			}
			requireRefusals("only 0 of 6 volumes have registered")
			for _, node := range f.Cluster.Volumes {
				_ = node.Stop()
				node.Start()
			}
			requireRefusals("lacks root key " + hash.String())
			require.Contains(t, f.GetReport().Problems[0], "lacks root key")

			if isKeyLost {
				lostKey = hash
			} else {
				raiseWithRootKey(f.Fixture, keyPath)
			}
			f.MoveVolumes(f.Cluster.Volumes...)
			lostKey = 0
			f.MoveVolumes(f.Cluster.Volumes...)
			f.RequireObject(harness.Bucket, "old", content)
			entries, summary := f.RecoverWrites()
			if isKeyLost {
				require.Contains(t, entries["photo"][0].Detail, "lacks root key")
			} else {
				require.Equal(t, len(newKeys)+1, summary.RecoveredCount)
				f.RequireObject(summary.Bucket, entries["photo"][0].RecoveredKey, content)
			}
		}
		t.Run(name, func(t *testing.T) { harness.RunWithCluster(t, config, scenario) })
	}
}

// The backup predates the raise. Volumes that have not registered may hold ciphertext.
func TestRestoredClusterGetsNoKeyOrBackupBeforeMostVolumesRegister(t *testing.T) {
	harness.RunWithRestorableCluster(t, harness.Version0Config, func(t *testing.T, f *harness.RestoreFixture) {
		directory, withoutCiphertext := t.TempDir(), f.Cluster.Volumes[0]
		backupPath, _ := f.CreateBackup()
		require.NoError(t, withoutCiphertext.Stop())
		time.Sleep(5 * time.Second)
		raiseWithRootKey(f.Fixture, filepath.Join(directory, "root.key"))
		f.PutKeys("new", 20, 1000)
		foreignKeyPath := filepath.Join(directory, "foreign.key")
		require.NoError(t, os.WriteFile(foreignKeyPath, chunkcipher.GenerateRootKey().EncodeFile(), 0o600))

		f.IsRestoreForced = true
		f.RestoreCoordinators(backupPath)
		for _, node := range f.Cluster.Volumes {
			_ = node.Stop() // It has exited if it has met the new cluster.
		}
		f.Admin = f.Cluster.NewOperator()
		t.Cleanup(f.Admin.Close)
		requireRefusals := func() {
			t.Helper()
			time.Sleep(20 * time.Second)
			_, backupErr := backup.Create(t.Context(), f.Admin, filepath.Join(t.TempDir(), "keyless.zbak"),
				harness.IgnoreProgress)
			_, newKeyErr := f.Admin.PrepareRootKey(t.Context(), filepath.Join(t.TempDir(), "new.key"))
			_, foreignKeyErr := f.Admin.PrepareRootKey(t.Context(), foreignKeyPath)
			for _, err := range []error{backupErr, newKeyErr, foreignKeyErr} {
				assert.ErrorContains(t, err, "start the volumes first")
			}
		}
		requireRefusals()
		withoutCiphertext.Start()
		requireRefusals()
	})
}

func TestRestoreFromBeforeRaiseReturnsToNoRetiredDataKey(t *testing.T) {
	harness.RunWithRestorableCluster(t, harness.Version0Config, func(t *testing.T, f *harness.RestoreFixture) {
		backupPath, _ := f.CreateBackup()
		key := raiseWithRootKey(f.Fixture, filepath.Join(t.TempDir(), "root.key"))
		lostGeneration, err := f.Admin.RotateDataKey(t.Context())
		require.NoError(t, err)
		f.RestoreCoordinators(backupPath)
		f.Admin = f.Cluster.NewOperator()
		t.Cleanup(f.Admin.Close)
		time.Sleep(20 * time.Second)
		require.NoError(t, f.Admin.RaiseClusterVersion(t.Context(), protocol.ClusterVersion2))
		require.NoError(t, f.Admin.SetRootKey(t.Context(), key))
		require.Greater(t, f.GetReport().Encryption.DataKeyGeneration, lostGeneration)
	})
}

func TestUpgradedClusterGivesABackupWhileItsVolumesAreDown(t *testing.T) {
	harness.RunWithRestorableCluster(t, harness.Version0Config, func(t *testing.T, f *harness.RestoreFixture) {
		for _, node := range f.Cluster.Volumes {
			require.NoError(t, node.Stop())
		}
		path, _ := f.CreateBackup()
		require.FileExists(t, path)
	})
}

// Each write begins under one data key or none, reaches no volume, and begins again under the next key.
func TestKeyChangesBetweenTheTransactionsOfAWrite(t *testing.T) {
	harness.RunWithRestorableCluster(t, harness.Version0Config, func(t *testing.T, f *harness.RestoreFixture) {
		keyPath, contents := filepath.Join(t.TempDir(), "root.key"), map[string][]byte{}
		rotateKey := func() {
			_, err := f.Admin.RotateDataKey(t.Context())
			require.NoError(t, err)
		}
		for index, changeKey := range []func(){func() { raiseWithRootKey(f.Fixture, keyPath) }, rotateKey, rotateKey} {
			for _, node := range f.Cluster.Volumes {
				f.Cluster.Fabric.Block("client", node.Name)
			}
			photo, video := fmt.Sprint("photo", index), fmt.Sprint("video", index)
			contents[photo] = harness.GenerateContent(index, 400_000)
			contents[video] = harness.GenerateContent(index, protocol.MaxChunkBytes+70_000)
			var writers sync.WaitGroup
			for _, key := range []string{photo, video} {
				writers.Go(func() {
					_, err := f.Store.Put(t.Context(), harness.Bucket, key, bytes.NewReader(contents[key]), nil)
					assert.NoError(t, err)
				})
			}
			time.Sleep(100 * time.Millisecond)
			changeKey()
			f.Cluster.Fabric.ResetConnections("client")
			time.Sleep(4 * time.Second) // The dials time out.
			f.Cluster.Fabric.Heal()
			writers.Wait()
			for _, key := range []string{photo, video} {
				id, err := getEncryptionHeader(f.Fixture, key).ParseKeyID()
				require.NoError(t, err)
				require.EqualValues(t, index+1, id.Generation, key)
			}
			time.Sleep(time.Minute)
		}
		f.Store = f.ConnectClient("reader", 0)
		for key, content := range contents {
			f.RequireObject(harness.Bucket, key, content)
		}
	})
}

func TestBackupFromAfterRaiseRestoresWithoutTheKeyFile(t *testing.T) {
	harness.RunWithRestorableCluster(t, harness.Version0Config, func(t *testing.T, f *harness.RestoreFixture) {
		first, second := harness.GenerateContent(1, 5<<20), harness.GenerateContent(2, 100_000)
		f.PutContent("plaintext", second)
		upload := f.CreateUpload("mixed")
		parts := []client.Part{f.PutPart(upload, 1, first)}
		hash := raiseWithRootKey(f.Fixture, filepath.Join(t.TempDir(), "root.key")).ComputeHash()
		_, err := f.Store.CompleteUpload(t.Context(), upload, append(parts, f.PutPart(upload, 2, second)), nil)
		require.NoError(t, err)
		f.PutContent("ciphertext", second)
		path, _ := f.CreateBackup()
		video := harness.GenerateContent(3, protocol.MaxChunkBytes+70_000)
		f.PutContent("retained", video)

		f.RestoreCluster(path)
		require.Equal(t, hash.String(), f.GetReport().Encryption.RootKey)
		for key, content := range map[string][]byte{"plaintext": second, "mixed": slices.Concat(first, second),
			"ciphertext": second} {
			f.RequireObject(harness.Bucket, key, content)
			object, err := f.Store.Get(t.Context(), harness.Bucket, key, &client.GetOptions{OmitContent: true})
			require.NoError(t, err)
			require.Equal(t, key == "ciphertext", object.IsEncrypted, key)
			require.NoError(t, object.Close())
		}
		entries, summary := f.RecoverWrites()
		f.RequireObject(summary.Bucket, entries["retained"][0].RecoveredKey, video)
		require.Zero(t, countVolumesWith(f.Fixture, video[:1000]))
	})
}
