package quorum

import (
	"context"
	"time"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// GatherMemberships returns the reports of the volumes at addresses that answer within timeout, by address. A volume
// that does not serve the method, because it has lost its identity, has an empty report.
func GatherMemberships(
	ctx context.Context, client *rpc.Client, timeout time.Duration, addresses []string,
) map[string]*protocol.MembershipReport {
	return gatherReports(ctx, client, timeout, addresses, &protocol.GetMembershipRequest{})
}

// GatherHistories is GatherMemberships for a recovery, whose reports include the volumes and the ended terms.
func GatherHistories(
	ctx context.Context, client *rpc.Client, addresses []string,
) map[string]*protocol.MembershipReport {
	return gatherReports(ctx, client, SyncTimeout, addresses, &protocol.GetMembershipRequest{IncludesHistory: true})
}

func gatherReports(
	ctx context.Context, client *rpc.Client, timeout time.Duration, addresses []string,
	request *protocol.GetMembershipRequest,
) map[string]*protocol.MembershipReport {
	start := func(address string, callback func(*protocol.MembershipReport, *buffer.Buffer, error)) rpc.Call {
		return protocol.MethodGetMembership.Start(client.GetPeer(address), request, nil,
			func(report *protocol.MembershipReport, payload *buffer.Buffer, err error) {
				if protocol.GetCode(err) == protocol.Code_UNIMPLEMENTED {
					report, err = &protocol.MembershipReport{}, nil
				}
				callback(report, payload, err)
			})
	}
	reports, _ := Gather(ctx, timeout, addresses, start, nil)
	return reports
}
