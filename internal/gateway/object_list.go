package gateway

import (
	"cmp"
	"encoding/base64"
	"strings"
	"unicode/utf8"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

type objectEntry struct {
	Key               exactText
	LastModified      string
	ETag              string
	ChecksumAlgorithm string `xml:",omitempty"`
	ChecksumType      string `xml:",omitempty"`
	Size              int64
	Owner             *owner
	StorageClass      string
}

// objectPage is the part of the result that the two operations that list objects have in common.
type objectPage struct {
	Name    string
	MaxKeys int
	listing

	entries []objectEntry
	// nextStartAfter is empty on the last page.
	nextStartAfter string
}

func (h *handler) readObjectPage(r *request, startAfter string, objectOwner *owner) (objectPage, error) {
	parsed, err := r.parseListing("max-keys", startAfter)
	if err != nil {
		return objectPage{}, err
	}
	var stored client.ListPage
	if parsed.options.Limit == 0 {
		_, err = h.getBucket(r.ctx, r.bucket)
	} else {
		stored, err = h.client.List(r.ctx, r.bucket, &parsed.options)
	}
	if err != nil {
		return objectPage{}, err
	}
	page := objectPage{
		Name: r.bucket, MaxKeys: parsed.options.Limit, listing: parsed, entries: make([]objectEntry, len(stored.Objects)),
	}
	page.setPage(stored.CommonPrefixes, stored.IsTruncated)
	if stored.IsTruncated {
		page.nextStartAfter = stored.NextStartAfter
	}
	for index, object := range stored.Objects {
		page.entries[index] = page.newObjectEntry(object, objectOwner)
	}
	return page, nil
}

func (l *listing) newObjectEntry(object client.ObjectInfo, objectOwner *owner) objectEntry {
	return objectEntry{
		Key: l.encodeKey(object.Key), LastModified: formatXMLTime(object.Modified), ETag: quoteETag(object.ETag),
		ChecksumAlgorithm: object.Checksum.Algorithm,
		ChecksumType:      formatChecksumType(object.Checksum.Algorithm, object.Checksum.IsComposite),
		Size:              object.Size, Owner: objectOwner, StorageClass: standardStorageClass,
	}
}

type listObjectsV1Result struct {
	objectPage
	Marker     exactText
	NextMarker exactText `xml:",omitempty"`
	Contents   []objectEntry
}

func (h *handler) listObjectsV1(r *request) error {
	marker := r.query.Get("marker")
	page, err := h.readObjectPage(r, marker, clusterOwner)
	if err != nil {
		return err
	}
	return r.sendResult("ListBucketResult", listObjectsV1Result{
		objectPage: page, Marker: page.encodeKey(marker), NextMarker: page.encodeKey(page.nextStartAfter),
		Contents: page.entries,
	})
}

type listObjectsV2Result struct {
	objectPage
	KeyCount              int
	StartAfter            exactText `xml:",omitempty"`
	ContinuationToken     string    `xml:",omitempty"`
	NextContinuationToken string    `xml:",omitempty"`
	Contents              []objectEntry
}

// listObjectsV2 uses the last entry of a page, in base64, as the continuation token, so any gateway can continue.
func (h *handler) listObjectsV2(r *request) error {
	if listType := r.query.Get("list-type"); listType != "2" {
		return s3error.InvalidArgument.Errorf("list-type is %q, expected 2", listType)
	}
	token, startAfter := r.query.Get("continuation-token"), r.query.Get("start-after")
	lastEntry, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil || !utf8.Valid(lastEntry) {
		return s3error.InvalidArgument.Errorf("the continuation token %q is malformed", token)
	}
	var objectOwner *owner
	if strings.EqualFold(r.query.Get("fetch-owner"), "true") {
		objectOwner = clusterOwner
	}
	page, err := h.readObjectPage(r, cmp.Or(string(lastEntry), startAfter), objectOwner)
	if err != nil {
		return err
	}
	return r.sendResult("ListBucketResult", listObjectsV2Result{
		objectPage: page, KeyCount: len(page.entries) + len(page.CommonPrefixes), StartAfter: page.encodeKey(startAfter),
		ContinuationToken: token, NextContinuationToken: base64.RawURLEncoding.EncodeToString([]byte(page.nextStartAfter)),
		Contents: page.entries,
	})
}
