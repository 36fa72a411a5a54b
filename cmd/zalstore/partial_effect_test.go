package main

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
)

// requireTrueExitCodes cuts the link of a command during each of its round trips, with a new bucket each time. A
// new client occasionally needs fewer round trips, so each is cut several times, and one success does not end the loop.
func requireTrueExitCodes(
	f *removalFixture, runCommand func(store *client.Client, bucket string) error, hasEffect func(bucket string) bool,
) {
	const replyDelay, cutsPerRoundTrip = 100 * time.Millisecond, 4
	const cutInterval = replyDelay / cutsPerRoundTrip
	failedReadCount, successCount := 0, 0
	for attempt := 0; successCount < cutsPerRoundTrip; attempt++ {
		name := fmt.Sprint("attempt-", attempt)
		require.NoError(f.t, f.store.CreateBucket(f.t.Context(), name))
		store := f.connectClient(name)
		f.cluster.Fabric.SetDelay(f.cluster.Coordinators[0].Name, name, replyDelay)
		timer := time.AfterFunc(cutInterval/2+time.Duration(attempt)*cutInterval, func() { f.cluster.Fabric.Isolate(name) })
		err := runCommand(store, name)
		if timer.Stop(); err == nil {
			successCount++
		} else if exitCode := getExitCode(err, false); hasEffect(name) && exitCode != exitOutcomeUnknown {
			require.Equal(f.t, exitFailure, exitCode, err)
			failedReadCount++
		}
	}
	require.Positive(f.t, failedReadCount, "no attempt failed after its change was acknowledged")
}

func TestLifecycleUpdateThatIsNotReadBackDoesNotDenyItsEffect(t *testing.T) {
	runWithRemovalFixture(t, protocol.SupportedClusterVersion, func(t *testing.T, f *removalFixture) {
		addRule := func(lifecycle *client.Lifecycle) error {
			lifecycle.Rules = []client.LifecycleRule{{ID: "exports", ExpireAfter: 24 * time.Hour}}
			return nil
		}
		requireTrueExitCodes(f, func(store *client.Client, bucket string) error {
			return lifecycleCommands{output: f.output}.updateRules(t.Context(), store, bucket, addRule)
		}, func(bucket string) bool {
			lifecycle, err := f.store.GetLifecycle(t.Context(), bucket)
			require.NoError(t, err)
			return len(lifecycle.Rules) > 0
		})
	})
}

func TestEnabledFeedThatIsNotReadBackDoesNotDenyItsEffect(t *testing.T) {
	runWithRemovalFixture(t, protocol.SupportedClusterVersion, func(t *testing.T, f *removalFixture) {
		requireTrueExitCodes(f, func(store *client.Client, bucket string) error {
			return enableFeed(t.Context(), store, bucket, nil, f.output)
		}, func(bucket string) bool {
			_, err := f.store.GetFeed(t.Context(), bucket)
			return err == nil
		})
	})
}
