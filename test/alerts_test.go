package test

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/test/testcluster"
)

func TestAlertRulesUseExportedMetrics(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	// The gateway exports its error counter only after an error.
	_, err := testcluster.NewS3Client(cluster.Manifest.S3).GetBytes(t.Context(), "photos", "missing")
	requireS3Error(t, err, "NoSuchKey")
	cluster.WaitForMetric("zalstore_gateway_active_requests", 0, cluster.Gateways...)

	var exportedNames []string
	for _, node := range cluster.GetNodes() {
		families, err := node.ScrapeMetrics()
		require.NoError(t, err)
		exportedNames = slices.AppendSeq(exportedNames, maps.Keys(families))
	}
	usedNames := regexp.MustCompile(`zalstore_\w+`).FindAllString(string(readFile(t, "../deploy/prometheus/zalstore.rules.yml")), -1)
	require.NotEmpty(t, usedNames)
	for _, name := range usedNames {
		require.Contains(t, exportedNames, strings.TrimSuffix(name, "_count"))
	}
}
