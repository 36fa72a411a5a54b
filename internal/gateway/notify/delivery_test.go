package notify

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/webhooktest"
)

func TestNewLeaderAndNewGatewayRepeatNoLoggedEvent(t *testing.T) {
	runWithCluster(t, 1, 3, func(t *testing.T, f *fixture) {
		stopFirst := f.startGateway("first")
		expected := f.putKeys("a", 5)
		time.Sleep(deliveryTime)
		f.startGateway("second")
		leader, err := f.cells.Cells[0].FindLeader(t.Context())
		require.NoError(t, err)
		leader.Kill()
		expected = append(expected, f.putKeys("b", 5)...)
		time.Sleep(deliveryTime)
		require.Equal(t, "first", f.getReport().Notifications[0].Gateway)

		stopFirst()
		expected = append(expected, f.putKeys("c", 5)...)
		time.Sleep(3 * protocol.NotifierReportInterval)
		require.Equal(t, expected, f.a.ListEvents())
		require.Len(t, f.a.ListRecords(), len(expected))
	})
}

func TestBatchOfADeadGatewayIsRepeated(t *testing.T) {
	runWithCluster(t, 1, 1, func(t *testing.T, f *fixture) {
		f.startGateway("first")
		f.a.SetInterceptor(func(request *http.Request, _ []webhooktest.Record) int {
			<-request.Context().Done()
			return http.StatusServiceUnavailable
		})
		expected := f.putKeys("a", 5)
		time.Sleep(3 * time.Second)
		f.startGateway("second")
		f.cells.Fabric.Isolate("first")
		f.a.SetInterceptor(nil)
		time.Sleep(5 * time.Second)
		require.Equal(t, expected, f.a.ListEvents())
	})
}

func TestCursorLeavesAGatewayThatCannotReachTheTarget(t *testing.T) {
	runWithCluster(t, 1, 1, func(t *testing.T, f *fixture) {
		f.setRules(newRule("a", "", allEvents...), newRule("b", "", allEvents...))
		f.startGateway("firewalled")
		expected := f.putKeys("a", 5)
		time.Sleep(3 * time.Second)
		f.startGateway("second")
		time.Sleep(3 * time.Second)
		require.Len(t, append(f.a.ListEvents(), f.b.ListEvents()...), len(expected), "each gateway has one cursor")
		time.Sleep(deliveryTime)
		require.Equal(t, expected, f.a.ListEvents())
		require.Equal(t, expected, f.b.ListEvents())
		for _, cursor := range f.getReport().Notifications {
			require.Equal(t, []string{"second", ""}, []string{cursor.Gateway, cursor.Error})
		}
	})
}

func TestBatchesFitTheSizeLimitAndTheSpeedOfATarget(t *testing.T) {
	runWithCluster(t, 1, 1, func(t *testing.T, f *fixture) {
		f.setRules(newRule("a", "", allEvents...), newRule("b", "", allEvents...))
		f.a.SetInterceptor(func(request *http.Request, _ []webhooktest.Record) int {
			if request.ContentLength > 5000 {
				return http.StatusRequestEntityTooLarge
			}
			return http.StatusOK
		})
		// This target slows down once its batches have grown.
		f.b.SetInterceptor(func(request *http.Request, records []webhooktest.Record) int {
			if len(f.b.ListRecords()) > 30 && !async.Sleep(request.Context(), time.Duration(len(records))*2*time.Second) {
				return http.StatusServiceUnavailable
			}
			return http.StatusOK
		})
		expected := f.putKeys("a", 70)
		f.startGateway("first")
		f.startGateway("second")
		time.Sleep(3 * time.Second)
		require.Equal(t, expected, f.a.ListEvents())
		time.Sleep(150 * time.Second)
		require.Equal(t, expected, f.b.ListEvents())
	})
}

func TestBodyOfTheLongestKeysStaysWithinItsLimit(t *testing.T) {
	runWithCluster(t, 1, 1, func(t *testing.T, f *fixture) {
		var maxBytes int64
		f.a.SetInterceptor(func(request *http.Request, _ []webhooktest.Record) int {
			maxBytes = max(maxBytes, request.ContentLength)
			return http.StatusOK
		})
		expected := f.putKeys(strings.Repeat("ü", 510), 900)
		stop := f.startGateway("gateway")
		time.Sleep(deliveryTime)
		stop()
		require.Equal(t, expected, f.a.ListEvents())
		require.InDelta(t, 1<<20-8<<10, maxBytes, 8<<10)
	})
}

func TestTargetTestNeedsAGateway(t *testing.T) {
	runWithCluster(t, 1, 1, func(t *testing.T, f *fixture) {
		_, err := f.admin.TestTarget(t.Context(), "b")
		require.ErrorContains(t, err, "no gateway is running")
		f.startGateway("gateway")
		result, err := f.admin.TestTarget(t.Context(), "b")
		require.NoError(t, err)
		require.Equal(t, []any{"gateway", "", 1}, []any{result.Gateway, result.Error, f.b.CountTests()})
	})
}
