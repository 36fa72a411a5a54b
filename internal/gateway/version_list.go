package gateway

import (
	"encoding/xml"

	"github.com/zalvora/zalstore/client"
)

type versionFields struct {
	VersionID client.VersionID `xml:"VersionId"`
	IsLatest  bool
}

type versionEntry struct {
	XMLName xml.Name `xml:"Version"`
	objectEntry
	versionFields
}

type deleteMarkerEntry struct {
	XMLName      xml.Name `xml:"DeleteMarker"`
	Key          exactText
	LastModified string
	Owner        *owner
	versionFields
}

type listVersionsResult struct {
	Name    string
	MaxKeys int
	listing
	KeyMarker           exactText
	VersionIDMarker     client.VersionID `xml:"VersionIdMarker"`
	NextKeyMarker       exactText        `xml:",omitempty"`
	NextVersionIDMarker client.VersionID `xml:"NextVersionIdMarker,omitempty"`
	// Entries mixes both kinds, because only their order tells which of two versions of one second is newer.
	Entries []any
}

func (h *handler) listObjectVersions(r *request) error {
	parsed, err := r.parseListing("max-keys", r.query.Get("key-marker"))
	if err != nil {
		return err
	}
	options := client.ListVersionsOptions{
		ListOptions: parsed.options, StartAfterVersionID: client.VersionID(r.query.Get("version-id-marker")),
	}
	var page client.VersionsPage
	if options.Limit == 0 {
		_, err = h.getBucket(r.ctx, r.bucket)
	} else {
		page, err = h.client.ListVersions(r.ctx, r.bucket, &options)
	}
	if err != nil {
		return err
	}
	result := listVersionsResult{
		Name: r.bucket, MaxKeys: options.Limit, listing: parsed,
		KeyMarker: parsed.encodeKey(options.StartAfter), VersionIDMarker: options.StartAfterVersionID,
		NextKeyMarker: parsed.encodeKey(page.NextStartAfter), NextVersionIDMarker: page.NextStartAfterVersionID,
	}
	result.setPage(page.CommonPrefixes, page.IsTruncated)
	for _, version := range page.Versions {
		result.Entries = append(result.Entries, parsed.newVersionEntry(version))
	}
	return r.sendResult("ListVersionsResult", result)
}

func (l *listing) newVersionEntry(version client.VersionInfo) any {
	object := l.newObjectEntry(version.ObjectInfo, clusterOwner)
	fields := versionFields{version.VersionID, version.IsLatest}
	if version.IsDeleteMarker {
		return deleteMarkerEntry{
			Key: object.Key, LastModified: object.LastModified, Owner: object.Owner, versionFields: fields,
		}
	}
	return versionEntry{objectEntry: object, versionFields: fields}
}
