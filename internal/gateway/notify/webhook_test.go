package notify

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

// startCountingServer answers every request with handler.
func startCountingServer(t *testing.T, handler http.Handler) (url string, requestCount *atomic.Int64) {
	requestCount = new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		handler.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	return server.URL, requestCount
}

func TestSenderReachesOnlyAnAllowedAddressAndFollowsNoRedirect(t *testing.T) {
	sender := webhookSender{newTransport: newGuardedTransport}
	defer sender.close()
	send := func(url string, networks ...string) error {
		return sender.sendMessage(t.Context(),
			&protocol.WebhookMessage{Target: &protocol.NotificationTarget{Url: url, AllowedNetworks: networks}})
	}
	url, requestCount := startCountingServer(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	require.NoError(t, send(url, "127.0.0.0/8"))

	// The connection of the first request is still open.
	err := send(url+"/hidden-token", "10.0.0.0/8")
	require.ErrorContains(t, err, "127.0.0.1 is not public")
	require.NotContains(t, err.Error(), "hidden-token")

	redirectURL, _ := startCountingServer(t, http.RedirectHandler(url, http.StatusTemporaryRedirect))
	require.ErrorIs(t, send(redirectURL, "127.0.0.0/8"), statusError(http.StatusTemporaryRedirect))
	require.EqualValues(t, 1, requestCount.Load())
	require.Nil(t, newGuardedTransport(nil).(*http.Transport).Proxy)
}
