package client_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

// scriptedLink calls getTransferTime for each payload, in the order of their writes. Other frames are not delayed.
type scriptedLink struct {
	client.Dialer
	payloadCount    atomic.Int32
	getTransferTime func(payloadIndex int, address string) time.Duration
}

type scriptedConn struct {
	net.Conn
	link    *scriptedLink
	address string
}

func (l *scriptedLink) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := l.Dialer.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return scriptedConn{conn, l, address}, nil
}

func (c scriptedConn) Write(data []byte) (int, error) {
	if len(data) <= linkPacketBytes {
		return c.Conn.Write(data)
	}
	transferTime := c.link.getTransferTime(int(c.link.payloadCount.Add(1))-1, c.address)
	bytesPerSecond := rate.Limit(float64(len(data)) / transferTime.Seconds())
	return narrowConn{c.Conn, rate.NewLimiter(bytesPerSecond, linkPacketBytes)}.Write(data)
}

// putThroughScriptedLink stores one object, whose deadline is 21 s, and returns the number of payloads that it sent.
func (f *fixture) putThroughScriptedLink(getTransferTime func(payloadIndex int, address string) time.Duration) int {
	link := &scriptedLink{Dialer: f.cluster.NewNetwork("scripted"), getTransferTime: getTransferTime}
	sender, err := client.New(client.Config{Coordinators: f.cluster.CoordinatorAddresses, Dialer: link})
	require.NoError(f.t, err)
	defer sender.Close()
	content := generateContent(400_000)
	(&fixture{Client: sender, t: f.t}).putContent("photo", content)
	f.requireContent("photo", content)
	return int(link.payloadCount.Load())
}

func TestPutOnASlowLinkReplacesAVolumeWithAStalledDisk(t *testing.T) {
	requireStalledVolumeIsReplaced(t, 4*time.Second)
}

// Two transfers of 8 s fit the deadline, but the missing vote counts as slow only after 16 s.
func TestPutOnAVerySlowLinkReplacesAVolumeWithAStalledDisk(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "A stalled disk can fail a put on a very slow link", Failure: "did not vote within",
	})
	requireStalledVolumeIsReplaced(t, 8*time.Second)
}

func requireStalledVolumeIsReplaced(t *testing.T, transferTime time.Duration) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		payloadCount := store.putThroughScriptedLink(func(payloadIndex int, address string) time.Duration {
			if volumes := store.cluster.Volumes; payloadIndex == 0 {
				index := slices.IndexFunc(volumes, func(node *clustertest.Node) bool { return node.Address == address })
				t.Cleanup(volumes[index].FS.(*disktest.FS).Stall())
			}
			return transferTime
		})
		require.Equal(t, 6, payloadCount)
	})
}

func TestPutOnASlowLinkWaitsForAPayloadInTransit(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		payloadCount := store.putThroughScriptedLink(func(payloadIndex int, _ string) time.Duration {
			if payloadIndex < 2 {
				return 4 * time.Second
			}
			return 15 * time.Second // A second transaction, from 8 s, would miss the deadline.
		})
		require.Equal(t, 3, payloadCount)
	})
}

func TestPutOnASlowLinkWaitsForTwoPayloadsQueuedBehindTheFirst(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		payloadCount := store.putThroughScriptedLink(func(payloadIndex int, _ string) time.Duration {
			if payloadIndex%3 == 0 {
				return 1300 * time.Millisecond
			}
			return 4 * time.Second
		})
		require.Equal(t, 3, payloadCount)
	})
}
