package client

import (
	"context"
	"errors"
	"time"

	"github.com/zalvora/zalstore/internal/rpc/retry"
)

const (
	// bulkConcurrency is the number of requests that a bulk operation has in progress. The limiter admits as many.
	bulkConcurrency = 64
	// bulkOverloadTimeout bounds the repetitions of one of its requests.
	bulkOverloadTimeout = time.Minute
)

// retryOverloaded slows a bulk operation down during an overload, which would otherwise end it.
func retryOverloaded(ctx context.Context, sendRequest func() error) error {
	var backoff retry.Backoff
	for startTime := time.Now(); ; {
		err := sendRequest()
		if !errors.Is(err, ErrOverloaded) || time.Since(startTime) >= bulkOverloadTimeout || backoff.Wait(ctx) != nil {
			return err
		}
	}
}
