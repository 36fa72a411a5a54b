package mirror

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/redact"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/s3/latin1"
)

// S3Config describes a bucket of an S3 store, which is addressed in path style.
type S3Config struct {
	Endpoint, Region, Bucket      string
	AccessKeyID                   string
	SecretAccessKey, SessionToken redact.Secret
	// ConnectionCount is the number of connections that are kept for reuse.
	ConnectionCount int
}

type s3Destination struct {
	api      *s3.Client
	endpoint string
	bucket   *string
}

// NewS3Destination returns a bucket of any S3 store.
func NewS3Destination(config S3Config) (Destination, error) {
	endpoint, err := url.Parse(config.Endpoint)
	if err != nil || endpoint.Host == "" || endpoint.User != nil ||
		endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		// The message omits the endpoint, which may contain a password.
		return nil, errors.New("endpoint must have the form http://host:port or https://host:port")
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = config.ConnectionCount, config.ConnectionCount
	transport.DisableCompression = true
	api := s3.New(s3.Options{
		BaseEndpoint: &config.Endpoint, Region: config.Region, UsePathStyle: true,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{
				AccessKeyID: config.AccessKeyID, SecretAccessKey: string(config.SecretAccessKey),
				SessionToken: string(config.SessionToken),
			}, nil
		}),
		HTTPClient: &http.Client{
			Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
		// The mirror repeats a visit from the source's current state, and not every store knows the SDK's checksums.
		Retryer:                    aws.NopRetryer{},
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	})
	return s3Destination{api, strings.TrimSuffix(config.Endpoint, "/"), &config.Bucket}, nil
}

func classifyS3Error(err error) error {
	if apiError, ok := errors.AsType[smithy.APIError](err); ok && apiError.ErrorCode() == "NoSuchBucket" {
		return fmt.Errorf("%w: %w", client.ErrBucketNotFound, err)
	}
	if retry.IsErrorRetryables(retry.DefaultRetryables).IsErrorRetryable(err).Bool() {
		return transientError{err}
	}
	return err
}

func (d s3Destination) Describe(ctx context.Context) (Description, error) {
	_, err := d.api.ListObjectsV2(ctx,
		&s3.ListObjectsV2Input{Bucket: d.bucket, MaxKeys: new(int32(1)), EncodingType: types.EncodingTypeUrl})
	return Description{ID: d.endpoint + "/" + *d.bucket, Name: *d.bucket}, classifyS3Error(err)
}

// KeepsVersions returns false if the store refuses the request, because it lacks versioning or the permission.
func (d s3Destination) KeepsVersions(ctx context.Context) (bool, error) {
	output, err := d.api.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: d.bucket})
	if _, isRefusal := errors.AsType[smithy.APIError](err); err != nil {
		if err = classifyS3Error(err); isRefusal && !isOutage(err) && !isFatal(err) {
			return false, nil
		}
		return false, err
	}
	return output.Status == types.BucketVersioningStatusEnabled, nil
}

func (d s3Destination) List(ctx context.Context, after string) (page client.ListPage, _ error) {
	input := &s3.ListObjectsV2Input{Bucket: d.bucket, EncodingType: types.EncodingTypeUrl}
	if after != "" {
		input.StartAfter = &after
	}
	for pages := s3.NewListObjectsV2Paginator(d.api, input); pages.HasMorePages() && len(page.Objects) == 0; {
		output, err := pages.NextPage(ctx)
		if err != nil {
			return page, classifyS3Error(err)
		}
		for _, object := range output.Contents {
			key := aws.ToString(object.Key)
			if output.EncodingType == types.EncodingTypeUrl {
				if key, err = url.QueryUnescape(key); err != nil {
					return page, fmt.Errorf("listed key: %w", err)
				}
			}
			page.Objects = append(page.Objects,
				client.ObjectInfo{Key: key, Size: aws.ToInt64(object.Size), ETag: unquoteETag(object.ETag)})
			page.IsTruncated, page.NextStartAfter = pages.HasMorePages(), key
		}
	}
	return page, nil
}

func unquoteETag(etag *string) string {
	return strings.Trim(aws.ToString(etag), `"`)
}

var s3HeaderNames = []string{
	"cache-control", "content-disposition", "content-encoding", "content-language", "content-type", "expires",
	protocol.TagsHeader,
}

func (s3Destination) PredictCopy(source client.ObjectInfo) client.ObjectInfo {
	return client.ObjectInfo{Headers: selectS3Headers(source.Headers)}
}

// selectS3Headers keeps what a gateway would serve. A Go client can store any name, such as one that grants access in
// S3.
func selectS3Headers(headers map[string]string) map[string]string {
	selected := map[string]string{"content-type": "binary/octet-stream"}
	for name := range headers {
		if strings.HasPrefix(name, "x-amz-meta-") || slices.Contains(s3HeaderNames, name) {
			selected[name] = latin1.EncodeStoredHeader(headers, name)
		}
	}
	return selected
}

// withHeaders sends the headers of source unchanged. The SDK's fields would parse some of them.
func withHeaders(source client.ObjectInfo) func(*s3.Options) {
	var changes []func(*middleware.Stack) error
	for name, value := range selectS3Headers(source.Headers) {
		if name == protocol.TagsHeader && needsTaggingRequest(source) {
			continue
		} else if name == protocol.TagsHeader && len(value) > protocol.MaxHeaderBytes {
			value = unescapeNonASCII(value)
		}
		changes = append(changes, smithyhttp.SetHeaderValue(name, value))
	}
	return s3.WithAPIOptions(changes...)
}

var escapedNonASCII = regexp.MustCompile(`(%[89A-F][0-9A-F])+`)

// unescapeNonASCII shortens encoded tags from at most 46 KiB to 16, which fits the headers of a request to a gateway.
func unescapeNonASCII(encodedTags string) string {
	return escapedNonASCII.ReplaceAllStringFunc(encodedTags, func(escaped string) string {
		unescaped, _ := url.QueryUnescape(escaped) // The pattern admits only valid escapes.
		return unescaped
	})
}

// needsTaggingRequest reports whether the tags of source are too long for a request's headers, and XML can hold them.
func needsTaggingRequest(source client.ObjectInfo) bool {
	return len(source.Headers[protocol.TagsHeader]) > protocol.MaxHeaderBytes && canRoundTripXML(source.GetTags())
}

// finishWrite takes the result of the request that creates the copy of source, and sets the tags that withHeaders
// omits.
func (d s3Destination) finishWrite(ctx context.Context, source client.ObjectInfo, err error) error {
	if err != nil || !needsTaggingRequest(source) {
		return classifyS3Error(err)
	}
	return d.SetTags(ctx, source.Key, source.GetTags())
}

// withStreamedBody signs Content-MD5 instead of a hash for which the body would have to be read twice.
var withStreamedBody = s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)

func (d s3Destination) Head(ctx context.Context, key string) (client.ObjectInfo, error) {
	output, err := d.api.HeadObject(ctx, &s3.HeadObjectInput{Bucket: d.bucket, Key: &key})
	if _, isAbsent := errors.AsType[*types.NotFound](err); isAbsent {
		return client.ObjectInfo{}, client.ErrKeyNotFound
	} else if err != nil {
		return client.ObjectInfo{}, classifyS3Error(err)
	}
	headers := map[string]string{}
	for name, values := range awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response).Header {
		headers[strings.ToLower(name)] = strings.Join(values, ",")
	}
	if aws.ToInt32(output.TagCount) > 0 {
		tagging, err := d.api.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: d.bucket, Key: &key})
		if err != nil {
			return client.ObjectInfo{}, classifyS3Error(err)
		}
		tags := url.Values{}
		for _, tag := range tagging.TagSet {
			tags.Set(aws.ToString(tag.Key), aws.ToString(tag.Value))
		}
		headers[protocol.TagsHeader] = tags.Encode()
	}
	return client.ObjectInfo{
		Size: aws.ToInt64(output.ContentLength), ETag: unquoteETag(output.ETag), Headers: selectS3Headers(headers),
	}, nil
}

func (d s3Destination) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	output, err := d.api.GetObject(ctx, &s3.GetObjectInput{Bucket: d.bucket, Key: &key})
	if err != nil {
		return nil, classifyS3Error(err)
	}
	return output.Body, nil
}

func (d s3Destination) Put(ctx context.Context, source client.ObjectInfo, content io.Reader) error {
	body := newRequestBody(content)
	defer body.detach()
	_, err := d.api.PutObject(ctx, &s3.PutObjectInput{
		Bucket: d.bucket, Key: &source.Key, Body: body, ContentLength: &source.Size,
		ContentMD5: formatContentMD5(source.ETag),
	}, withHeaders(source), withStreamedBody)
	return d.finishWrite(ctx, source, err)
}

// canRoundTripXML reports whether S3's requests for tags can compare and set tags. XML encoders replace the characters
// that XML 1.0 lacks with U+FFFD, which is therefore ambiguous too.
func canRoundTripXML(tags map[string]string) bool {
	for name, value := range tags {
		if strings.ContainsFunc(name+"="+value, func(r rune) bool { return r < ' ' || r >= 0xFFFD && r <= 0xFFFF }) {
			return false
		}
	}
	return true
}

func (d s3Destination) SetTags(ctx context.Context, key string, tags map[string]string) error {
	if len(tags) == 0 {
		_, err := d.api.DeleteObjectTagging(ctx, &s3.DeleteObjectTaggingInput{Bucket: d.bucket, Key: &key})
		return classifyS3Error(err)
	}
	tagging := &types.Tagging{}
	for name, value := range tags {
		tagging.TagSet = append(tagging.TagSet, types.Tag{Key: &name, Value: &value})
	}
	_, err := d.api.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: d.bucket, Key: &key, Tagging: tagging})
	return classifyS3Error(err)
}

func (d s3Destination) Delete(ctx context.Context, key string) error {
	_, err := d.api.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: d.bucket, Key: &key})
	return classifyS3Error(err)
}
