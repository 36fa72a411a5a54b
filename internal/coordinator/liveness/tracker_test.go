package liveness

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

func newVolume(id protocol.VolumeID) *protocol.Volume {
	return &protocol.Volume{VolumeId: id, Epoch: 1, Weight: 1}
}

func newTrackerWithTwoLiveVolumes() *Tracker {
	tracker := NewTracker(slog.New(slog.DiscardHandler), protocol.DefaultVolumeLostTimeout)
	tracker.SetVolumes([]*protocol.Volume{newVolume(1), newVolume(2)})
	runTicks(tracker, tickInterval, 1, 2)
	return tracker
}

// runTicks advances tracker by duration while only the given volumes send heartbeats.
func runTicks(tracker *Tracker, duration time.Duration, senderIDs ...protocol.VolumeID) {
	for range duration / tickInterval {
		for _, id := range senderIDs {
			tracker.RecordHeartbeat(&protocol.Heartbeat{VolumeId: id, Epoch: 1, IsWritable: true, FreeBytes: 1}, nil)
		}
		tracker.advanceTime()
	}
}

func TestVolumeIsDownAfterHeartbeatTimeout(t *testing.T) {
	tracker := newTrackerWithTwoLiveVolumes()
	initial := tracker.GetSnapshot()
	require.True(t, initial.GetVolume(2).IsPreferred)

	runTicks(tracker, protocol.HeartbeatTimeout-2*tickInterval, 1)
	require.Same(t, initial, tracker.GetSnapshot())

	runTicks(tracker, tickInterval+time.Minute, 1)
	require.False(t, tracker.GetSnapshot().GetVolume(2).IsLive)
	require.NotEqual(t, initial.RoutesVersion, tracker.GetSnapshot().RoutesVersion)
	require.Equal(t, time.Minute, tracker.GetDownDuration(2))
}

func TestVolumeIsDownAsSoonAsItsConnectionCloses(t *testing.T) {
	tracker := newTrackerWithTwoLiveVolumes()
	connectionClosed := make(chan struct{})
	tracker.RecordHeartbeat(&protocol.Heartbeat{VolumeId: 2, Epoch: 1}, connectionClosed)
	close(connectionClosed)
	runTicks(tracker, tickInterval, 1)
	require.False(t, tracker.GetSnapshot().GetVolume(2).IsLive)
}

func TestRecoveryDelayDoublesWithEachFlapAndIsForgotten(t *testing.T) {
	tracker := newTrackerWithTwoLiveVolumes()
	requireRecoveryDelay := func(expected time.Duration) {
		t.Helper()
		runTicks(tracker, protocol.HeartbeatTimeout, 1)
		runTicks(tracker, expected, 1, 2)
		require.Equal(
			t,
			Health{
				IsLive: true, IsServing: true, IsWritable: true, IsFlapping: expected == maxRecoveryDelay,
				IsReconnecting: expected <= reconnectionDuration,
			},
			tracker.GetSnapshot().GetVolume(2).Health,
		)
		runTicks(tracker, tickInterval, 1, 2)
		require.True(t, tracker.GetSnapshot().GetVolume(2).IsPreferred)
	}
	for _, seconds := range []int{1, 2, 4, 8, 16, 16} {
		requireRecoveryDelay(time.Duration(seconds) * time.Second)
	}
	runTicks(tracker, flapWindow, 1, 2)
	requireRecoveryDelay(minRecoveryDelay)
}

func TestPausedCoordinatorMarksNoVolumeDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tracker := newTrackerWithTwoLiveVolumes()
		time.Sleep(time.Hour)
		runTicks(tracker, tickInterval)
		require.Equal(t, 2, tracker.GetSnapshot().WritableCount)
	})
}

func TestIsolatedCoordinatorAccumulatesNoDownDuration(t *testing.T) {
	tracker := newTrackerWithTwoLiveVolumes()
	runTicks(tracker, time.Hour)
	require.Zero(t, tracker.GetSnapshot().ServingCount)
	require.Zero(t, tracker.GetDownDuration(2))
}

func TestRegistrationRestartsDownDuration(t *testing.T) {
	tracker := newTrackerWithTwoLiveVolumes()
	runTicks(tracker, time.Hour, 1)
	tracker.SetVolumes([]*protocol.Volume{newVolume(1), {VolumeId: 2, Epoch: 2}})
	require.Zero(t, tracker.GetDownDuration(2))
}

func TestLoggedStateLimitsHealth(t *testing.T) {
	for name, test := range map[string]struct {
		volume   *protocol.Volume
		expected Health
	}{
		"stale epoch": {&protocol.Volume{Epoch: 2}, Health{}},
		"lost":        {&protocol.Volume{Epoch: 1, State: protocol.VolumeState_VOLUME_LOST}, Health{}},
		"removed":     {&protocol.Volume{Epoch: 1, State: protocol.VolumeState_VOLUME_REMOVED}, Health{}},
		"needs audit": {&protocol.Volume{Epoch: 1, NeedsAudit: true}, Health{IsLive: true}},
		"draining": {
			&protocol.Volume{Epoch: 1, State: protocol.VolumeState_VOLUME_DRAINING}, Health{IsLive: true, IsServing: true},
		},
	} {
		t.Run(name, func(t *testing.T) {
			tracker := newTrackerWithTwoLiveVolumes()
			test.volume.VolumeId = 2
			tracker.SetVolumes([]*protocol.Volume{newVolume(1), test.volume})
			require.Equal(t, test.expected, tracker.GetSnapshot().GetVolume(2).Health)
		})
	}
}

func TestPutsAvoidReconnectingDomainOnlyIfOthersSuffice(t *testing.T) {
	tracker := NewTracker(slog.New(slog.DiscardHandler), time.Hour)
	var volumes []*protocol.Volume
	for index, domain := range "aabbcc" {
		volumes = append(volumes, newVolume(protocol.VolumeID(index+1)))
		volumes[index].FailureDomain = string(domain)
	}
	tracker.SetVolumes(volumes)
	countDomainsOfPut := func() int {
		snapshot := tracker.GetSnapshot()
		write := &protocol.ChunkWrite{Owner: &protocol.Owner{Bucket: "photos", Key: "k"}, Size: 1}
		return snapshot.Domains.CountSpanned(snapshot.SelectForPut(write, nil))
	}
	runTicks(tracker, time.Second, 1, 2, 3, 4, 5, 6)
	runTicks(tracker, protocol.HeartbeatTimeout, 1, 2, 3, 4)
	runTicks(tracker, reconnectionDuration, 1, 2, 3, 4, 5, 6)
	require.Equal(t, 2, countDomainsOfPut())
	runTicks(tracker, tickInterval, 1, 2, 3, 4, 5, 6)
	require.Equal(t, 3, countDomainsOfPut())

	runTicks(tracker, protocol.HeartbeatTimeout, 1, 2)
	runTicks(tracker, tickInterval, 1, 2, 3, 4, 5, 6)
	require.Equal(t, 3, countDomainsOfPut(), "the other volumes span only 1 domain")
}
