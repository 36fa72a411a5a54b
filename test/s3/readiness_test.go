package s3_test

import (
	"context"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/gateway"
)

func (s *s3Suite) TestGatewayWithAWrongClockIsNotReady() {
	for _, offset := range []time.Duration{8 * time.Hour, -time.Hour} {
		ctx, cancel := context.WithCancel(s.ctx)
		causes := make(chan error, 1)
		s.NoError(gateway.Run(ctx, gateway.Config{
			Client: s.store, ListenAddress: "127.0.0.1:0", GetClockOffset: func() time.Duration { return offset },
			SetReadiness: func(cause error) {
				async.TrySend(causes, cause)
				cancel()
			},
		}))
		s.ErrorContains(<-causes, "clock")
	}
}
