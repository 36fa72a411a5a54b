package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
)

const linkPacketBytes = 4 << 10

// narrowLink divides one sending rate among its connections.
type narrowLink struct {
	client.Dialer
	limiter *rate.Limiter
}

type narrowConn struct {
	net.Conn
	limiter *rate.Limiter
}

func (l narrowLink) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := l.Dialer.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return narrowConn{conn, l.limiter}, nil
}

func (c narrowConn) Write(data []byte) (sentBytes int, _ error) {
	for packet := range slices.Chunk(data, linkPacketBytes) {
		time.Sleep(c.limiter.ReserveN(time.Now(), len(packet)).Delay())
		count, err := c.Conn.Write(packet)
		if sentBytes += count; err != nil {
			return sentBytes, err
		}
	}
	return sentBytes, nil
}

func TestNarrowLinkKeepsItsGoodputAndRefusesTheRestPromptly(t *testing.T) {
	t.Parallel()
	const photoBytes, loadSeconds = 100_000, 15
	for _, putsPerSecond := range []int{10, 50} {
		t.Run(fmt.Sprint(putsPerSecond), func(t *testing.T) {
			runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
				limiter := rate.NewLimiter(rate.Limit(putsPerSecond*protocol.ReplicaCount*photoBytes), linkPacketBytes)
				sender, err := client.New(client.Config{
					Coordinators: store.cluster.CoordinatorAddresses, CacheBytes: client.CacheDisabled,
					Dialer: narrowLink{store.cluster.NewNetwork("narrow"), limiter},
				})
				require.NoError(t, err)
				defer sender.Close()
				photo, startTime := generateContent(photoBytes), time.Now()
				results := make([]error, 2*putsPerSecond*loadSeconds)
				latencies := make([]time.Duration, len(results))
				var puts sync.WaitGroup
				for index := range results {
					puts.Go(func() {
						latencies[index] = measureDuration(func() {
							_, results[index] = sender.Put(t.Context(), bucket, fmt.Sprint(index), bytes.NewReader(photo), nil)
						})
					})
					time.Sleep(time.Second / time.Duration(2*putsPerSecond))
				}
				puts.Wait()
				storedCount := 0
				for index, err := range results {
					if errors.Is(err, client.ErrOverloaded) {
						require.Less(t, latencies[index], time.Second, "%v", err)
					} else {
						require.NoError(t, err)
						storedCount++
					}
				}
				utilization := float64(storedCount) / time.Since(startTime).Seconds() / float64(putsPerSecond)
				t.Logf("%.0f%% of the link carried stored puts, and the slowest took %v", 100*utilization, slices.Max(latencies))
				require.Greater(t, utilization, 0.85)
			})
		})
	}
}
