package gateway

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/s3/latin1"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

const (
	userMetadataPrefix   = "X-Amz-Meta-"
	maxUserMetadataBytes = 2 << 10
	// defaultContentType also keeps a browser from guessing a type such as text/html from the content.
	defaultContentType = "binary/octet-stream"
)

// contentHeader is a standard header that is stored with an object.
type contentHeader struct {
	name       string
	storedName string
	// parameter is the query parameter that overrides the stored value in a response.
	parameter string
	// controlsCaching means that a 304 response repeats the header.
	controlsCaching bool
}

var contentHeaders = []contentHeader{
	{"Content-Type", "content-type", "response-content-type", false},
	{"Content-Disposition", "content-disposition", "response-content-disposition", false},
	{"Content-Encoding", "content-encoding", "response-content-encoding", false},
	{"Content-Language", "content-language", "response-content-language", false},
	{"Cache-Control", "cache-control", "response-cache-control", true},
	{"Expires", "expires", "response-expires", true},
}

// joinHeader returns all lines of a header as one comma-separated value.
func joinHeader(header http.Header, canonicalName string) string {
	return strings.Join(header[canonicalName], ",")
}

// parseObjectHeaders returns the content headers and user metadata among request headers or form fields, with
// lower-case names. The result is not nil.
func parseObjectHeaders(header http.Header) (map[string]string, error) {
	stored := map[string]string{}
	userMetadataBytes := 0
	for name := range header {
		if suffix, ok := strings.CutPrefix(name, userMetadataPrefix); ok {
			value := joinHeader(header, name)
			stored[strings.ToLower(name)] = value
			userMetadataBytes += len(suffix) + len(value)
		}
	}
	if userMetadataBytes > maxUserMetadataBytes {
		return nil, s3error.MetadataTooLarge.Errorf("the user metadata has %d bytes, and the limit is %d",
			userMetadataBytes, maxUserMetadataBytes)
	}
	for _, contentHeader := range contentHeaders {
		value := joinHeader(header, contentHeader.name)
		if contentHeader.name == "Content-Encoding" {
			value = removeChunkedEncoding(value)
		}
		if value != "" {
			stored[contentHeader.storedName] = value
		}
	}
	latin1.DecodeHeaders(stored)
	return stored, validateObjectHeaders(stored)
}

func validateObjectHeaders(stored map[string]string) error {
	totalBytes := 0
	for name, value := range stored {
		totalBytes += len(name) + len(value)
	}
	if totalBytes > protocol.MaxHeaderBytes {
		return s3error.MetadataTooLarge.Errorf("the object's headers have %d bytes, and the limit is %d",
			totalBytes, protocol.MaxHeaderBytes)
	}
	return nil
}

// removeChunkedEncoding removes aws-chunked, which describes only the request body, from a Content-Encoding value.
func removeChunkedEncoding(contentEncoding string) string {
	if contentEncoding == "" {
		return ""
	}
	encodings := slices.DeleteFunc(strings.Split(contentEncoding, ","), func(encoding string) bool {
		return strings.EqualFold(strings.TrimSpace(encoding), "aws-chunked")
	})
	return strings.TrimSpace(strings.Join(encodings, ","))
}

func (r *request) validateHeaderOverrides() error {
	for _, header := range contentHeaders {
		if value := r.query.Get(header.parameter); !httpguts.ValidHeaderFieldValue(value) {
			return s3error.InvalidArgument.Errorf("%s is %q, which contains a control character", header.parameter, value)
		}
	}
	return nil
}

// setObjectHeaders sets the stored headers of an object. A Go client can store any name, so only the names that an S3
// client can store are sent.
func (r *request) setObjectHeaders(stored map[string]string) {
	for _, header := range contentHeaders {
		r.setContentHeader(header, stored)
	}
	if _, ok := r.writer.Header()["Content-Type"]; !ok {
		r.setHeader("Content-Type", defaultContentType)
	}
	for name := range stored {
		// boto3 reports metadata names in the letter case of the response, so they stay in lower case.
		if hasPrefixFold(name, userMetadataPrefix) {
			r.setHeader(name, latin1.EncodeStoredHeader(stored, name))
		}
	}
}

func (r *request) setContentHeader(header contentHeader, stored map[string]string) {
	value := cmp.Or(r.query.Get(header.parameter), latin1.EncodeStoredHeader(stored, header.storedName))
	if value != "" {
		r.setHeader(header.name, value)
	}
}
