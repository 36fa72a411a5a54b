package bench

import (
	"bytes"
	"context"
	"errors"
	"io"
	"time"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/rpc/retry"
)

// Store is one bucket, reached through one endpoint or client. Its methods are called concurrently.
type Store interface {
	// CreateBucket succeeds if the bucket exists already.
	CreateBucket(ctx context.Context) error
	Put(ctx context.Context, key string, content []byte) error
	// Get writes the key's content to output.
	Get(ctx context.Context, key string, output io.Writer) (isFound bool, err error)
	// GetRange writes length bytes of the key's content, from offset on, to output.
	GetRange(ctx context.Context, key string, offset, length int, output io.Writer) error
	Delete(ctx context.Context, key string) error
	Close() error
}

// repeatWhileRefused is for the requests outside a measurement. It gives up on an overloaded store after
// requestTimeout.
func repeatWhileRefused(ctx context.Context, send func() error) error {
	var backoff retry.Backoff
	for startTime := time.Now(); ; {
		err := send()
		isRefused := errors.Is(err, client.ErrOverloaded) || hasErrorCode(err, "SlowDown")
		if !isRefused || time.Since(startTime) >= requestTimeout || backoff.Wait(ctx) != nil {
			return err
		}
	}
}

type clientStore struct {
	client *client.Client
	bucket string
}

// NewClientStore returns a Store that uses the Go client, and closes it.
func NewClientStore(storeClient *client.Client, bucket string) Store {
	return clientStore{client: storeClient, bucket: bucket}
}

func (s clientStore) CreateBucket(ctx context.Context) error {
	if err := s.client.CreateBucket(ctx, s.bucket); !errors.Is(err, client.ErrBucketExists) {
		return err
	}
	return nil
}

func (s clientStore) Put(ctx context.Context, key string, content []byte) error {
	_, err := s.client.Put(ctx, s.bucket, key, bytes.NewReader(content), &client.PutOptions{Size: int64(len(content))})
	return err
}

func (s clientStore) Get(ctx context.Context, key string, output io.Writer) (bool, error) {
	err := s.GetRange(ctx, key, 0, 0, output) // A length of 0 selects the whole object.
	if errors.Is(err, client.ErrKeyNotFound) {
		return false, nil
	}
	return true, err
}

func (s clientStore) GetRange(ctx context.Context, key string, offset, length int, output io.Writer) error {
	object, err := s.client.Get(ctx, s.bucket, key, &client.GetOptions{Offset: int64(offset), Length: int64(length)})
	if err != nil {
		return err
	}
	defer object.Close()
	_, err = object.WriteTo(output)
	return err
}

func (s clientStore) Delete(ctx context.Context, key string) error {
	return s.client.Delete(ctx, s.bucket, key, nil)
}

func (s clientStore) Close() error {
	return s.client.Close()
}
