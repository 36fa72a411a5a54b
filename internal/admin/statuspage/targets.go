package statuspage

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"strconv"

	"github.com/zalvora/zalstore/internal/admin/health"
)

// targetGroup is an element of the answer that Prometheus's HTTP service discovery expects.
type targetGroup struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

// NewTargetsHandler lists the metrics endpoints of a cell's nodes, those that are down included. The caller protects
// it. Prometheus keeps its previous list after an error, as during an election. getCellLabel returns the label "cell"
// of the coordinators and volumes, or "" for none.
func NewTargetsHandler(
	getReport func(context.Context) (*health.Report, error), getCellLabel func() string,
) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		report, err := getReport(request.Context())
		if err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		response.Header().Set("Content-Type", "application/json")
		groups := listTargets(report)
		for _, group := range groups {
			if label := getCellLabel(); label != "" && group.Labels["node_role"] != "gateway" {
				group.Labels["cell"] = label
			}
		}
		_ = json.NewEncoder(response).Encode(groups) // It fails only if the caller has left.
	})
}

func listTargets(report *health.Report) []targetGroup {
	groups, isListed := []targetGroup{}, map[string]bool{}
	add := func(address string, labels map[string]string) {
		if !isListed[address] {
			groups, isListed[address] = append(groups, targetGroup{[]string{address}, labels}), true
		}
	}
	for _, coordinator := range report.Coordinators {
		add(getNextPort(coordinator.Address), map[string]string{"node_role": "coordinator"})
	}
	// A replaced disk has the address of its successor, which has a higher ID.
	for index := len(report.Volumes) - 1; index >= 0; index-- {
		volume := report.Volumes[index]
		add(getNextPort(volume.Address), map[string]string{"node_role": "volume", "failure_domain": volume.FailureDomain})
	}
	for _, gateway := range report.Gateways {
		add(gateway.MetricsAddress, map[string]string{"node_role": "gateway"})
	}
	return groups
}

func getNextPort(address string) string {
	host, portText, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(portText)
	return net.JoinHostPort(host, strconv.Itoa(port+1))
}
