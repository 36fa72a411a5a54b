package gateway

import (
	"github.com/zalvora/zalstore/client"
)

type listVersionsResult struct {
	Name    string
	MaxKeys int
	listing
	KeyMarker           exactText
	VersionIDMarker     client.VersionID `xml:"VersionIdMarker"`
	NextKeyMarker       exactText        `xml:",omitempty"`
	NextVersionIDMarker client.VersionID `xml:"NextVersionIdMarker,omitempty"`
	// Entries mixes both kinds, because only their order tells which of two versions of one second is newer.
	Entries []byte `xml:",innerxml"`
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
	writer := parsed.newEntryWriter(len(page.Versions))
	for index := range page.Versions {
		writer.writeVersion(&page.Versions[index])
	}
	result.Entries = writer.encoded
	return r.sendResult("ListVersionsResult", result)
}
