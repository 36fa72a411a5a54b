// Package coordinator runs a member of the metadata group: it serves lookups, and the leader's duties while it leads.
package coordinator

import (
	"context"
	"fmt"

	"github.com/zalvora/zalstore/internal/rpc"
)

// Run serves until ctx is done, and then returns nil, or until the coordinator fails.
func Run(ctx context.Context, config Config) error {
	config = config.withDefaults()
	listener, err := config.Network.Listen(config.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen on %s: %w", config.ListenAddress, err)
	}
	rpc.NewServer(config.Logger).Serve(ctx, listener)
	return nil
}
