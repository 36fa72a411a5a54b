package coordinator

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/protocol"
)

type immediateBarrier struct{}

func (immediateBarrier) StartRead(_ consensus.Scope, callback func(error)) { callback(nil) }

func TestAccessKeysDoNotQueueBehindListings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &coordinator{
			queries:        newReadPool(immediateBarrier{}, queryPoolLimits),
			accessKeyReads: newReadPool(immediateBarrier{}, accessKeyPoolLimits),
		}
		go c.queries.run(t.Context())
		go c.accessKeyReads.run(t.Context())
		listing := &protocol.Query{Operation: &protocol.Query_ListObjects{ListObjects: &protocol.ListObjects{}}}
		for range queryPoolLimits.maxActiveCount {
			c.selectReadPool(listing).start(consensus.WholeState, func(error) { <-t.Context().Done() })
		}
		refresh := &protocol.Query{Operation: &protocol.Query_ListAccessKeys{ListAccessKeys: &protocol.ListAccessKeys{}}}
		result := make(chan error, 1)
		c.selectReadPool(refresh).start(consensus.WholeState, func(err error) { result <- err })
		require.NoError(t, <-result)
	})
}
