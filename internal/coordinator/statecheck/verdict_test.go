package statecheck

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

// parseRound takes one word per member, beginning with the one that judges. The members are named a, b, c and so on. A
// word has the fingerprint and the difference as one character each, with "-" for none. "?" marks an unverified member,
// "!" one with altered rows, "l" a learner, and "down" one that has not answered.
func parseRound(text string) *round {
	result := &round{others: reports{}}
	for index, word := range strings.Fields(text) {
		report := &protocol.StateReport{Address: string(rune('a' + index)), IsVerified: !strings.Contains(word, "?")}
		report.HasAlteredRows = strings.Contains(word, "!")
		if !strings.HasSuffix(word, "l") {
			result.voters = append(result.voters, report.Address)
		}
		if word[0] != '-' {
			report.Samples = []*protocol.StateSample{{Index: 7, Fingerprint: uint64(word[0])}}
		}
		if word[1] != '-' {
			report.Recount = &protocol.Recount{Epoch: 1, Difference: uint64(word[1])}
		}
		if index == 0 {
			result.own = report
		} else if word != "down" {
			result.others[report.Address] = report
		}
	}
	return result
}

func TestVerification(t *testing.T) {
	for text, expected := range map[string]bool{
		"00?":                true,
		"0-?":                false,
		"00? 00 00":          true,
		"00? 00? 00?":        true,
		"00?!":               false,
		"00? 00? 00?!":       false,
		"00?! 00 00":         true,
		"00? 00 down":        false,
		"00? 00 00l down":    false,
		"00? 00 01":          false,
		"00? 00 10":          false,
		"00? 00 0-":          false,
		"00? 00 -0":          false,
		"00?l 00 00 down":    true,
		"00? 00 00 00 down":  true,
		"00? 00 00 00? down": false,
		"00? 00 00 11 11":    false,
	} {
		require.Equal(t, expected, parseRound(text).isVerified(), text)
	}
}

func TestOnlyAnAgreeingMajorityOfVerifiedVotersOutvotes(t *testing.T) {
	for text, expected := range map[string]bool{
		"10 00 00":           true,
		"01 00 00":           true,
		"10? 00 00":          true,
		"10l 00 00 down":     true,
		"10 00 00 00 down":   true,
		"00 00 00":           false,
		"00 10":              false,
		"00 10 down":         false,
		"00 10 20":           false,
		"00 10 01":           false,
		"00 10 10?":          false,
		"00 10 10l 00":       false,
		"00 10 10 down down": false,
		"-- 10 10":           false,
	} {
		require.Equal(t, expected, parseRound(text).findMajorityAgainst() != nil, text)
	}
}

func TestRecountsOfDifferentEpochsAreNotCompared(t *testing.T) {
	r := parseRound("01? 00 00")
	r.own.Recount.Epoch++
	require.NoError(t, r.findMajorityAgainst())
	require.False(t, r.isVerified())
}

func TestRemovalOfARunningVoterNeedsAllOthersVerified(t *testing.T) {
	for text, expected := range map[string]string{
		"00 00 00":      "",
		"00 00? 00":     "",
		"00 down 00?":   "",
		"00 00l 00?":    "",
		"00 00 00 00?l": "",
		"00 00 00?":     "c",
		"00 00 --":      "c",
		"00? 00 00":     "a",
		"00 00 00 down": "d",
	} {
		require.Equal(t, expected, strings.Join(parseRound(text).listRemovalBlockers("b"), ""), text)
	}
}
