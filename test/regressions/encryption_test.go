package regressions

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
)

// readStoredBytes returns the first replica of key as its volume stores it.
func (f *fixture) readStoredBytes(key string) []byte {
	replica := f.listReplicas(key)[0]
	volumes := f.admin.Router.GetVolumes()
	_, payload, err := protocol.MethodRead.CallWithPayload(f.t.Context(),
		f.admin.RPC.GetPeer(volumes.Routes[replica.VolumeId].Address),
		&protocol.ReadRequest{ClusterId: volumes.ClusterID, VolumeId: replica.VolumeId, TransactionId: replica.TransactionId},
		nil)
	require.NoError(f.t, err)
	defer payload.Release()
	return bytes.Clone(payload.Bytes())
}

func (f *fixture) countVolumesWith(pattern []byte) (count int) {
	time.Sleep(time.Second + time.Microsecond) // No file changes until this goroutine blocks again.
	for _, node := range f.cluster.Volumes {
		if bytes.Contains(readAllFiles(f.t, node, node.DataDirectory), pattern) {
			count++
		}
	}
	return count
}

func (f *fixture) raiseWithRootKey(path string) *chunkcipher.RootKey {
	key, err := f.admin.PrepareRootKey(f.t.Context(), path)
	require.NoError(f.t, err)
	require.NoError(f.t, f.admin.RaiseClusterVersion(f.t.Context(), protocol.ClusterVersion1))
	require.NoError(f.t, f.admin.SetRootKey(f.t.Context(), key))
	return key
}

func (f *fixture) getEncryptionHeader(key string) chunkcipher.Header {
	response, err := protocol.MethodLookup.Call(f.t.Context(), f.admin.RPC.GetPeer(f.getReport().Leader),
		&protocol.LookupRequest{Bucket: bucket, Key: key, SupportedVersion: protocol.SupportedClusterVersion})
	require.NoError(f.t, err)
	return response.Chunks[0].Encryption
}

func TestNoPlaintextOrKeyReachesVolumesAfterRaise(t *testing.T) {
	runWithRestorableCluster(t, version0Config, func(t *testing.T, f *restoreFixture) {
		oldPattern, pattern := []byte("written before the raise"), []byte("written after the raise")
		f.putContent("old", oldPattern)
		require.Equal(t, protocol.ReplicaCount, f.countVolumesWith(oldPattern))
		rootKey := f.raiseWithRootKey(filepath.Join(t.TempDir(), "root.key"))

		contents := map[string][]byte{
			"small": pattern, "photo": bytes.Repeat(pattern, 20_000), "large": bytes.Repeat(pattern, 400_000),
		}
		for key, content := range contents {
			f.putContent(key, content)
		}
		upload := f.createUpload("video")
		_, err := f.store.CompleteUpload(t.Context(), upload, []client.Part{f.putPart(upload, 1, pattern)}, nil)
		require.NoError(t, err)
		_, err = f.store.Copy(t.Context(), bucket, "copy", client.CopySource{Bucket: bucket, Key: "small"}, nil)
		require.NoError(t, err)
		require.NotEqual(t, f.getEncryptionHeader("small"), f.getEncryptionHeader("copy"))
		for _, secret := range [][]byte{pattern, rootKey.GetMaterial(), rootKey.DeriveDataKey(1).GetMaterial()} {
			require.Zero(t, f.countVolumesWith(secret))
		}

		f.store = f.connectClient("reader", 0)
		const offset, length = protocol.BlockBytes + 7, 5 << 20
		object, err := f.store.Get(t.Context(), bucket, "large", &client.GetOptions{Offset: offset, Length: length})
		require.NoError(t, err)
		defer object.Close()
		actual, err := io.ReadAll(object)
		require.NoError(t, err)
		require.True(t, bytes.Equal(contents["large"][offset:][:length], actual))
		contents["old"], contents["video"], contents["copy"] = oldPattern, pattern, pattern
		for key, content := range contents {
			f.requireObject(bucket, key, content)
		}
	})
}

func TestRotationAppliesAtOnceAndSurvivesRestore(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *restoreFixture) {
		content := generateContent(1, 100_000)
		f.putContent("first", content)
		require.Contains(t, f.getReport().Warnings,
			"no backup holds the root key, without which no object can be decrypted; run 'zalstore backup'")
		path, _ := f.createBackup()
		require.True(t, f.getReport().Encryption.IsBackedUp)
		require.ErrorContains(t, f.admin.SetRootKey(t.Context(), chunkcipher.GenerateRootKey()), "cannot replace")

		_, err := f.admin.RotateDataKey(t.Context())
		require.NoError(t, err)
		f.putContent("second", content)
		id, err := f.getEncryptionHeader("second").ParseKeyID()
		require.NoError(t, err)
		require.EqualValues(t, 2, id.Generation)
		_, err = protocol.MethodGetDataKey.Call(t.Context(), f.admin.RPC.GetPeer(f.getReport().Leader),
			&protocol.DataKey{RootKeyHash: uint64(id.RootKeyHash), Generation: 3})
		require.ErrorContains(t, err, "later than the current one")
		f.store = f.connectClient("reader", 0)
		f.requireObject(bucket, "first", content)
		f.requireObject(bucket, "second", content)

		f.restoreCluster(path)
		f.requireObject(bucket, "first", content)
		entries, summary := f.recoverWrites()
		f.requireObject(summary.Bucket, entries["second"][0].RecoveredKey, content)
	})
}

func TestRestoreFromBeforeRaiseNeedsRootKey(t *testing.T) {
	for name, isKeyLost := range map[string]bool{"with the file": false, "declared lost": true} {
		f, lostKey, config := &restoreFixture{}, chunkcipher.RootKeyHash(0), version0Config
		config.ConfigureVolume = func(c *volume.Config) { c.MoveToClusterID, c.LostRootKey = f.restoredClusterID, lostKey }
		scenario := func(t *testing.T, base *fixture) {
			f.fixture = base
			content, directory := generateContent(1, 100_000), t.TempDir()
			f.putContent("old", content)
			backupPath, _ := f.createBackup()
			keyPath := filepath.Join(directory, "root.key")
			hash := f.raiseWithRootKey(keyPath).ComputeHash()
			newKeys := f.putKeys("new", 20, 1000)
			f.putContent("photo", content)

			f.restoreCoordinators(backupPath)
			f.admin = f.cluster.NewOperator()
			t.Cleanup(f.admin.Close)
			requireRefusals := func(reason string) {
				time.Sleep(30 * time.Second)
				_, err := backup.Create(t.Context(), f.admin, filepath.Join(directory, "keyless.zbak"), ignoreProgress)
				require.ErrorContains(t, err, reason)
				_, err = f.admin.PrepareRootKey(t.Context(), filepath.Join(directory, "other.key"))
				require.ErrorContains(t, err, reason)
			}
			requireRefusals("only 0 of 6 volumes have registered")
			for _, node := range f.cluster.Volumes {
				_ = node.Stop()
				node.Start()
			}
			requireRefusals("lacks root key " + hash.String())
			require.Contains(t, f.getReport().Problems[0], "lacks root key")

			if isKeyLost {
				lostKey = hash
			} else {
				f.raiseWithRootKey(keyPath)
			}
			f.moveVolumes(f.cluster.Volumes...)
			lostKey = 0
			f.moveVolumes(f.cluster.Volumes...)
			f.requireObject(bucket, "old", content)
			entries, summary := f.recoverWrites()
			if isKeyLost {
				require.Contains(t, entries["photo"][0].Detail, "lacks root key")
			} else {
				require.Equal(t, len(newKeys)+1, summary.RecoveredCount)
				f.requireObject(summary.Bucket, entries["photo"][0].RecoveredKey, content)
			}
		}
		t.Run(name, func(t *testing.T) { runWithCluster(t, config, scenario) })
	}
}

// The backup predates the raise. Volumes that have not registered may hold ciphertext.
func TestRestoredClusterGetsNoKeyOrBackupBeforeMostVolumesRegister(t *testing.T) {
	runWithRestorableCluster(t, version0Config, func(t *testing.T, f *restoreFixture) {
		directory, withoutCiphertext := t.TempDir(), f.cluster.Volumes[0]
		backupPath, _ := f.createBackup()
		require.NoError(t, withoutCiphertext.Stop())
		time.Sleep(5 * time.Second)
		f.raiseWithRootKey(filepath.Join(directory, "root.key"))
		f.putKeys("new", 20, 1000)
		foreignKeyPath := filepath.Join(directory, "foreign.key")
		require.NoError(t, os.WriteFile(foreignKeyPath, chunkcipher.GenerateRootKey().EncodeFile(), 0o600))

		f.isRestoreForced = true
		f.restoreCoordinators(backupPath)
		for _, node := range f.cluster.Volumes {
			_ = node.Stop() // It has exited if it has met the new cluster.
		}
		f.admin = f.cluster.NewOperator()
		t.Cleanup(f.admin.Close)
		requireRefusals := func() {
			t.Helper()
			time.Sleep(20 * time.Second)
			_, backupErr := backup.Create(t.Context(), f.admin, filepath.Join(t.TempDir(), "keyless.zbak"), ignoreProgress)
			_, newKeyErr := f.admin.PrepareRootKey(t.Context(), filepath.Join(t.TempDir(), "new.key"))
			_, foreignKeyErr := f.admin.PrepareRootKey(t.Context(), foreignKeyPath)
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
	runWithRestorableCluster(t, version0Config, func(t *testing.T, f *restoreFixture) {
		backupPath, _ := f.createBackup()
		key := f.raiseWithRootKey(filepath.Join(t.TempDir(), "root.key"))
		lostGeneration, err := f.admin.RotateDataKey(t.Context())
		require.NoError(t, err)
		f.restoreCoordinators(backupPath)
		f.admin = f.cluster.NewOperator()
		t.Cleanup(f.admin.Close)
		time.Sleep(20 * time.Second)
		require.NoError(t, f.admin.RaiseClusterVersion(t.Context(), protocol.ClusterVersion2))
		require.NoError(t, f.admin.SetRootKey(t.Context(), key))
		require.Greater(t, f.getReport().Encryption.DataKeyGeneration, lostGeneration)
	})
}

func TestUpgradedClusterGivesABackupWhileItsVolumesAreDown(t *testing.T) {
	runWithRestorableCluster(t, version0Config, func(t *testing.T, f *restoreFixture) {
		for _, node := range f.cluster.Volumes {
			require.NoError(t, node.Stop())
		}
		path, _ := f.createBackup()
		require.FileExists(t, path)
	})
}

// Each write begins under one data key or none, reaches no volume, and begins again under the next key.
func TestKeyChangesBetweenTheTransactionsOfAWrite(t *testing.T) {
	runWithRestorableCluster(t, version0Config, func(t *testing.T, f *restoreFixture) {
		keyPath, contents := filepath.Join(t.TempDir(), "root.key"), map[string][]byte{}
		rotateKey := func() {
			_, err := f.admin.RotateDataKey(t.Context())
			require.NoError(t, err)
		}
		for index, changeKey := range []func(){func() { f.raiseWithRootKey(keyPath) }, rotateKey, rotateKey} {
			for _, node := range f.cluster.Volumes {
				f.cluster.Fabric.Block("client", node.Name)
			}
			photo, video := fmt.Sprint("photo", index), fmt.Sprint("video", index)
			contents[photo] = generateContent(index, 400_000)
			contents[video] = generateContent(index, protocol.MaxChunkBytes+70_000)
			var writers sync.WaitGroup
			for _, key := range []string{photo, video} {
				writers.Go(func() {
					_, err := f.store.Put(t.Context(), bucket, key, bytes.NewReader(contents[key]), nil)
					assert.NoError(t, err)
				})
			}
			time.Sleep(100 * time.Millisecond)
			changeKey()
			f.cluster.Fabric.ResetConnections("client")
			time.Sleep(4 * time.Second) // The dials time out.
			f.cluster.Fabric.Heal()
			writers.Wait()
			for _, key := range []string{photo, video} {
				id, err := f.getEncryptionHeader(key).ParseKeyID()
				require.NoError(t, err)
				require.EqualValues(t, index+1, id.Generation, key)
			}
			time.Sleep(time.Minute)
		}
		f.store = f.connectClient("reader", 0)
		for key, content := range contents {
			f.requireObject(bucket, key, content)
		}
	})
}

func TestBackupFromAfterRaiseRestoresWithoutTheKeyFile(t *testing.T) {
	runWithRestorableCluster(t, version0Config, func(t *testing.T, f *restoreFixture) {
		first, second := generateContent(1, 5<<20), generateContent(2, 100_000)
		f.putContent("plaintext", second)
		upload := f.createUpload("mixed")
		parts := []client.Part{f.putPart(upload, 1, first)}
		hash := f.raiseWithRootKey(filepath.Join(t.TempDir(), "root.key")).ComputeHash()
		_, err := f.store.CompleteUpload(t.Context(), upload, append(parts, f.putPart(upload, 2, second)), nil)
		require.NoError(t, err)
		f.putContent("ciphertext", second)
		path, _ := f.createBackup()
		video := generateContent(3, protocol.MaxChunkBytes+70_000)
		f.putContent("retained", video)

		f.restoreCluster(path)
		require.Equal(t, hash.String(), f.getReport().Encryption.RootKey)
		for key, content := range map[string][]byte{"plaintext": second, "mixed": slices.Concat(first, second),
			"ciphertext": second} {
			f.requireObject(bucket, key, content)
			object, err := f.store.Get(t.Context(), bucket, key, &client.GetOptions{OmitContent: true})
			require.NoError(t, err)
			require.Equal(t, key == "ciphertext", object.IsEncrypted, key)
			require.NoError(t, object.Close())
		}
		entries, summary := f.recoverWrites()
		f.requireObject(summary.Bucket, entries["retained"][0].RecoveredKey, video)
		require.Zero(t, f.countVolumesWith(video[:1000]))
	})
}
