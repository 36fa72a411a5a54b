package chunkio

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

func TestBacklogWithinTheSendersTimeoutIsAdmitted(t *testing.T) {
	const failure = "parts were refused that would have met their senders' timeout"
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "A saturated link refuses uploads that would finish within 60 s", Failure: failure,
	})
	synctest.Test(t, func(t *testing.T) {
		const partCount = 50
		link := newSerialLink(time.Second)
		require.Empty(t, link.sendParts(withSender(t.Context(), time.Minute), t, partCount, partCount), failure)
	})
}
