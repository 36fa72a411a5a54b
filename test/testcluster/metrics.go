package testcluster

import (
	"fmt"
	"net/http"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

var metricsClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 10 * time.Second}

// ScrapeMetrics returns the node's metric families by name. It fails at once if the node is paused.
func (n *Node) ScrapeMetrics() (map[string]*dto.MetricFamily, error) {
	if n.isPaused {
		return nil, fmt.Errorf("%s is paused", n.Name)
	}
	response, err := metricsClient.Get(n.MetricsURL)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.LegacyValidation)
	return parser.TextToMetricFamilies(response.Body)
}

// ReadMetric returns the value of a gauge or counter, summed over its labels.
func (n *Node) ReadMetric(name string) (float64, error) {
	families, err := n.ScrapeMetrics()
	if err != nil {
		return 0, err
	}
	if families[name] == nil {
		return 0, fmt.Errorf("%s has no metric %s", n.Name, name)
	}
	sum := 0.0
	for _, metric := range families[name].GetMetric() {
		sum += metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
	}
	return sum, nil
}

// WaitForMetric waits until the sum of ReadMetric over nodes equals expected.
func (c *Cluster) WaitForMetric(name string, expected float64, nodes ...*Node) {
	c.t.Helper()
	WaitUntil(c.t, func() error {
		actual := 0.0
		for _, node := range nodes {
			value, err := node.ReadMetric(name)
			if err != nil {
				return err
			}
			actual += value
		}
		if actual != expected {
			return fmt.Errorf("%s is %v, expected %v", name, actual, expected)
		}
		return nil
	})
}
