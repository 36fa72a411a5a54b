package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

func TestDowntimeAddsUpAcrossShortReturnsAndDecays(t *testing.T) {
	tracker := newTrackerWithTwoLiveVolumes()
	requireDowntime := func(expected time.Duration) {
		t.Helper()
		require.InDelta(t, expected.Seconds(), tracker.GetDowntime(2).Seconds(), 0.5)
	}
	for range 2 {
		runTicks(tracker, protocol.HeartbeatTimeout+time.Minute, 1)
		runTicks(tracker, 4*time.Second, 1, 2)
	}
	requireDowntime(118 * time.Second)
	runTicks(tracker, 4*118*time.Second, 1, 2)
	requireDowntime(0)

	runTicks(tracker, time.Hour, 1)
	requireDowntime(protocol.DefaultVolumeLostTimeout)
	tracker.SetVolumes([]*protocol.Volume{newVolume(1), {VolumeId: 2, State: protocol.VolumeState_VOLUME_LOST}})
	runTicks(tracker, time.Hour, 1)
	requireDowntime(protocol.DefaultVolumeLostTimeout - 30*time.Second)
}

func TestVolumeWithHungDiskIsDown(t *testing.T) {
	tracker := newTrackerWithTwoLiveVolumes()
	tracker.RecordHeartbeat(&protocol.Heartbeat{VolumeId: 2, Epoch: 1, IsDiskHung: true}, nil)
	runTicks(tracker, tickInterval, 1)
	require.Equal(t, Health{}, tracker.GetSnapshot().GetVolume(2).Health)
}
