package http1

import (
	"context"
	"net/http"
	"os"
	"time"

	"github.com/zalvora/zalstore/internal/base/task"
)

// runsTasks selects the run-to-completion prototype, which is unsafe beside slow clients (journal/run-to-completion.md).
var runsTasks = os.Getenv("RUN_TO_COMPLETION") != ""

// taskRunner serves a connection's gets in a coroutine, while the connection's goroutine waits for the next request.
type taskRunner struct {
	task       *task.Task
	ctx        context.Context
	exchange   *exchange
	request    *http.Request
	isReusable bool
}

// serveInTask is serveExchange for a request without a body.
func (c *connection) serveInTask(ctx context.Context, exchange *exchange, request *http.Request) bool {
	r := &c.runner
	if r.task == nil {
		r.task = task.New(func() {
			r.isReusable = false
			defer func() {
				if c.logPanic(recover()); !r.isReusable {
					_ = c.socket.SetReadDeadline(time.Now())
				}
			}()
			r.isReusable = c.serveExchange(r.ctx, r.exchange, r.request)
		})
		r.ctx = task.WithTask(ctx, r.task)
	}
	r.exchange, r.request = exchange, request
	c.input.setTotalTimeout(c.server.IdleTimeout)
	if !r.task.Start() {
		_, _ = c.reader.Peek(1) // waitForRequest repeats any error.
	}
	r.task.Wait()
	return r.isReusable
}
