//go:build deployment

package deployment

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAlertRulesFireOnlyOnFaults(t *testing.T) {
	require.Contains(t, runTool(t, "promtool", "test", "rules", "testdata/alerts_test.yml"), "SUCCESS")
}
