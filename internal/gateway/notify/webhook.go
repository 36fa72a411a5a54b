package notify

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"syscall"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	connectTimeout = 5 * time.Second
	// idleConnectionTimeout is below the keep-alive timeout of common servers, so that this side closes the connection.
	idleConnectionTimeout = 4 * time.Second
	maxResponseBytes      = 64 << 10
)

// statusError is a response other than 2xx.
type statusError int

func (e statusError) Error() string {
	return fmt.Sprintf("the target answered %d %s", int(e), http.StatusText(int(e)))
}

// newGuardedTransport returns a transport that connects only to the addresses that target allows (R35). The check
// follows the DNS lookup and precedes each connection. The transport uses no proxy.
func newGuardedTransport(target *protocol.NotificationTarget) http.RoundTripper {
	dialer := &net.Dialer{Timeout: connectTimeout, Control: func(_, address string, _ syscall.RawConn) error {
		resolved, err := netip.ParseAddrPort(address)
		if err != nil {
			return err
		}
		return target.CheckAddress(resolved.Addr())
	}}
	return &http.Transport{
		DialContext: dialer.DialContext, TLSHandshakeTimeout: connectTimeout, IdleConnTimeout: idleConnectionTimeout,
		MaxResponseHeaderBytes: maxResponseBytes, DisableCompression: true,
	}
}

// webhookSender sends messages to one target, one at a time.
type webhookSender struct {
	newTransport func(*protocol.NotificationTarget) http.RoundTripper
	// client belongs to target, which is that of the last message.
	client *http.Client
	target *protocol.NotificationTarget
}

// sendMessage returns nil only if the target has answered 2xx. Its errors omit the URL, which may hold a token.
func (s *webhookSender) sendMessage(ctx context.Context, message *protocol.WebhookMessage) error {
	if !message.Target.EqualVT(s.target) {
		s.close() // The new definition may not allow the address of an open connection.
		s.target, s.client = message.Target, &http.Client{
			Transport:     s.newTransport(message.Target),
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		}
	}
	ctx, cancel := context.WithTimeout(ctx, protocol.WebhookTimeout)
	defer cancel()
	err := s.postMessage(ctx, message)
	if errors.Is(ctx.Err(), context.DeadlineExceeded) && err != nil {
		return errResponseTimeout
	}
	if withURL, ok := errors.AsType[*url.Error](err); ok {
		return withURL.Err
	}
	return err
}

var errResponseTimeout = fmt.Errorf("the target did not answer within %v", protocol.WebhookTimeout)

func (s *webhookSender) postMessage(ctx context.Context, message *protocol.WebhookMessage) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, message.Target.Url, bytes.NewReader(message.Body))
	if err != nil {
		return err
	}
	request.Header = http.Header{
		"Content-Type": {"application/json"}, "User-Agent": {"zalstore"}, "Webhook-Id": {message.Id},
		"Webhook-Timestamp": {strconv.FormatInt(message.UnixSeconds, 10)}, "Webhook-Signature": {message.Signature},
	}
	response, err := s.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseBytes) // Only the reuse of the connection depends on it.
	if response.StatusCode/100 != 2 {
		return statusError(response.StatusCode)
	}
	return nil
}

func (s *webhookSender) close() {
	if s.client != nil {
		s.client.CloseIdleConnections()
	}
}
