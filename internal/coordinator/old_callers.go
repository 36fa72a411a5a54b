package coordinator

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// oldCallerTable lists the open connections of the gateways and Go clients that a raise would lock out (R18). Its zero
// value is ready for use.
type oldCallerTable struct {
	mutex sync.Mutex
	// callers is keyed by the context of a connection.
	callers map[context.Context]*protocol.OldCaller
}

// getCallerVersion returns the version that the sender of request supports. A request that every version understands
// alike has the highest one.
func getCallerVersion(request rpc.Message) protocol.ClusterVersion {
	switch request := request.(type) {
	case *protocol.LookupRequest:
		return request.SupportedVersion
	case *protocol.Query:
		return request.SupportedVersion
	case *protocol.ReadFeedRequest:
		return request.SupportedVersion
	case *protocol.ReadNotificationsRequest:
		return request.SupportedVersion
	case *protocol.BeginRequest:
		return request.Write.GetRequest().GetSupportedVersion()
	case *protocol.Mutation:
		return request.Request.GetSupportedVersion()
	case *protocol.PositionedMutation:
		return request.Mutation.GetRequest().GetSupportedVersion()
	default:
		return protocol.SupportedClusterVersion
	}
}

// recordRequest lists the sender of request, if it is old, until connection ends.
func (t *oldCallerTable) recordRequest(connection context.Context, request rpc.Message) {
	version := getCallerVersion(request)
	if version >= protocol.SupportedClusterVersion {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	caller := t.callers[connection]
	if caller == nil {
		caller = &protocol.OldCaller{Host: rpc.GetPeerAddress(connection), SupportedVersion: version}
		if host, _, err := net.SplitHostPort(caller.Host); err == nil {
			caller.Host = host
		}
		if t.callers == nil {
			t.callers = map[context.Context]*protocol.OldCaller{}
		}
		t.callers[connection] = caller
		context.AfterFunc(connection, func() { t.removeConnection(connection) })
	}
	query, _ := request.(*protocol.Query)
	caller.IsGateway = caller.IsGateway || query.GetListAccessKeys() != nil
}

func (t *oldCallerTable) removeConnection(connection context.Context) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.callers, connection)
}

// getVersionReport serves protocol.MethodGetVersionReport.
func (t *oldCallerTable) getVersionReport(context.Context, *protocol.Empty) (*protocol.VersionReport, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	callerByHost := map[string]*protocol.OldCaller{}
	for _, caller := range t.callers {
		merged := callerByHost[caller.Host]
		if merged == nil {
			merged = caller.CloneVT()
			callerByHost[caller.Host] = merged
		}
		merged.SupportedVersion = min(merged.SupportedVersion, caller.SupportedVersion)
		merged.IsGateway = merged.IsGateway || caller.IsGateway
	}
	report := &protocol.VersionReport{SupportedVersion: protocol.SupportedClusterVersion}
	for _, host := range slices.Sorted(maps.Keys(callerByHost)) {
		report.OldCallers = append(report.OldCallers, callerByHost[host])
	}
	return report, nil
}

// checkKnowsStripes refuses the inventory of a cluster with stripes to a program that would call a chunk with one
// fragment readable, and might then erase its other copies.
func (c *coordinator) checkKnowsStripes(callerVersion protocol.ClusterVersion) error {
	if c.store.GetStripeCounts() == nil {
		return nil
	}
	return protocol.CheckSupportedVersion("program", callerVersion, protocol.ClusterVersion3)
}
