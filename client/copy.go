package client

import (
	"context"
	"errors"
)

const maxCopyAttempts = 8

var errSourceChanged = newErrorf(ErrUnavailable, "the key kept changing while it was copied onto itself")

// Copy stores one version of source as the new version of key. The bytes pass through the client, and the copy shares
// nothing with its source. It keeps the source's headers if options.Headers is nil, and the source's checksum if
// options.Verify is nil and that checksum covers exactly the copied content. options.Size is ignored.
//
// A copy of a key onto itself, which changes its headers, never restores content that was replaced or deleted meanwhile.
func (c *Client) Copy(ctx context.Context, bucket, key string, source CopySource, options *PutOptions) (ObjectInfo, error) {
	for range maxCopyAttempts {
		if info, err := c.copyVersion(ctx, bucket, key, source, getOptions(options)); !errors.Is(err, errSourceChanged) {
			return info, err
		}
	}
	return ObjectInfo{}, errSourceChanged
}

func (c *Client) copyVersion(ctx context.Context, bucket, key string, source CopySource, options PutOptions) (ObjectInfo, error) {
	object, err := c.Get(ctx, source.Bucket, source.Key, source.getOptions())
	if err != nil {
		return ObjectInfo{}, err
	}
	defer object.Close()
	options.Size = object.Length
	if options.Headers == nil {
		options.Headers = object.Headers
	}
	if options.Verify == nil && object.Length == object.Size && !object.Checksum.IsComposite {
		options.Verify = func() (Checksum, error) { return object.Checksum, nil }
	}
	isInPlace := bucket == source.Bucket && key == source.Key &&
		(options.Condition == Condition{} || options.Condition == Condition{IfMatch: "*"})
	if isInPlace {
		options.Condition.IfMatch = object.ETag
	}
	info, err := c.Put(ctx, bucket, key, object, &options)
	if isInPlace && errors.Is(err, ErrPreconditionFailed) {
		return ObjectInfo{}, errSourceChanged
	}
	return info, err
}

// CopyPart is [Client.PutPart] with one version of source as the body. options.Size is ignored.
func (c *Client) CopyPart(ctx context.Context, upload Upload, number int, source CopySource, options *PutOptions) (Part, error) {
	object, err := c.Get(ctx, source.Bucket, source.Key, source.getOptions())
	if err != nil {
		return Part{}, err
	}
	defer object.Close()
	putOptions := getOptions(options)
	putOptions.Size = object.Length
	return c.PutPart(ctx, upload, number, object, &putOptions)
}

func (s CopySource) getOptions() *GetOptions {
	s.OmitContent = false
	return &s.GetOptions
}
