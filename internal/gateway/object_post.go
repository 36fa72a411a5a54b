package gateway

import (
	"cmp"
	"encoding/xml"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/gateway/postpolicy"
	"github.com/zalvora/zalstore/internal/gateway/sigv2"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/s3/s3error"
	"github.com/zalvora/zalstore/internal/s3/sigv4"
)

// postObject stores the file of a browser form.
func (h *handler) postObject(r *request) error {
	upload, err := r.openForm()
	if err != nil {
		return err
	}
	if err := h.authorizeForm(r, upload.fields); err != nil {
		return err
	}
	r.ctx = r.withRequestIdentity(upload.fields)
	upload.checkDelivery = h.guardWrite(r)
	policy, err := r.enforcePolicy(upload)
	if err != nil {
		return err
	}
	err = cmp.Or(r.rejectFormHeaders(), rejectUnsupportedFields(upload.fields),
		r.operation.rejectIgnoredHeaders(upload.fields))
	if err != nil {
		return err
	}
	cannedACLs := slices.Concat(upload.fields["Acl"], upload.fields[aclHeader], r.Header[aclHeader])
	if err := h.confirmPublicACL(r, cannedACLs); err != nil {
		return err
	}
	if err := cmp.Or(h.confirmEncryption(r, upload.fields), h.confirmEncryption(r, r.Header)); err != nil {
		return err
	}
	var contentDigests digests
	if err := contentDigests.parseHeaders(upload.fields); err != nil {
		return err
	}
	options := contentDigests.newPutOptions()
	if options.Tags, err = parseFormTags(upload.fields); err != nil {
		return err
	}
	if options.Headers, err = parseObjectHeaders(upload.fields); err != nil {
		return err
	}
	if options.Condition, err = parseWriteCondition(upload.fields); err != nil {
		return err
	}
	if options.Lock, err = r.parseContentLock(upload.fields, &contentDigests); err != nil {
		return err
	}
	content := &boundedReader{
		source: upload, minBytes: policy.MinBytes, maxBytes: min(policy.MaxBytes, client.MaxPartBytes),
		shortCode: s3error.EntityTooSmall, longCode: s3error.EntityTooLarge,
	}
	ctx := protocol.WithWriteOrigin(r.ctx, protocol.WriteOrigin_ORIGIN_FORM)
	object, err := h.client.Put(ctx, r.bucket, r.key, content, options)
	if err != nil {
		return err
	}
	r.setDigestHeaders(object.ETag, object.Checksum)
	r.setWrittenVersionHeader(object)
	r.setWrittenEncryptionHeader()
	return r.sendFormResult(upload.fields, quoteETag(object.ETag))
}

// authorizeForm verifies the signature of the form's policy, sets r.accessKey and checks its grants.
func (h *handler) authorizeForm(r *request, fields http.Header) (err error) {
	policy, accessKeyID := fields.Get("Policy"), fields.Get("AWSAccessKeyId")
	if policy == "" {
		return s3error.AccessDenied.Errorf("the form has no policy before its file, and no anonymous request may write")
	}
	isV2 := accessKeyID != ""
	if !isV2 {
		if r.authorization, err = sigv4.ParseForm(fields); err != nil {
			return err
		}
		accessKeyID = r.authorization.AccessKeyID
	}
	if err := h.resolveCredentials(r, accessKeyID, fields.Get(sessionTokenHeader)); err != nil {
		return err
	}
	if isV2 {
		err = sigv2.VerifyPolicy(r.accessKey.getSigningSecret(), policy, fields.Get("Signature"))
	} else {
		err = r.authorization.VerifyPolicy(r.accessKey.sigv4Secret, policy)
	}
	r.isAuthenticated = err == nil
	if err := cmp.Or(err, r.accessKey.checkAccess(resource{bucket: r.bucket}, accessAnyPut)); err != nil {
		return err
	}
	return h.admitRequest(r)
}

// enforcePolicy sets r.key, and checks the access to it and everything in the form's policy except the file's size.
func (r *request) enforcePolicy(upload *form) (*postpolicy.Policy, error) {
	policy, err := postpolicy.Parse(upload.fields.Get("Policy"))
	if err != nil {
		return nil, err
	}
	if err := upload.expandFileName(); err != nil {
		return nil, err
	}
	if r.key = upload.fields.Get("Key"); r.key == "" {
		return nil, s3error.InvalidArgument.Errorf("the form has no key before its file")
	}
	upload.fields.Set("Bucket", r.bucket)
	return policy, cmp.Or(checkKeyLength(r.key), policy.CheckFields(upload.fields, time.Now()),
		r.accessKey.checkAccess(resource{bucket: r.bucket, key: r.key}, accessPut),
		r.checkTagAccess(upload.fields.Get("Tagging")+joinHeader(upload.fields, taggingHeader) != ""))
}

type postResult struct {
	Location string
	Bucket   string
	Key      echoedKey
	ETag     string
}

// sendFormResult ignores an invalid redirect URL or status, as S3 does, because the object is already stored.
func (r *request) sendFormResult(fields http.Header, quotedETag string) error {
	redirect, err := url.Parse(cmp.Or(fields.Get("success_action_redirect"), fields.Get("redirect")))
	if err == nil && redirect.IsAbs() {
		parameters := url.Values{"bucket": {r.bucket}, "key": {r.key}, "etag": {quotedETag}}
		redirect.RawQuery = strings.TrimPrefix(redirect.RawQuery+"&"+parameters.Encode(), "&")
		r.setHeader("Location", redirect.String())
		r.sendStatus(http.StatusSeeOther)
		return nil
	}
	location := r.getObjectURL()
	r.setHeader("Location", location)
	switch fields.Get("success_action_status") {
	case "200":
		r.sendStatus(http.StatusOK)
	case "201":
		result := postResult{Location: location, Bucket: r.bucket, Key: echoedKey(r.key), ETag: quotedETag}
		return r.sendXML(http.StatusCreated, xml.Name{Local: "PostResponse"}, result)
	default:
		r.sendStatus(http.StatusNoContent)
	}
	return nil
}
