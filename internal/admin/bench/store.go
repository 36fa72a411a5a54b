package bench

import (
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/zalvora/zalstore/client"
)

// Store is one bucket, reached through one endpoint or client. Its methods are called concurrently.
type Store interface {
	// CreateBucket succeeds if the bucket exists already.
	CreateBucket(ctx context.Context) error
	Put(ctx context.Context, key string, content []byte) error
	// Get writes the key's content to output.
	Get(ctx context.Context, key string, output io.Writer) (isFound bool, err error)
	Delete(ctx context.Context, key string) error
	Close() error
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
	object, err := s.client.Get(ctx, s.bucket, key, nil)
	if errors.Is(err, client.ErrKeyNotFound) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	defer object.Close()
	_, err = object.WriteTo(output)
	return true, err
}

func (s clientStore) Delete(ctx context.Context, key string) error {
	return s.client.Delete(ctx, s.bucket, key, nil)
}

func (s clientStore) Close() error {
	return s.client.Close()
}
