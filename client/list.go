package client

import (
	"cmp"
	"context"
	"iter"

	"github.com/zalvora/zalstore/client/internal/pagemerge"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/slot"
)

// List returns one page of a bucket's keys. The page reflects every mutation acknowledged before the call.
func (c *Client) List(ctx context.Context, bucket string, options *ListOptions) (_ ListPage, err error) {
	ctx, call := c.startCall(ctx, "List", bucket, "")
	defer call.end(&err)
	if err := validateBucketName(bucket); err != nil {
		return ListPage{}, err
	}
	result, err := c.queryListing(ctx, bucket, getOptions(options), func(keys *protocol.ListObjects) *protocol.Query {
		return &protocol.Query{Operation: &protocol.Query_ListObjects{ListObjects: keys}}
	})
	if err != nil {
		return ListPage{}, exportError(err)
	}
	page := ListPage{
		Objects: convertSlice(result.Objects, func(object *protocol.Object) ObjectInfo {
			return decodeObject(object.Key, object)
		}),
		CommonPrefixes: result.CommonPrefixes,
		IsTruncated:    result.IsTruncated,
	}
	if page.IsTruncated {
		page.NextStartAfter = cmp.Or(result.NextStartAfter,
			max(getLast(page.Objects).Key, getLast(page.CommonPrefixes)))
	}
	return page, nil
}

// ListAll iterates over the keys that start with prefix, in byte order, and ends after the first error. It reads page
// by page, so it is not a snapshot: it yields every key that exists throughout exactly once.
func (c *Client) ListAll(ctx context.Context, bucket, prefix string) iter.Seq2[ObjectInfo, error] {
	return func(yield func(ObjectInfo, error) bool) {
		for page := (ListPage{IsTruncated: true}); page.IsTruncated; {
			var err error
			page, err = c.List(ctx, bucket, &ListOptions{Prefix: prefix, StartAfter: page.NextStartAfter})
			if err != nil {
				yield(ObjectInfo{}, err)
				return
			}
			for _, object := range page.Objects {
				if !yield(object, nil) {
					return
				}
			}
		}
	}
}

// queryListing returns one page of the keys of all cells. newQuery returns the query for a range of one cell's keys.
func (c *Client) queryListing(
	ctx context.Context, bucket string, options ListOptions, newQuery func(*protocol.ListObjects) *protocol.Query,
) (*protocol.QueryResult, error) {
	limit := int(encodeLimit(options.Limit))
	// A common prefix can occur in every cell.
	for asksForShares := options.Delimiter == ""; ; asksForShares = false {
		var query *protocol.Query
		results, err := c.queryOwners(ctx, func(cells []routing.Cell[*cellClient]) (queries []*protocol.Query) {
			for _, cell := range cells {
				keys := encodeListOptions(bucket, options)
				if asksForShares && cell.HasView && len(cells) > 1 {
					keys.Limit = uint32(pagemerge.ComputeCellLimit(limit, float64(cell.SlotCount)/slot.Count))
				}
				query = newQuery(keys)
				queries = append(queries, query)
			}
			return queries
		})
		if err != nil || len(results) == 1 {
			return getLast(results), err
		}
		page := pagemerge.MergePages(query, results, limit)
		if !asksForShares || !page.IsTruncated || pagemerge.CountEntries(page) == limit {
			return page, nil
		}
	}
}

// queryAllPages concatenates the rows of every page. queryPage gets the last row so far, which is nil for the first
// page.
func queryAllPages[Row any](
	queryPage func(last *Row) (*protocol.QueryResult, error), getRows func(*protocol.QueryResult) []*Row,
) ([]*Row, error) {
	var rows []*Row
	for {
		result, err := queryPage(getLast(rows))
		if err != nil {
			return nil, err
		}
		if rows = append(rows, getRows(result)...); !result.IsTruncated {
			return rows, nil
		}
	}
}

func encodeListOptions(bucket string, options ListOptions) *protocol.ListObjects {
	return &protocol.ListObjects{
		Bucket: bucket, Prefix: options.Prefix, Delimiter: options.Delimiter, StartAfter: options.StartAfter,
		Limit: encodeLimit(options.Limit),
	}
}

// getLast returns the last of values, or the zero value.
func getLast[Value any](values []Value) Value {
	if len(values) == 0 {
		var zero Value
		return zero
	}
	return values[len(values)-1]
}
