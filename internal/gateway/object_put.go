package gateway

import "github.com/zalvora/zalstore/client"

func (h *handler) putObject(r *request) error {
	content, err := r.openContent()
	if err != nil {
		return err
	}
	options := content.newPutOptions()
	if options.Tags, err = parseTaggingHeader(r.Header); err != nil {
		return err
	}
	if options.Headers, err = parseObjectHeaders(r.Header); err != nil {
		return err
	}
	if options.Condition, err = parseWriteCondition(r.Header); err != nil {
		return err
	}
	if options.Lock, err = r.parseContentLock(r.Header, &content.digests); err != nil {
		return err
	}
	if err := h.checkBucketBeforeContinue(r); err != nil {
		return err
	}
	var object client.ObjectInfo
	if r.acceptsEqualObject {
		object, err = h.putRepeatably(r, content, options)
	} else {
		object, err = h.client.Put(r.ctx, r.bucket, r.key, content.reader, options)
	}
	if err != nil {
		return err
	}
	r.setDigestHeaders(object.ETag, object.Checksum)
	r.setWrittenVersionHeader(object)
	r.setWrittenEncryptionHeader()
	return nil
}

// setDigestHeaders describes the content that a request has stored.
func (r *request) setDigestHeaders(etag string, stored client.Checksum) {
	r.setHeader("ETag", quoteETag(etag))
	r.setChecksumHeaders(stored, 0)
}
