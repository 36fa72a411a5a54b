package client

import (
	"cmp"
	"context"
	"maps"
	"net/url"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/zalvora/zalstore/internal/protocol"
)

// Limits of an object's tags, which are those of S3. The lengths count characters.
const (
	MaxTagCount       = 10
	MaxTagKeyLength   = 128
	MaxTagValueLength = 256
)

// GetTags returns the tags in i.Headers, where they are stored as "x-amz-tagging".
func (i *ObjectInfo) GetTags() map[string]string {
	return decodeTags(i.Headers[protocol.TagsHeader])
}

func decodeTags(encoded string) map[string]string {
	values, _ := url.ParseQuery(encoded) // Only a header that bypassed encodeTags can be malformed.
	tags := make(map[string]string, len(values))
	for key := range values {
		tags[key] = values.Get(key)
	}
	return tags
}

// SetTags replaces the tags of the current version of key, and keeps its Version, ETag and date.
func (c *Client) SetTags(ctx context.Context, bucket, key string, tags map[string]string) error {
	_, err := c.SetVersionTags(ctx, bucket, key, "", tags)
	return err
}

// SetVersionTags is [Client.SetTags] for the version with id, or for the current one if id is empty. It returns that
// version's ObjectInfo.VersionID.
func (c *Client) SetVersionTags(
	ctx context.Context, bucket, key string, id VersionID, tags map[string]string,
) (_ VersionID, err error) {
	ctx, call := c.startCall(ctx, "SetTags", bucket, key)
	defer call.end(&err)
	encoded, err := encodeTags(tags)
	if err := cmp.Or(validateObjectName(bucket, key), id.validateIfSet(), err); err != nil {
		return "", err
	}
	owner, target := &protocol.Owner{Bucket: bucket, Key: key}, newKeyTarget(bucket, key)
	if err := c.checkWriteAdmission(ctx, target, owner); err != nil {
		return "", err
	}
	change := &protocol.SetObjectTags{Bucket: bucket, Key: key, Tags: encoded, VersionId: string(id)}
	outcome, err := c.mutateOnce(ctx, target, owner,
		&protocol.Mutation{Operation: &protocol.Mutation_SetObjectTags{SetObjectTags: change}}, finalStep{
			fields:  identity{"SetTags", bucket, key, string(id), encoded},
			confirm: func(ctx context.Context, _ string) (*protocol.Outcome, error) { return c.confirmTags(ctx, change) },
		})
	return VersionID(outcome.GetVersionId()), exportError(err)
}

func encodeTags(tags map[string]string) (string, error) {
	if err := validateTags(tags, MaxTagCount); err != nil {
		return "", err
	}
	values := url.Values{}
	for key, value := range tags {
		values.Set(key, value)
	}
	return values.Encode(), nil
}

func validateTags(tags map[string]string, maxCount int) error {
	if len(tags) > maxCount {
		return newErrorf(ErrInvalidTags, "there are %d tags, and the limit is %d", len(tags), maxCount)
	}
	for key, value := range tags {
		if key == "" || strings.HasPrefix(key, "aws:") {
			return newErrorf(ErrInvalidTags,
				`tag key is %.200q, expected one that is not empty and does not start with "aws:"`, key)
		}
		err := cmp.Or(validateTagText("key", key, MaxTagKeyLength), validateTagText("value", value, MaxTagValueLength))
		if err != nil {
			return err
		}
	}
	return nil
}

func validateTagText(name, text string, maxLength int) error {
	if length := utf8.RuneCountInString(text); length > maxLength {
		return newErrorf(ErrInvalidTags, "tag %s has %d characters, and the limit is %d", name, length, maxLength)
	}
	if !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) {
		return newErrorf(ErrInvalidTags, "tag %s %q has a control character or is not UTF-8", name, text)
	}
	return nil
}

// encodeTaggedHeaders is encodeHeaders that first replaces the tags among headers, unless tags is nil.
func encodeTaggedHeaders(headers, tags map[string]string) ([]*protocol.Header, error) {
	if tags != nil {
		encodedTags, err := encodeTags(tags)
		if err != nil {
			return nil, err
		}
		headers = replaceTagsHeader(headers, encodedTags)
	}
	return encodeHeaders(headers)
}

// replaceTagsHeader does not modify headers.
func replaceTagsHeader(headers map[string]string, encodedTags string) map[string]string {
	result := make(map[string]string, len(headers)+1)
	maps.Copy(result, headers)
	if result[protocol.TagsHeader] = encodedTags; encodedTags == "" {
		delete(result, protocol.TagsHeader)
	}
	return result
}
