package health

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func readProjectFile(t *testing.T, path string) string {
	content, err := os.ReadFile(filepath.Join("..", "..", "..", path))
	require.NoError(t, err)
	return string(content)
}

// readAlertRules returns the text of each rule by its name, for the groups whose name starts with groupPrefix.
func readAlertRules(t *testing.T, groupPrefix string) map[string]string {
	rules := map[string]string{}
	for _, group := range strings.Split(readProjectFile(t, "deploy/prometheus/zalstore.rules.yml"), "- name: ")[1:] {
		if !strings.HasPrefix(group, groupPrefix) {
			continue
		}
		for _, rule := range strings.Split(group, "- alert: ")[1:] {
			name, text, _ := strings.Cut(rule, "\n")
			rules[name] = text
		}
	}
	require.NotEmpty(t, rules)
	return rules
}

// test.TestAlertRulesAndManualMatchExportedMetrics checks that the nodes export the metrics of the manual, and
// test/deployment that the alerts fire.
func TestEveryCheckHasMetricAlertAndProcedure(t *testing.T) {
	rules, metrics := readAlertRules(t, "zalstore-"), readProjectFile(t, "docs/configuration.md")
	manual := readProjectFile(t, "docs/operations.md") + readProjectFile(t, "docs/troubleshooting.md") +
		readProjectFile(t, "docs/disaster-recovery.md")
	alertTests := readProjectFile(t, "test/deployment/testdata/alerts_test.yml")
	for index, check := range Checks {
		names := regexp.MustCompile(`zalstore_\w+`).FindAllString(rules[check.Alert], -1)
		assert.NotEmpty(t, names, "check %d has the alert %q, which does not exist or reads no metric",
			index, check.Alert)
		for _, name := range names {
			assert.True(t, strings.Contains(metrics, "`"+name+"`"), "metric %s of %s is not documented",
				name, check.Alert)
		}
		assert.True(t, strings.Contains(alertTests, `alertname="`+check.Alert+`"`), "no test fires %q", check.Alert)
		assert.True(t, strings.Contains(manual, "# "+check.Procedure+"\n"), "manual has no heading %q", check.Procedure)
	}
}

func TestEveryDurabilityAlertHasCheck(t *testing.T) {
	for name := range readAlertRules(t, "zalstore-durability") {
		assert.True(t, slices.ContainsFunc(Checks, func(check Check) bool { return check.Alert == name }),
			"the status has no line for the condition of %s", name)
	}
}
