package gateway

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/bucketlisting"
	"github.com/zalvora/zalstore/internal/gateway/cors"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

const (
	// corsCacheLifetime is how long other gateways may apply a replaced CORS configuration.
	corsCacheLifetime    = time.Second
	corsCacheBucketCount = 1024
)

func newCORSCache() *otter.Cache[string, *cors.Configuration] {
	return otter.Must(&otter.Options[string, *cors.Configuration]{
		MaximumSize:      corsCacheBucketCount,
		ExpiryCalculator: otter.ExpiryWriting[string, *cors.Configuration](corsCacheLifetime),
	})
}

// readCORS returns a configuration without rules if the bucket has none.
func (h *handler) readCORS(ctx context.Context, bucket string) (*cors.Configuration, error) {
	info, err := h.getBucketConfiguration(ctx, bucket)
	if err != nil {
		return nil, err
	}
	configuration := &cors.Configuration{}
	if len(info.CORS) > 0 {
		if err := xml.Unmarshal(info.CORS, configuration); err != nil {
			return nil, fmt.Errorf("decode the CORS configuration of bucket %s: %w", bucket, err)
		}
	}
	return configuration, nil
}

func (h *handler) getCachedCORS(r *request) (*cors.Configuration, error) {
	loadCORS := func(ctx context.Context, bucket string) (*cors.Configuration, error) {
		// Concurrent requests share this load, so it must outlive the request that started it.
		configuration, err := h.readCORS(bucketlisting.WithUndelivered(context.WithoutCancel(ctx)), bucket)
		if errors.Is(err, client.ErrBucketNotFound) || errors.Is(err, client.ErrInvalidArgument) {
			// The caller is not authenticated, and must not learn which buckets exist.
			return &cors.Configuration{}, nil
		}
		return configuration, err
	}
	return h.corsCache.Get(r.ctx, r.bucket, otter.LoaderFunc[string, *cors.Configuration](loadCORS))
}

// setCORSHeaders lets a page read the response if a rule of the bucket allows its origin.
func (h *handler) setCORSHeaders(r *request) error {
	// Without Vary, a browser would reuse its cached response to an <img> for a cross-origin fetch of the same URL.
	r.setHeader("Vary", "Origin")
	origin := r.Header.Get("Origin")
	if origin == "" || r.bucket == "" || r.Method == http.MethodOptions {
		return nil
	}
	configuration, err := h.getCachedCORS(r)
	if err != nil {
		return err
	}
	configuration.SetHeaders(r.writer.Header(), origin, r.Method, "")
	return nil
}

func (h *handler) answerPreflight(r *request) error {
	origin, method := r.Header.Get("Origin"), r.Header.Get("Access-Control-Request-Method")
	if origin == "" || method == "" {
		return s3error.InvalidRequest.Errorf(
			"an OPTIONS request requires Origin and Access-Control-Request-Method, which are %q and %q", origin, method)
	}
	configuration, err := h.getCachedCORS(r)
	if err != nil {
		return err
	}
	r.setHeader("Vary", "Origin, Access-Control-Request-Method, Access-Control-Request-Headers")
	requestedHeaders := joinHeader(r.Header, "Access-Control-Request-Headers")
	if !configuration.SetHeaders(r.writer.Header(), origin, method, requestedHeaders) {
		return s3error.AccessForbidden.Errorf("no CORS rule allows the origin %q with the method %q and the headers %q",
			origin, method, requestedHeaders)
	}
	return nil
}

func (h *handler) getBucketCORS(r *request) error {
	configuration, err := h.readCORS(r.ctx, r.bucket)
	if err != nil {
		return err
	}
	if len(configuration.Rules) == 0 {
		return s3error.NoSuchCORSConfiguration.Errorf("the bucket %q has no CORS configuration", r.bucket)
	}
	return r.sendResult("CORSConfiguration", configuration)
}

func (h *handler) putBucketCORS(r *request) error {
	text, err := r.readPayload(maxConfigurationDocumentBytes)
	if err != nil {
		return err
	}
	var configuration struct {
		XMLName xml.Name `xml:"CORSConfiguration"`
		cors.Configuration
	}
	if err := decodeXML(text, &configuration); err != nil {
		return err
	}
	if err := configuration.Validate(); err != nil {
		return err
	}
	defer h.corsCache.Invalidate(r.bucket)
	return h.client.SetBucketCORS(r.ctx, r.bucket, text)
}

func (h *handler) deleteBucketCORS(r *request) error {
	defer h.corsCache.Invalidate(r.bucket)
	return r.sendNoContent(h.client.SetBucketCORS(r.ctx, r.bucket, nil))
}
