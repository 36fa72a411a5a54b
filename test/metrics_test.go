package test

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/test/testcluster"
)

func TestAlertRulesAndManualMatchExportedMetrics(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	cluster.MustRun("bucket", "versioning", "enable", "photos")
	startWebhook(t, cluster)
	// The gateway exports its error counter only after an error.
	_, err := testcluster.NewS3Client(cluster.Manifest.S3).GetBytes(t.Context(), "photos", "missing")
	requireS3Error(t, err, "NoSuchKey")
	cluster.WaitForMetric("zalstore_gateway_active_requests", 0, cluster.Gateways...)

	var exportedNames []string
	expectedRows := map[string]bool{}
	for _, node := range cluster.GetNodes() {
		families, err := node.ScrapeMetrics()
		require.NoError(t, err)
		exportedNames = slices.AppendSeq(exportedNames, maps.Keys(families))
		for name, family := range families {
			if strings.HasPrefix(name, "zalstore_") {
				expectedRows[fmt.Sprintf("| `%s` | %s |", name, family.GetHelp())] = true
			}
		}
	}
	actualRows := regexp.MustCompile("(?m)^\\| `zalstore_.*$").FindAllString(string(readFile(t,
		"../docs/configuration.md")), -1)
	if rows := slices.Sorted(maps.Keys(expectedRows)); !slices.Equal(rows, actualRows) {
		t.Errorf("docs/configuration.md must have these rows:\n%s", strings.Join(rows, "\n"))
	}

	usedNames := regexp.MustCompile(`zalstore_\w+`).FindAllString(string(readFile(t,
		"../deploy/prometheus/zalstore.rules.yml")), -1)
	require.NotEmpty(t, usedNames)
	for _, name := range usedNames {
		require.Contains(t, exportedNames, strings.TrimSuffix(strings.TrimSuffix(name, "_count"), "_bucket"))
	}
}
