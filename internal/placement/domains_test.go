package placement

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

// parseDomains numbers the words of description from 1. Each is a domain, optionally followed by ":" and a state.
func parseDomains(description string) *Domains {
	var volumes []*protocol.Volume
	for index, word := range strings.Fields(description) {
		domain, state, _ := strings.Cut(word, ":")
		volumes = append(volumes, &protocol.Volume{
			VolumeId: protocol.VolumeID(index + 1), FailureDomain: domain,
			State: protocol.VolumeState(protocol.VolumeState_value["VOLUME_"+strings.ToUpper(state)]),
		})
	}
	return NewDomains(volumes)
}

func TestDomainCountsUnlessAllItsVolumesAreDrainingOrRemoved(t *testing.T) {
	for description, expected := range map[string]int{
		"":                         0,
		"rack-1 Rack-1 RACK-1":     1,
		": : :":                    3,
		"a b:lost c:lost":          3,
		"a b:draining c:removed":   1,
		"a b:draining b c:removed": 2,
	} {
		require.Equal(t, expected, parseDomains(description).Count(), description)
	}
}

// Each case replaces volume 2 of the chunk on volumes 1 to 3 with volume 4.
func TestCopyMustNotMergeDomains(t *testing.T) {
	for description, expected := range map[string]bool{
		"a b c a":                   true,
		"a b a a":                   false,
		"a b:lost a a":              false,
		"a b:lost c:lost a":         true,
		"a b:draining c:lost a":     false,
		"a b:draining c:lost c":     true,
		"a b:draining a a":          true,
		"a b:draining a a c":        false,
		"a a a a b":                 true,
		"a b:lost a b":              true,
		"a:lost b:draining c c":     false,
		"a:lost b:draining b B d e": true,
	} {
		ids := protocol.NewPerShard[protocol.VolumeID](protocol.Replicated3, 1, 2, 3)
		require.Equal(t, expected, parseDomains(description).AllowsCopy(ids, 2, 4), description)
	}
}
