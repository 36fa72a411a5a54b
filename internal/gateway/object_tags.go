package gateway

import (
	"cmp"
	"encoding/xml"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/s3/s3error"
	"github.com/zalvora/zalstore/internal/s3/sigv4"
)

const (
	taggingHeader          = "X-Amz-Tagging"
	taggingDirectiveHeader = "X-Amz-Tagging-Directive"
)

// taggingOperations are those that store the tags in taggingHeader.
var taggingOperations = []string{"PutObject", "CopyObject", "CreateMultipartUpload"}

type tagSet struct {
	Tags []tag `xml:"Tag"`
}

type tag struct {
	Key, Value string
}

// rejectUnusedTags refuses tags on an operation that would not store them.
func (r *request) rejectUnusedTags() error {
	if joinHeader(r.Header, taggingHeader) != "" && !slices.Contains(taggingOperations, r.operation.name) {
		return s3error.NotImplemented.Errorf("the header x-amz-tagging is not supported in %s", r.operation.name)
	}
	return nil
}

func collectTags(list []tag) (map[string]string, error) {
	tags := make(map[string]string, len(list))
	for _, element := range list {
		if _, isRepeated := tags[element.Key]; isRepeated {
			return nil, s3error.InvalidTag.Errorf("the tag key %q occurs twice", element.Key)
		}
		tags[element.Key] = element.Value
	}
	return tags, nil
}

// parseTaggingHeader returns nil if header has no tags.
func parseTaggingHeader(header http.Header) (map[string]string, error) {
	query, err := sigv4.ParseQuery(joinHeader(header, taggingHeader))
	if err != nil {
		return nil, s3error.InvalidArgument.Errorf("x-amz-tagging is not encoded as the query of a URL: %v", err)
	}
	if len(query) == 0 {
		return nil, nil
	}
	var list []tag
	for key, values := range query {
		for _, value := range values {
			list = append(list, tag{key, value})
		}
	}
	return collectTags(list)
}

func parseTaggingDocument(text []byte) (map[string]string, error) {
	var document struct {
		XMLName xml.Name `xml:"Tagging"`
		TagSet  *tagSet
	}
	if err := decodeXML(text, &document); err != nil {
		return nil, err
	}
	if document.TagSet == nil {
		return nil, s3error.MalformedXML.Errorf("Tagging has no TagSet")
	}
	return collectTags(document.TagSet.Tags)
}

// parseFormTags reads S3's field, which has a document, or else a field in the form of the header.
func parseFormTags(fields http.Header) (map[string]string, error) {
	switch document := fields.Get("Tagging"); {
	case document == "":
		return parseTaggingHeader(fields)
	case fields.Get(taggingHeader) != "":
		return nil, s3error.InvalidArgument.Errorf("the form has both tagging and x-amz-tagging")
	default:
		return parseTaggingDocument([]byte(document))
	}
}

// parseCopyTags returns nil if a copy keeps the tags of its source.
func parseCopyTags(header http.Header) (map[string]string, error) {
	switch directive := header.Get(taggingDirectiveHeader); strings.ToUpper(directive) {
	case "", "COPY":
		return nil, nil
	case "REPLACE":
		tags, err := parseTaggingHeader(header)
		if tags == nil {
			tags = map[string]string{}
		}
		return tags, err
	default:
		return nil, s3error.InvalidArgument.Errorf("x-amz-tagging-directive is %q, expected COPY or REPLACE", directive)
	}
}

// setTagCountHeader tells nothing to a caller that may not read the tags.
func (r *request) setTagCountHeader(object *client.ObjectInfo) {
	if object.Headers[protocol.TagsHeader] != "" && !r.isPublicOnly {
		r.setHeader("X-Amz-Tagging-Count", strconv.Itoa(len(object.GetTags())))
	}
}

func (h *handler) getObjectTagging(r *request) error {
	object, err := h.headObject(r)
	if err != nil {
		return err
	}
	return r.sendTags(object.GetTags())
}

func (r *request) sendTags(tags map[string]string) error {
	var result struct{ TagSet tagSet }
	for _, key := range slices.Sorted(maps.Keys(tags)) {
		result.TagSet.Tags = append(result.TagSet.Tags, tag{key, tags[key]})
	}
	return r.sendResult("Tagging", result)
}

func (r *request) readTags() (map[string]string, error) {
	text, err := r.readPayload(maxConfigurationDocumentBytes)
	if err != nil {
		return nil, err
	}
	return parseTaggingDocument(text)
}

func (h *handler) putObjectTagging(r *request) error {
	tags, err := r.readTags()
	if err != nil {
		return err
	}
	return h.setTags(r, tags)
}

func (h *handler) deleteObjectTagging(r *request) error {
	return r.sendNoContent(h.setTags(r, nil))
}

func (h *handler) setTags(r *request, tags map[string]string) error {
	if err := h.checkTaggedVersion(r); err != nil {
		return err
	}
	versionID, err := h.client.SetVersionTags(r.ctx, r.bucket, r.key, r.versionID, tags)
	r.setVersionHeader(versionID)
	return err
}

// checkTaggedVersion requires accessDeleteVersion for a noncurrent version, which a tag can make a lifecycle rule
// delete.
func (h *handler) checkTaggedVersion(r *request) error {
	subject := resource{bucket: r.bucket, key: r.key}
	if r.versionID == "" || r.accessKey.hasAccess(subject, accessDeleteVersion) {
		return nil
	}
	current, err := h.client.Head(r.ctx, r.bucket, r.key)
	_, isDeleted := errors.AsType[*client.DeleteMarkerError](err)
	if isDeleted || err == nil && cmp.Or(current.VersionID, client.NullVersionID) != r.versionID {
		return r.accessKey.checkAccess(subject, accessDeleteVersion)
	}
	return err
}
