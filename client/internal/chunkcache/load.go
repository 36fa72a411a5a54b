package chunkcache

import (
	"context"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
)

// sharedLoad is a load for which other misses wait.
type sharedLoad struct {
	done chan struct{}
	// failure is set before done is closed, unless the load succeeded or its own context ended.
	failure error
}

// GetOrLoad is Get that adds the result of load on a miss. Concurrent misses wait for the first one's load and share
// its failure, so that they do not time out one after another. One caller's cancellation never fails another.
func (c *Cache) GetOrLoad(
	ctx context.Context, segment Segment, load func() (*buffer.Buffer, error),
) (*buffer.Buffer, error) {
	if c == nil {
		return load()
	}
	if payload := c.Get(segment); payload != nil {
		return payload, nil
	}
	own := &sharedLoad{done: make(chan struct{})}
	if value, isLoading := c.loads.LoadOrStore(newKey(segment), own); isLoading {
		earlier := value.(*sharedLoad)
		select {
		case <-earlier.done:
		case <-ctx.Done():
			return nil, async.GetContextError(ctx)
		}
		if earlier.failure != nil {
			return nil, earlier.failure
		}
		if payload := c.Get(segment); payload != nil {
			return payload, nil
		}
	} else {
		defer close(own.done)
		defer c.loads.Delete(newKey(segment))
	}
	payload, err := load()
	if err == nil {
		c.Add(segment, payload)
	} else if ctx.Err() == nil {
		own.failure = err
	}
	return payload, err
}
