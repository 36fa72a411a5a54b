// Package monitor serves a node's monitoring endpoints over HTTP: metrics, health, readiness and profiles.
package monitor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// UserName is the HTTP basic authentication user of the protected endpoints.
const UserName = "zalstore"

// PasswordChecker authenticates the requests for protected paths. rpc.Secret implements it.
type PasswordChecker interface {
	MatchesPassword(password string) bool
}

// Server holds the monitoring state of one node.
type Server struct {
	// Registry is published at /metrics.
	Registry *prometheus.Registry

	secret PasswordChecker
	mux    *http.ServeMux
	// unreadyReason is nil while the node is ready.
	unreadyReason atomic.Pointer[string]
	isStopping    atomic.Bool
}

// NewServer returns a server on which /metrics, /healthz and /readyz are public and /debug/pprof/ is protected.
func NewServer(secret PasswordChecker, role, version string) *Server {
	s := &Server{Registry: prometheus.NewRegistry(), secret: secret, mux: http.NewServeMux()}
	s.unreadyReason.Store(new("the node is starting"))
	s.Registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name:        "zalstore_node_ready",
			Help:        "1 while the node serves requests, else 0.",
			ConstLabels: prometheus.Labels{"role": role, "version": version},
		}, s.getReadyValue),
	)
	s.mux.Handle("GET /metrics", promhttp.HandlerFor(s.Registry, promhttp.HandlerOpts{DisableCompression: true}))
	s.mux.HandleFunc("GET /healthz", serveOK)
	s.mux.HandleFunc("GET /readyz", s.serveReadiness)
	s.HandleProtected("GET /debug/pprof/", http.HandlerFunc(pprof.Index))
	s.HandleProtected("GET /debug/pprof/profile", http.HandlerFunc(pprof.Profile))
	s.HandleProtected("GET /debug/pprof/trace", http.HandlerFunc(pprof.Trace))
	return s
}

// SetReadiness makes /readyz fail with the text of cause, or succeed if cause is nil. It logs each change between
// those.
func (s *Server) SetReadiness(cause error) {
	if cause == nil {
		if s.unreadyReason.Swap(nil) != nil {
			slog.Info("node is ready")
		}
	} else if s.unreadyReason.Swap(new(cause.Error())) == nil {
		slog.Info("node is not ready", "reason", cause)
	}
}

// DelayShutdown returns a context that ends delay after ctx. /readyz fails from the end of ctx, so that a load balancer
// stops selecting the node while the node still serves requests.
func (s *Server) DelayShutdown(ctx context.Context, delay time.Duration) context.Context {
	delayedContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		s.isStopping.Store(true)
		time.AfterFunc(delay, cancel)
	})
	return delayedContext
}

// IsStopping reports whether the delay of DelayShutdown has begun.
func (s *Server) IsStopping() bool {
	return s.isStopping.Load()
}

// GetUnreadyReason returns the answer of /readyz, or "" if the node is ready.
func (s *Server) GetUnreadyReason() string {
	if reason := s.loadUnreadyReason(); reason != nil {
		return *reason
	}
	return ""
}

func (s *Server) loadUnreadyReason() *string {
	if s.isStopping.Load() {
		return new("the node is stopping")
	}
	return s.unreadyReason.Load()
}

// HandleProtected registers a handler that requires UserName and the result of rpc.Secret.DerivePassword.
func (s *Server) HandleProtected(pattern string, handler http.Handler) {
	s.mux.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
		userName, password, _ := request.BasicAuth()
		if userName != UserName || !s.secret.MatchesPassword(password) {
			response.Header().Set("WWW-Authenticate", `Basic realm="zalstore"`)
			http.Error(response, "sign in as "+UserName+" with the output of 'zalstore password'", http.StatusUnauthorized)
			return
		}
		handler.ServeHTTP(response, request)
	})
}

// Serve handles the connections of listener until ctx is done, and closes listener.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	server := &http.Server{
		Handler:           s.mux,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    16 << 10,
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve metrics on %s: %w", listener.Addr(), err)
	}
	return nil
}

func (s *Server) getReadyValue() float64 {
	if s.loadUnreadyReason() == nil {
		return 1
	}
	return 0
}

func (s *Server) serveReadiness(response http.ResponseWriter, request *http.Request) {
	if reason := s.loadUnreadyReason(); reason != nil {
		http.Error(response, "not ready: "+*reason, http.StatusServiceUnavailable)
		return
	}
	serveOK(response, request)
}

func serveOK(response http.ResponseWriter, _ *http.Request) {
	fmt.Fprintln(response, "ok")
}
