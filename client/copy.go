package client

import "context"

// Copy stores one version of source as the new version of key. The bytes pass through the client, and the copy shares
// nothing with its source. It keeps the source's headers if options.Headers is nil, and the source's checksum if
// options.Verify is nil and that checksum covers exactly the copied content. options.Size is ignored.
func (c *Client) Copy(ctx context.Context, bucket, key string, source CopySource, options *PutOptions) (ObjectInfo, error) {
	object, err := c.Get(ctx, source.Bucket, source.Key, source.getOptions())
	if err != nil {
		return ObjectInfo{}, err
	}
	defer object.Close()
	putOptions := getOptions(options)
	putOptions.Size = object.Length
	if putOptions.Headers == nil {
		putOptions.Headers = object.Headers
	}
	if putOptions.Verify == nil && object.Length == object.Size && !object.Checksum.IsComposite {
		putOptions.Verify = func() (Checksum, error) { return object.Checksum, nil }
	}
	return c.Put(ctx, bucket, key, object, &putOptions)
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
