package admin

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// gatewayRetention is how long the status lists a gateway that has ended without saying so.
	gatewayRetention      = time.Hour
	maxGatewayCount       = 4096
	maxGatewayReportBytes = 1024
)

// gatewayDirectory holds the gateways that have reported to this leader. Nothing but the status depends on it.
type gatewayDirectory struct {
	mutex   sync.Mutex
	entries map[string]gatewayEntry
}

type gatewayEntry struct {
	report *protocol.GatewayReport
	time   time.Time
}

// ReportGateway serves protocol.MethodReportGateway.
func (s *Service) ReportGateway(
	_ context.Context, report *protocol.GatewayReport,
) (*protocol.GatewayReportResponse, error) {
	if err := s.gateways.recordReport(report); err != nil {
		return nil, err
	}
	return &protocol.GatewayReportResponse{ConfirmedUnixMs: s.Node.GetConfirmedUnixMillis()}, nil
}

func (d *gatewayDirectory) recordReport(report *protocol.GatewayReport) error {
	if size := report.SizeVT(); size > maxGatewayReportBytes {
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"gateway report has %d bytes, expected at most %d", size, maxGatewayReportBytes)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.entries, report.Name)
	if len(d.entries) >= maxGatewayCount {
		d.removeExpired()
	}
	if d.entries == nil {
		d.entries = map[string]gatewayEntry{}
	}
	if !report.HasStopped && len(d.entries) < maxGatewayCount {
		d.entries[report.Name] = gatewayEntry{report, time.Now()}
	}
	return nil
}

func (d *gatewayDirectory) removeExpired() {
	maps.DeleteFunc(d.entries, func(_ string, entry gatewayEntry) bool {
		return time.Since(entry.time) > gatewayRetention
	})
}

func (d *gatewayDirectory) listGateways() (gateways []*protocol.GatewayStatus) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.removeExpired()
	for _, entry := range d.entries {
		gateways = append(gateways,
			&protocol.GatewayStatus{Report: entry.report, AgeMillis: time.Since(entry.time).Milliseconds()})
	}
	slices.SortFunc(gateways, func(a, b *protocol.GatewayStatus) int {
		return strings.Compare(a.Report.Name, b.Report.Name)
	})
	return gateways
}
