package gateway

import (
	"cmp"
	"net/http"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/zalvora/zalstore/internal/gateway/sigv2"
	"github.com/zalvora/zalstore/internal/s3/s3error"
	"github.com/zalvora/zalstore/internal/s3/sigv4"
)

// sigv2Parameters are the query parameters of a Signature Version 2 URL. boto3 adds the last two, which only repeat
// headers that the request must send.
var sigv2Parameters = []string{"AWSAccessKeyId", "Expires", "Signature", "content-type", "content-md5"}

// authorizeRequest verifies the request's signature, sets r.accessKey and checks its grants. For a get without a
// grant, it leaves the decision to the lookup, which evaluates the bucket's policy.
func (h *handler) authorizeRequest(r *request) (err error) {
	_, hasHeader := r.Header["Authorization"]
	isPresignedV4, isPresignedV2 := r.query.Has("X-Amz-Algorithm"), r.isPresignedV2()
	switch {
	case hasHeader && (isPresignedV4 || isPresignedV2):
		err = s3error.InvalidArgument.Errorf("the request has both an Authorization header and a presigned URL")
	case hasHeader || isPresignedV4:
		err = h.authenticateV4(r, isPresignedV4)
	case isPresignedV2:
		err = h.authenticateV2(r)
	default:
		r.accessKey = h.anonymousKey
	}
	if err != nil {
		return err
	}
	r.isAuthenticated = r.accessKey != h.anonymousKey
	if !r.isAuthenticated || !r.accessKey.hasAccess(r.getResource(), r.operation.access) {
		if !r.isPlainRead() || r.operation.subresource != "" {
			return h.explainDenial(r)
		}
		r.isPublicOnly = true
	}
	return h.admitRequest(r)
}

func (h *handler) authenticateV4(r *request, isPresigned bool) (err error) {
	if isPresigned {
		r.authorization, err = sigv4.ParsePresigned(r.Request, r.query, r.startTime)
	} else {
		r.authorization, err = sigv4.ParseHeader(r.Request, r.startTime)
	}
	if err != nil {
		return err
	}
	if err := h.resolveCredentials(r, r.authorization.AccessKeyID, r.getSessionToken()); err != nil {
		return err
	}
	if err := r.authorization.VerifyRequest(r.accessKey.sigv4Secret, r.Request, r.query); err != nil {
		return err
	}
	if isPresigned {
		r.removePlaceholderChecksum()
	}
	return r.copyQueryToHeaders()
}

func (h *handler) authenticateV2(r *request) (err error) {
	if err := h.resolveCredentials(r, r.query.Get("AWSAccessKeyId"), r.getSessionToken()); err != nil {
		return err
	}
	resource := r.URL.EscapedPath()
	if r.isVirtualHosted {
		resource = "/" + r.bucket + resource
	} else if r.bucket != "" && r.key == "" {
		resource = "/" + r.bucket + "/"
	}
	delete(r.Header, sigv4.CDNHeader)
	if err := r.copyQueryToHeaders(); err != nil {
		return err
	}
	err = sigv2.VerifyPresigned(r.accessKey.getSigningSecret(), r.Request, r.query, resource, r.startTime)
	return cmp.Or(err, r.checkV2Coverage())
}

// checkV2Coverage refuses an operation that Signature Version 2 cannot tell from another. The holder of a URL can add,
// change and remove the parameters that it does not cover, such as the prefix of a listing or "?attributes".
func (r *request) checkV2Coverage() error {
	o := r.operation
	if o.subresource != "" && !sigv2.CoversParameter(o.subresource) || r.key == "" && len(o.parameters) > 0 ||
		r.Header["X-Amz-Object-Attributes"] != nil {
		return s3error.AccessDenied.Errorf("Signature Version 2 does not cover the parameters of this %s request; "+
			`presign it with Version 4, which in boto3 is Config(signature_version="s3v4")`, o.name)
	}
	return nil
}

// copyQueryToHeaders restores the x-amz-* headers that a signer has moved into the query of a presigned URL.
func (r *request) copyQueryToHeaders() error {
	for name, values := range r.query {
		if !hasPrefixFold(name, amzHeaderPrefix) {
			continue
		}
		value := strings.Join(values, ",")
		// A line break would let one parameter stand in for several signed lines of Signature Version 2.
		if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return s3error.InvalidArgument.Errorf("the query parameter %q is not a valid HTTP header", name)
		}
		r.Header[http.CanonicalHeaderKey(name)] = []string{value}
	}
	return nil
}

// removePlaceholderChecksum drops the checksum of an empty body, which the JavaScript SDK adds to every URL that it
// presigns without knowing the content. Any other checksum in a URL is enforced.
func (r *request) removePlaceholderChecksum() {
	for name, values := range r.query {
		digest, isDigest := emptyBodyDigests[http.CanonicalHeaderKey(name)]
		if isDigest && values[0] == digest {
			delete(r.query, name)
			delete(r.query, "x-amz-sdk-checksum-algorithm")
		}
	}
}
