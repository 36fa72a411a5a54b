package client

import (
	"cmp"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/zalvora/zalstore/internal/s3/sigv4"
)

const (
	// DefaultPresignExpiry is the default of PresignOptions.Expiry.
	DefaultPresignExpiry = 15 * time.Minute
	// presignRegion is accepted by every gateway.
	presignRegion = "us-east-1"
)

// Presigner makes URLs with which their holder can send one kind of request to a gateway. It needs no Client, sends
// nothing, and is safe for concurrent use.
type Presigner struct {
	scheme, host string
	signer       *sigv4.Signer
}

// PresignOptions configures [Presigner.Presign].
type PresignOptions struct {
	// Expiry is how long the URL is valid, from 1 second to 7 days. 0 selects DefaultPresignExpiry.
	Expiry time.Duration
	// Headers are those that the request must send, such as Content-Type, Content-Length or If-None-Match.
	Headers map[string]string
	// Query holds parameters such as response-content-disposition, or the uploadId and partNumber of a part.
	Query url.Values
}

// NewPresigner returns a presigner for the gateways at endpoint, such as "https://s3.example.com". Its URLs have the
// grants of key, of which only ID and Secret are read, until that is revoked.
func NewPresigner(endpoint string, key AccessKey) (*Presigner, error) {
	parsed, err := url.Parse(strings.TrimSuffix(endpoint, "/"))
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" ||
		*parsed != (url.URL{Scheme: parsed.Scheme, Host: parsed.Host}) {
		return nil, newErrorf(ErrInvalidArgument, "endpoint is %q, expected http://HOST[:PORT] or https://HOST[:PORT]",
			endpoint)
	}
	if key.ID == "" || key.Secret == "" {
		return nil, newErrorf(ErrInvalidArgument,
			"access key has an ID of %d and a secret of %d bytes, expected neither empty", len(key.ID), len(key.Secret))
	}
	// Browsers send the host in lower case and without the default port, and the signature covers it.
	defaultPort := map[string]string{"http": ":80", "https": ":443"}[parsed.Scheme]
	host := strings.TrimSuffix(strings.ToLower(parsed.Host), defaultPort)
	return &Presigner{parsed.Scheme, host, sigv4.NewSigner(key.ID, key.Secret, presignRegion)}, nil
}

// Presign returns a path-style URL for requests of key with method, such as [net/http.MethodPut].
func (p *Presigner) Presign(method, bucket, key string, options *PresignOptions) (string, error) {
	settings := getOptions(options)
	headers, err := encodeHeaders(settings.Headers)
	if err := cmp.Or(validateObjectName(bucket, key), err); err != nil {
		return "", err
	}
	path := "/" + bucket + "/" + key
	request := &http.Request{Method: strings.ToUpper(method), Header: http.Header{}, URL: &url.URL{
		Scheme: p.scheme, Host: p.host, Path: path, RawPath: sigv4.EncodePath(path), RawQuery: settings.Query.Encode(),
	}}
	for _, header := range headers {
		request.Header.Set(header.Name, header.Value)
	}
	if err := p.signer.Presign(request, cmp.Or(settings.Expiry, DefaultPresignExpiry), time.Now()); err != nil {
		return "", classifyError(ErrInvalidArgument, err)
	}
	return request.URL.String(), nil
}
