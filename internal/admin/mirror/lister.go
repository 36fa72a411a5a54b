package mirror

import (
	"context"
	"errors"

	"github.com/zalvora/zalstore/client"
)

type listFunction func(ctx context.Context, after string) (client.ListPage, error)

// lister reads the objects of a bucket one at a time. The zero value has none.
type lister struct {
	list listFunction
	page client.ListPage
}

func newLister(list listFunction, after string) *lister {
	return &lister{list: list, page: client.ListPage{IsTruncated: true, NextStartAfter: after}}
}

// peek returns the next object, or nil at the end.
func (l *lister) peek(ctx context.Context) (*client.ObjectInfo, error) {
	for len(l.page.Objects) == 0 {
		if !l.page.IsTruncated {
			return nil, nil
		}
		pageContext, cancel := context.WithTimeout(ctx, stallTimeout)
		page, err := l.list(pageContext, l.page.NextStartAfter)
		if cancel(); err != nil {
			return nil, err
		}
		l.page = page
	}
	return &l.page.Objects[0], nil
}

func (l *lister) isExhausted() bool {
	return len(l.page.Objects) == 0 && !l.page.IsTruncated
}

// pop consumes the result of peek.
func (l *lister) pop() {
	l.page.Objects = l.page.Objects[1:]
}

// popNextKey consumes the lowest key of both listers, and returns its object in each or nil. Both are nil at the end.
// After an error, it has consumed nothing.
func popNextKey(ctx context.Context, sources, copies *lister) (source, existing *client.ObjectInfo, _ error) {
	source, sourceErr := sources.peek(ctx)
	existing, destinationErr := copies.peek(ctx)
	if err := errors.Join(sourceErr, destinationErr); err != nil {
		return nil, nil, err
	}
	if source != nil && existing != nil && source.Key < existing.Key {
		existing = nil
	} else if source != nil && existing != nil && existing.Key < source.Key {
		source = nil
	}
	if source != nil {
		sources.pop()
	}
	if existing != nil {
		copies.pop()
	}
	return source, existing, nil
}
