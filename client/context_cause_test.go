package client_test

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

// An errgroup cancels its context with the error of another request, which says nothing about this one.
func TestCauseOfTheContextDoesNotClassifyARequest(t *testing.T) {
	t.Parallel()
	requests := map[string]func(*fixture) func(context.Context) error{
		"get": func(f *fixture) func(context.Context) error {
			return func(ctx context.Context) error {
				object, err := f.Get(ctx, bucket, "video", nil)
				if err == nil {
					defer object.Close()
					_, err = io.Copy(io.Discard, object)
				}
				return err
			}
		},
		"list": func(f *fixture) func(context.Context) error {
			return func(ctx context.Context) error {
				_, err := f.List(ctx, bucket, nil)
				return err
			}
		},
	}
	for name, prepare := range writePreparations {
		requests[name] = prepare
	}
	for name, prepare := range requests {
		t.Run(name, func(t *testing.T) {
			runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
				store.putContent("video", generateContent(videoBytes))
				_, refusedPut := store.Put(t.Context(), bucket, "video", strings.NewReader("x"),
					&client.PutOptions{Condition: client.Condition{IfAbsent: true}})
				_, refusedHead := store.Head(t.Context(), bucket, "absent")
				cause := errors.Join(refusedPut, refusedHead, io.EOF)
				const delay = 2 * time.Millisecond
				store.cluster.Fabric.SetDelay(clientHost, rpctest.AnyHost, delay)

				// Each timeout ends the request in another of its round trips.
				for timeout := -delay / 2; ; timeout += delay {
					request := prepare(store)
					ctx, cancel := context.WithTimeoutCause(t.Context(), timeout, cause)
					err := request(ctx)
					cancel()
					if err == nil {
						require.Positive(t, timeout)
						return
					}
					require.ErrorIs(t, err, context.DeadlineExceeded)
					require.NotEqual(t, errors.Is(err, client.ErrUnavailable), errors.Is(err, client.ErrOutcomeUnknown),
						err)
					for _, class := range []error{client.ErrPreconditionFailed, client.ErrNotFound, io.EOF} {
						require.NotErrorIs(t, err, class)
					}
					time.Sleep(10 * time.Second)
				}
			})
		})
	}
}
