package gateway

import (
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

const (
	aclHeader     = "X-Amz-Acl"
	publicReadACL = "public-read"
)

// unsupportedPublicACLs are always refused, but with the error of a public access block if the bucket has one.
var unsupportedPublicACLs = []string{"public-read-write", "authenticated-read"}

// objectSubresources are the parameters with which S3 reads something other than the current content of a key.
var objectSubresources = []string{
	"acl", "attributes", "legal-hold", "restore", "retention", "select", "tagging", "torrent", "uploadId", "uploads",
	"versionId", "versions",
}

var errNotSigned = s3error.AccessDenied.Errorf("the request is not signed, and no bucket policy allows it")

func (r *request) isSigned() bool {
	return r.Header["Authorization"] != nil || r.query.Has("X-Amz-Algorithm") || r.query.Has("AWSAccessKeyId")
}

// isPlainRead reports whether r is a get or head that a bucket policy can allow.
func (r *request) isPlainRead() bool {
	for name := range r.query {
		if slices.Contains(objectSubresources, name) || strings.HasPrefix(name, "response-") {
			return false
		}
	}
	return r.key != "" && (r.Method == http.MethodGet || r.Method == http.MethodHead)
}

// prepareAnonymousRead removes the parameters that pages and CDNs append to public URLs, with or without a value.
func (r *request) prepareAnonymousRead() {
	if len(r.query) > 0 && !r.isSigned() && r.isPlainRead() {
		maps.DeleteFunc(r.query, func(name string, _ []string) bool { return name != "partNumber" })
	}
}

// explainDenial returns the error for a request that has no grant, and whose key is not public.
func (h *handler) explainDenial(r *request) error {
	if r.accessKey == h.anonymousKey {
		return errNotSigned
	}
	return r.accessKey.checkAccess(r.getResource(), r.operation.access)
}

// confirmPublicACL refuses a write whose canned ACL is public-read, unless the bucket's policy has that effect already.
func (h *handler) confirmPublicACL(r *request, cannedACLs []string) error {
	isUnsupported := func(acl string) bool { return slices.Contains(unsupportedPublicACLs, acl) }
	hasUnsupported := slices.ContainsFunc(cannedACLs, isUnsupported)
	if !hasUnsupported && !slices.Contains(cannedACLs, publicReadACL) {
		return nil
	}
	if err := h.rejectBlockedACL(r); err != nil {
		return err
	}
	if hasUnsupported {
		return s3error.NotImplemented.Errorf("the ACLs %s are not supported", strings.Join(unsupportedPublicACLs, " and "))
	}
	err := client.ErrNotPublic
	if r.key != "" {
		var object *client.Object
		object, err = h.client.Get(r.ctx, r.bucket, r.key, &client.GetOptions{OmitContent: true, PublicOnly: true})
		if err == nil {
			return object.Close()
		}
	}
	switch {
	case errors.Is(err, client.ErrKeyNotFound):
		return nil
	case errors.Is(err, client.ErrNotPublic):
		return s3error.NotImplemented.Errorf("the ACL %s is supported only for a key that the bucket's policy makes public",
			publicReadACL)
	default:
		return err
	}
}
