package notify

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/webhooktest"
)

const (
	bucket = "photos"
	// deliveryTime exceeds the longest delay of a retry, together with a reassignment.
	deliveryTime = 10 * time.Second
)

var allEvents = []string{"s3:ObjectCreated:*", "s3:ObjectRemoved:*", "s3:ObjectTagging:*", "s3:LifecycleExpiration:*"}

// fixture is a cluster in which the target "a" receives all events of bucket, and "b" is defined.
type fixture struct {
	t     *testing.T
	cells *clustertest.Cells
	store *client.Client
	admin *operator.Client
	a, b  webhooktest.Consumer
}

// runWithCluster starts cellCount separate clusters, and configures the first.
func runWithCluster(t *testing.T, cellCount, coordinatorCount int, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t}
		f.cells = clustertest.StartSeparateCells(t, cellCount,
			clustertest.Config{CoordinatorCount: coordinatorCount, VolumeCount: 3})
		f.connectClients()
		require.NoError(t, f.store.CreateBucket(t.Context(), bucket))
		require.NoError(t, errors.Join(f.addTarget("a"), f.addTarget("b")))
		f.setRules(newRule("a", "", allEvents...))
		test(t, f)
	})
}

func (f *fixture) addTarget(name string) error {
	return f.admin.SetTarget(f.t.Context(), &protocol.SetNotificationTarget{
		Name: name, Target: &protocol.NotificationTarget{
			Name: name, Url: "http://" + name + ".invalid/", Secret: []byte(webhooktest.Secret), Buckets: []string{bucket},
		},
	})
}

func (f *fixture) connectClients() {
	store, err := client.New(
		client.Config{Coordinators: f.cells.Cells[0].CoordinatorAddresses, Dialer: f.cells.NewNetwork("client")})
	require.NoError(f.t, err)
	f.store, f.admin = store, f.cells.Cells[0].NewOperator()
	f.t.Cleanup(func() { require.NoError(f.t, store.Close()) })
	f.t.Cleanup(f.admin.Close)
}

func newRule(target, prefix string, events ...string) client.NotificationRule {
	return client.NotificationRule{TargetARN: protocol.TargetARNPrefix + target, Prefix: prefix, Events: events}
}

func (f *fixture) setRules(rules ...client.NotificationRule) {
	require.NoError(f.t, f.store.SetNotifications(f.t.Context(), bucket, rules...))
}

type roundTripFunc func(*http.Request) (*http.Response, error)

func (r roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return r(request) }

// startGateway runs a notifier on the host name. One whose name is "firewalled" reaches no target.
func (f *fixture) startGateway(name string) (stop func()) {
	callConsumer := func(request *http.Request) (*http.Response, error) {
		if name == "firewalled" {
			return nil, errors.New("no route to host")
		}
		recorder := httptest.NewRecorder()
		map[string]http.Handler{"a.invalid": &f.a, "b.invalid": &f.b}[request.Host].ServeHTTP(recorder, request)
		if err := request.Context().Err(); err != nil {
			return nil, err
		}
		return recorder.Result(), nil
	}
	config := Config{
		Network: f.cells.NewNetwork(name), Seeds: []routing.Seed{{Addresses: f.cells.Cells[0].CoordinatorAddresses}},
		Name: name, NewTransport: func(*protocol.NotificationTarget) http.RoundTripper { return roundTripFunc(callConsumer) },
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { Run(ctx, config) })
	stop = func() {
		cancel()
		running.Wait()
	}
	f.t.Cleanup(stop)
	return stop
}

func (f *fixture) putText(key, text string) client.ObjectInfo {
	info, err := f.store.Put(f.t.Context(), bucket, key, strings.NewReader(text), nil)
	require.NoError(f.t, err)
	return info
}

// putKeys returns the events of count new, empty objects.
func (f *fixture) putKeys(prefix string, count int) (events []string) {
	for index := range count {
		key := fmt.Sprint(prefix, index)
		f.putText(key, "")
		events = append(events, "ObjectCreated:Put "+key)
	}
	return events
}

func (f *fixture) getReport() *health.Report {
	report, err := f.admin.GetReport(f.t.Context())
	require.NoError(f.t, err)
	return report
}

func (f *fixture) getWarnings() string {
	return strings.Join(f.getReport().Warnings, "\n")
}

func answerWith(status int) func(*http.Request, []webhooktest.Record) int {
	return func(*http.Request, []webhooktest.Record) int { return status }
}
