package harness

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

// DeleteLongKeys adds about 1 KiB per key to the log.
func (f *Fixture) DeleteLongKeys(keyCount int) {
	for index := range keyCount {
		require.NoError(f.T, f.Store.Delete(f.T.Context(), Bucket, fmt.Sprintf("%01000d", index), nil))
		time.Sleep(20 * time.Millisecond)
	}
	time.Sleep(2 * time.Second)
}

// PutAndGetDate verifies that the put and a later lookup report the same date.
func (f *Fixture) PutAndGetDate(key string, size int) time.Time {
	written, err := f.Store.Put(f.T.Context(), Bucket, key, bytes.NewReader(GenerateContent(0, size)), nil)
	require.NoError(f.T, err)
	stored, err := f.Store.Head(f.T.Context(), Bucket, key)
	require.NoError(f.T, err)
	require.Equal(f.T, stored.Modified, written.Modified)
	return stored.Modified
}

func (f *Fixture) SetRules(rules ...client.LifecycleRule) {
	require.NoError(f.T, f.Store.SetLifecycle(f.T.Context(), Bucket, rules...))
}

func (f *Fixture) CountObjects() int {
	info, err := f.Store.GetBucket(f.T.Context(), Bucket)
	require.NoError(f.T, err)
	return int(info.ObjectCount)
}

// RequireObjectCount first leaves time for an election and a scan.
func (f *Fixture) RequireObjectCount(expected int) {
	f.T.Helper()
	time.Sleep(10 * time.Second)
	require.Equal(f.T, expected, f.CountObjects())
}

// DeleteAndCountKeptBytes deletes keys, and returns the bytes that the volumes hold long after the grace period.
func (f *Fixture) DeleteAndCountKeptBytes(keys []string) uint64 {
	for _, key := range keys {
		require.NoError(f.T, f.Store.Delete(f.T.Context(), Bucket, key, nil))
	}
	time.Sleep(time.Minute)
	return f.GetReport().Usage.LiveBytes
}

func GenerateContent(seed, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(content)
	return content
}

func (f *Fixture) PutKeys(prefix string, keyCount, size int) (keys []string) {
	for index := range keyCount {
		keys = append(keys, fmt.Sprintf("%s%04d", prefix, index))
		content := bytes.NewReader(GenerateContent(index, size))
		_, err := f.Store.Put(f.T.Context(), Bucket, keys[index], content, nil)
		require.NoError(f.T, err)
	}
	return keys
}

func (f *Fixture) ReadKey(key string) ([]byte, error) {
	object, err := f.Store.Get(f.T.Context(), Bucket, key, nil)
	if err != nil {
		return nil, err
	}
	defer object.Close()
	return io.ReadAll(object)
}

func (f *Fixture) CountUnreadableKeys(keys []string) (unreadableCount int) {
	var mutex sync.Mutex
	var readers sync.WaitGroup
	for _, key := range keys {
		readers.Go(func() {
			if _, err := f.ReadKey(key); err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				unreadableCount++
			}
		})
	}
	readers.Wait()
	return unreadableCount
}

// ListReplicas returns the replicas of the first chunk of key.
func (f *Fixture) ListReplicas(key string) []*protocol.Replica {
	request := &protocol.LookupRequest{Bucket: Bucket, Key: key, SupportedVersion: protocol.SupportedClusterVersion}
	response, err := routing.CallAny(f.T.Context(), f.Admin.Router, protocol.MethodLookup, request)
	require.NoError(f.T, err)
	return response.Chunks[0].Replicas
}

func (f *Fixture) CountNotFoundKeys(keys []string) (notFoundCount int) {
	for _, key := range keys {
		if _, err := f.ReadKey(key); errors.Is(err, client.ErrNotFound) {
			notFoundCount++
		}
	}
	return notFoundCount
}

// PutKeysOnFirstVolumes gives each key its replicas on the first 3 volumes.
func (f *Fixture) PutKeysOnFirstVolumes(keyCount, size int) (keys []string) {
	KillNodes(f.Cluster.Volumes[3:])
	keys = f.PutKeys("photo", keyCount, size)
	f.StartVolumes(f.Cluster.Volumes[3:])
	return keys
}

func (f *Fixture) TryPut(key string) error {
	_, err := f.Store.Put(f.T.Context(), Bucket, key, bytes.NewReader([]byte("content")), nil)
	return err
}

// ReadStoredBytes returns the first replica of key as its volume stores it.
func (f *Fixture) ReadStoredBytes(key string) []byte {
	replica := f.ListReplicas(key)[0]
	volumes := f.Admin.Router.GetVolumes()
	_, payload, err := protocol.MethodRead.CallWithPayload(f.T.Context(),
		f.Admin.RPC.GetPeer(volumes.Routes[replica.VolumeId].Address),
		&protocol.ReadRequest{ClusterId: volumes.ClusterID, VolumeId: replica.VolumeId, TransactionId: replica.TransactionId},
		nil)
	require.NoError(f.T, err)
	defer payload.Release()
	return bytes.Clone(payload.Bytes())
}
