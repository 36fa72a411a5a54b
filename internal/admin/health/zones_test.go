package health

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

// newZoneReport takes one letter per node, or "-" for a node without a failure domain.
func newZoneReport(voterDomains, witnessDomains, gatewayDomains string) *Report {
	getDomain := func(letter rune) string { return strings.Trim(string(letter), "-") }
	report := &Report{}
	for index, letter := range voterDomains {
		report.Coordinators = append(report.Coordinators, CoordinatorReport{
			Address: fmt.Sprint("meta-", index), IsVoter: true, FailureDomain: getDomain(letter),
			Activity: &protocol.Activity{IsReady: true},
		})
	}
	for _, letter := range witnessDomains {
		report.Volumes = append(report.Volumes, VolumeReport{IsWitness: true, FailureDomain: getDomain(letter)})
	}
	for _, letter := range gatewayDomains {
		report.Gateways = append(report.Gateways, GatewayReport{Name: "s3", FailureDomain: getDomain(letter)})
	}
	return report
}

func TestZoneWarnings(t *testing.T) {
	for _, test := range []struct{ voters, witnesses, gateways, expected string }{
		{"abc", "aabbcc", "abc", ""},
		{"aabbc", "aabbc", "-", ""},
		{"---", "aaabc", "-", ""},
		{"aab", "aabbcc", "", "failure domain a has 2 of the 3 voting coordinators"},
		{"abbc", "aabbcc", "", "failure domain b has 2 of the 4 voting coordinators"},
		{"ab-", "aabbcc", "", "set --failure-domain on meta-2"},
		{"---", "aabbcc", "a", "set --failure-domain on meta-0, meta-1, meta-2"},
		{"abc", "aaabc", "", "failure domain a has 3 of the 5 witnesses"},
		{"abc", "aaabbb", "", "failure domain a has 3 of the 6 witnesses"},
		{"abc", "aabbcc", "d", "gateway s3 is in failure domain d, which has no volume"},
	} {
		report := newZoneReport(test.voters, test.witnesses, test.gateways)
		actual := describeVoterDomains(report) + describeWitnessDomains(report) + describeGatewaysOutsideDomains(report)
		require.Contains(t, actual, test.expected, "%+v", test)
		require.Equal(t, test.expected == "", actual == "", "%+v: %s", test, actual)
	}
}

func TestZoneWarningsIgnoreStoppedAndNonVotingCoordinators(t *testing.T) {
	report := newZoneReport("ab-a", "aabbcc", "a")
	report.Coordinators[2].Activity, report.Coordinators[3].IsVoter = nil, false
	require.Empty(t, describeVoterDomains(report))
}
