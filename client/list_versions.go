package client

import (
	"context"
	"iter"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

// ListVersionsOptions selects a page of versions. Limit counts versions, delete markers and common prefixes.
type ListVersionsOptions struct {
	ListOptions
	// StartAfterVersionID, if not empty, includes the versions of the key StartAfter that are older than this one.
	StartAfterVersionID VersionID
}

// VersionInfo describes an object or a delete marker in a listing of versions.
type VersionInfo struct {
	ObjectInfo
	// IsLatest means that the key has no newer version.
	IsLatest bool
	// NoncurrentSince is the date of the write or delete that made the version noncurrent, or zero if IsLatest.
	NoncurrentSince time.Time

	// These are the fields of protocol.Object that Undelete needs.
	isFirst  bool
	changed  time.Time
	revision Version

	absentSince time.Time
	hiddenDates []time.Time
}

// VersionsPage is one linearizable page of versions, ordered by key and then newest first. A truncated page may be
// empty.
type VersionsPage struct {
	Versions       []VersionInfo
	CommonPrefixes []string
	IsTruncated    bool
	// NextStartAfter and NextStartAfterVersionID select the next page, if IsTruncated, also after versions are deleted.
	NextStartAfter          string
	NextStartAfterVersionID VersionID
}

// ListVersions returns one page of a bucket's versions and delete markers. Without versioning, each key has one
// version with [NullVersionID].
func (c *Client) ListVersions(
	ctx context.Context, bucket string, options *ListVersionsOptions,
) (_ VersionsPage, err error) {
	ctx, call := c.startCall(ctx, "ListVersions", bucket, "")
	defer call.end(&err)
	selection := getOptions(options)
	if err := validateBucketName(bucket); err != nil {
		return VersionsPage{}, err
	}
	if err := selection.validate(); err != nil {
		return VersionsPage{}, err
	}
	result, err := c.queryListing(ctx, bucket, selection.ListOptions, func(keys *protocol.ListObjects) *protocol.Query {
		return &protocol.Query{Operation: &protocol.Query_ListVersions{
			ListVersions: &protocol.ListVersions{Range: keys, StartAfterVersionId: string(selection.StartAfterVersionID)},
		}}
	})
	if err != nil {
		return VersionsPage{}, exportError(err)
	}
	return VersionsPage{
		Versions: convertSlice(result.Objects, func(object *protocol.Object) VersionInfo {
			return VersionInfo{
				ObjectInfo: decodeObject(object.Key, object), IsLatest: object.IsLatest(),
				NoncurrentSince: decodeOptionalDate(object.NoncurrentUnixMs),
				isFirst:         object.IsFirstVersion,
				changed:         decodeOptionalDate(object.ChangedUnixMs), revision: Version(object.Revision),
				absentSince: decodeOptionalDate(object.AbsentSinceUnixMs),
				hiddenDates: convertSlice(object.HiddenUnixMs, time.UnixMilli),
			}
		}),
		CommonPrefixes: result.CommonPrefixes, IsTruncated: result.IsTruncated, NextStartAfter: result.NextStartAfter,
		NextStartAfterVersionID: VersionID(result.NextStartAfterVersionId),
	}, nil
}

func (o ListVersionsOptions) validate() error {
	if o.StartAfterVersionID != "" && o.StartAfter == "" {
		return newErrorf(ErrInvalidArgument, "the listing starts after version %.64q, but after no key",
			o.StartAfterVersionID)
	}
	return o.StartAfterVersionID.validateIfSet()
}

// ListAllVersions is [Client.ListAll] for versions and delete markers. Each key's are yielded newest first.
func (c *Client) ListAllVersions(ctx context.Context, bucket, prefix string) iter.Seq2[VersionInfo, error] {
	return c.listSelectedVersions(ctx, bucket, prefix, true)
}

// listSelectedVersions iterates over the versions of key, or with isPrefix of all keys that start with it.
func (c *Client) listSelectedVersions(
	ctx context.Context, bucket, key string, isPrefix bool,
) iter.Seq2[VersionInfo, error] {
	return func(yield func(VersionInfo, error) bool) {
		options := ListVersionsOptions{ListOptions: ListOptions{Prefix: key}}
		for page := (VersionsPage{IsTruncated: true}); page.IsTruncated; {
			options.StartAfter, options.StartAfterVersionID = page.NextStartAfter, page.NextStartAfterVersionID
			err := retryOverloaded(ctx, func() (err error) {
				page, err = c.ListVersions(ctx, bucket, &options)
				return err
			})
			if err != nil {
				yield(VersionInfo{}, err)
				return
			}
			for _, version := range page.Versions {
				if !isPrefix && version.Key != key || !yield(version, nil) {
					return
				}
			}
		}
	}
}
