package client_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/admission"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

// runOverSlowLink calls request count times at once, over a link that takes longer than a request may wait for
// admission, and returns the number of refusals.
func (f *fixture) runOverSlowLink(count int, request func(index int) error) int {
	var refusalCount atomic.Int64
	var requests sync.WaitGroup
	f.cluster.Fabric.SetDelay(clientHost, rpctest.AnyHost, admission.MaxWaitTime+100*time.Millisecond)
	for index := range count {
		requests.Go(func() {
			if err := request(index); errors.Is(err, client.ErrOverloaded) {
				refusalCount.Add(1)
			} else if err != nil {
				f.t.Error(err)
			}
		})
		synctest.Wait()
	}
	requests.Wait()
	return int(refusalCount.Load())
}

func TestListingsAreLimitedButAccessKeysAreNot(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		require.Equal(t, 100-64, store.runOverSlowLink(200, func(index int) (err error) {
			if index < 100 {
				_, err = store.List(t.Context(), bucket, nil)
			} else {
				_, err = store.ListAccessKeys(t.Context())
			}
			return err
		}))
	})
}

func TestDeletesOfAnAdmittedRequestAreNotRefused(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		ticket := admission.NewTicket(t.Context(), &admission.Caller{})
		require.Zero(t, store.runOverSlowLink(200, func(index int) error {
			return store.Delete(ticket, bucket, fmt.Sprint(index), nil)
		}))
	})
}

// Under a small budget, Get returns after one block. Counting that as served would let the limit grow with work that
// has only begun.
func TestDownloadsThatHaveReadOneBlockDoNotRaiseTheLimit(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		store.putContent("photo", generateContent(8<<20))
		reader := store.connect(client.Config{CacheBytes: client.CacheDisabled, BufferBytes: 12 << 20})
		for range 100 {
			object, err := reader.Get(t.Context(), bucket, "photo", nil)
			require.NoError(t, err)
			defer object.Close()
		}
		store.cluster.Fabric.SetDelay(rpctest.AnyHost, "other-client", admission.MaxWaitTime+100*time.Millisecond)
		require.Equal(t, 100-64, reader.runOverSlowLink(100, func(int) error {
			_, err := reader.Head(t.Context(), bucket, "photo")
			return err
		}))
	})
}

func TestPutsAreLimitedAgainAfterADelayOfTheServer(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		store.putContent("photo", []byte("photo"))
		caller := &admission.Caller{}
		require.Equal(t, 100-64, store.runOverSlowLink(100, func(index int) error {
			ticket := admission.NewTicket(t.Context(), caller)
			delayPut := func() (client.Checksum, error) {
				time.Sleep(time.Second + time.Duration(index)*time.Microsecond)
				admission.RecordDelay(ticket, time.Second)
				return client.Checksum{}, nil
			}
			options := &client.PutOptions{Size: 5, Verify: delayPut}
			_, err := store.Put(ticket, bucket, fmt.Sprint(index), strings.NewReader("photo"), options)
			return err
		}))
	})
}
