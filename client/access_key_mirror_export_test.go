package client

import (
	"context"

	"github.com/zalvora/zalstore/internal/protocol"
)

// InterceptQueries calls intercept before each query of m, which fails with intercept's error.
func (m *AccessKeyMirror) InterceptQueries(intercept func(*protocol.ListAccessKeys) error) {
	query := m.query
	m.query = func(ctx context.Context, request *protocol.Query) (*protocol.QueryResult, error) {
		if err := intercept(request.GetListAccessKeys()); err != nil {
			return nil, err
		}
		return query(ctx, request)
	}
}
