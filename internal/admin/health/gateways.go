package health

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// gatewaySilenceTimeout is the age of its last report at which a gateway is down.
	gatewaySilenceTimeout = 5 * protocol.GatewayReportInterval
	// certificateWarningPeriod is that of the alert ZalstoreCertificateExpiring.
	certificateWarningPeriod = 14 * 24 * time.Hour
)

// States of a gateway, besides StateDown.
const (
	StateReady   State = "ready"
	StateUnready State = "unready"
)

// GatewayReport is the status of one gateway.
type GatewayReport struct {
	Name           string `json:"name"`
	MetricsAddress string `json:"metrics_address"`
	Release        string `json:"release"`
	State          State  `json:"state"`
	UnreadyReason  string `json:"unready_reason,omitempty"`
	FailureDomain  string `json:"failure_domain,omitempty"`
	// CertificateExpiry is zero for a gateway that serves HTTP.
	CertificateExpiry time.Time `json:"certificate_expiry,omitzero"`
}

func newGatewayReport(status *protocol.GatewayStatus) GatewayReport {
	sent := status.Report
	gateway := GatewayReport{
		Name: quoteLineBreaks(sent.GetName()), MetricsAddress: sent.GetMetricsAddress(), State: StateReady,
		Release: quoteLineBreaks(sent.GetRelease()), UnreadyReason: quoteLineBreaks(sent.GetUnreadyReason()),
		FailureDomain: formatFailureDomain(sent.GetFailureDomain()),
	}
	if status.AgeMillis > gatewaySilenceTimeout.Milliseconds() {
		gateway.State = StateDown
	} else if gateway.UnreadyReason != "" {
		gateway.State = StateUnready
	}
	if seconds := sent.GetCertificateExpiryUnixSeconds(); seconds != 0 {
		gateway.CertificateExpiry = time.Unix(seconds, 0).UTC()
	}
	return gateway
}

func describeGateways(r *Report, describe func(GatewayReport) string) string {
	var lines []string
	for _, gateway := range r.Gateways {
		if line := describe(gateway); line != "" {
			lines = append(lines, "gateway "+gateway.Name+" "+line)
		}
	}
	return joinFirstLines(lines)
}

func describeFailedGateways(r *Report) string {
	return describeGateways(r, func(gateway GatewayReport) string {
		return map[State]string{
			StateDown: "has stopped reporting", StateUnready: "is not ready: " + gateway.UnreadyReason,
		}[gateway.State]
	})
}

func describeExpiringCertificates(r *Report) string {
	return describeGateways(r, func(gateway GatewayReport) string {
		if expiry := gateway.CertificateExpiry; !expiry.IsZero() && time.Until(expiry) < certificateWarningPeriod {
			return "has a certificate that is valid only until " + expiry.Format(time.RFC3339)
		}
		return ""
	})
}

func (r *Report) writeGateways(table io.Writer) {
	if len(r.Gateways) > 0 {
		fmt.Fprintln(table, "\nGATEWAY\tSTATE")
	}
	omittedCount := 0
	for _, gateway := range r.Gateways {
		if len(r.Gateways) > maxListedVolumes/2 && gateway.State == StateReady {
			omittedCount++
		} else {
			fmt.Fprintf(table, "%s\t%s\n", gateway.Name, gateway.State)
		}
	}
	if omittedCount > 0 {
		fmt.Fprintf(table, "%d gateways\t%s\n", omittedCount, StateReady)
	}
}

// addGateways merges the gateways of a cell into r. Each reports to every cell, and is down only if none hears it.
func (r *Report) addGateways(gateways []GatewayReport) {
	for _, gateway := range gateways {
		index, isListed := slices.BinarySearchFunc(r.Gateways, gateway.Name, func(other GatewayReport, name string) int {
			return strings.Compare(other.Name, name)
		})
		if !isListed {
			r.Gateways = slices.Insert(r.Gateways, index, gateway)
		} else if r.Gateways[index].State == StateDown {
			r.Gateways[index] = gateway
		}
	}
}
