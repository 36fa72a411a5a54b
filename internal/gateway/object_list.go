package gateway

import (
	"cmp"
	"encoding/base64"
	"strings"
	"unicode/utf8"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

// objectPage is the part of the result that the two operations that list objects have in common.
type objectPage struct {
	Name    string
	MaxKeys int
	listing

	// entries is the XML of entryCount objects.
	entries    []byte
	entryCount int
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
	page := objectPage{Name: r.bucket, MaxKeys: parsed.options.Limit, listing: parsed, entryCount: len(stored.Objects)}
	page.setPage(stored.CommonPrefixes, stored.IsTruncated)
	if stored.IsTruncated {
		page.nextStartAfter = stored.NextStartAfter
	}
	writer := page.newEntryWriter(len(stored.Objects))
	for index := range stored.Objects {
		writer.writeObject(&stored.Objects[index], objectOwner)
	}
	page.entries = writer.encoded
	return page, nil
}

type listObjectsV1Result struct {
	objectPage
	Marker     exactText
	NextMarker exactText `xml:",omitempty"`
	Contents   []byte    `xml:",innerxml"`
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
	Contents              []byte    `xml:",innerxml"`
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
		objectPage: page, KeyCount: page.entryCount + len(page.CommonPrefixes), StartAfter: page.encodeKey(startAfter),
		ContinuationToken: token, NextContinuationToken: base64.RawURLEncoding.EncodeToString([]byte(page.nextStartAfter)),
		Contents: page.entries,
	})
}
