package gateway

import (
	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/s3/s3error"
	"github.com/zalvora/zalstore/internal/s3/sigv4"
)

// listing holds the parameters and result elements that all listings of keys have in common.
type listing struct {
	// options.Limit is 0 if the request asks for an empty page.
	options client.ListOptions

	Prefix         exactText
	Delimiter      exactText `xml:",omitempty"`
	EncodingType   string    `xml:",omitempty"`
	IsTruncated    bool
	CommonPrefixes []commonPrefix
}

type commonPrefix struct {
	Prefix exactText
}

func (r *request) parsePageLimit(parameter string) (int, error) {
	limit, err := r.parseIntParameter(parameter, client.MaxListEntries)
	return min(limit, client.MaxListEntries), err
}

func (r *request) parseListing(limitParameter, startAfter string) (l listing, err error) {
	l.options = client.ListOptions{
		Prefix: r.query.Get("prefix"), Delimiter: r.query.Get("delimiter"), StartAfter: startAfter,
	}
	if l.options.Limit, err = r.parsePageLimit(limitParameter); err != nil {
		return l, err
	}
	if l.EncodingType = r.query.Get("encoding-type"); l.EncodingType != "" && l.EncodingType != "url" {
		return l, s3error.InvalidArgument.Errorf("encoding-type is %q, expected url", l.EncodingType)
	}
	l.Prefix, l.Delimiter = l.encodeKey(l.options.Prefix), l.encodeKey(l.options.Delimiter)
	return l, nil
}

// encodeKey applies the requested encoding to a key or a fragment of one.
func (l *listing) encodeKey(key string) exactText {
	if l.EncodingType != "" {
		key = sigv4.EncodePath(key)
	}
	return exactText(key)
}

func (l *listing) setPage(commonPrefixes []string, isTruncated bool) {
	l.IsTruncated = isTruncated
	for _, prefix := range commonPrefixes {
		l.CommonPrefixes = append(l.CommonPrefixes, commonPrefix{Prefix: l.encodeKey(prefix)})
	}
}
