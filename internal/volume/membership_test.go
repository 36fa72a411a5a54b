package volume_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

func TestVolumeKeepsRecentVersion0TermsThatLeaderOmits(t *testing.T) {
	runWithVolume(t, func(t *testing.T, _ *fakeCoordinator, v *testVolume) {
		recordTerms := func(term uint64, endedTermIDs ...uint64) (storedIDs []uint64) {
			membership := &protocol.Membership{ClusterId: testClusterID, Term: term, Applied: &protocol.MemberSet{}}
			for _, id := range endedTermIDs {
				membership.EndedTerms = append(membership.EndedTerms, &protocol.Mark{ClusterId: testClusterID, TermId: id})
			}
			_, err := protocol.MethodRecordMembership.Call(t.Context(), v.peer, membership)
			require.NoError(t, err)
			report, err := protocol.MethodGetMembership.Call(t.Context(), v.peer,
				&protocol.GetMembershipRequest{IncludesHistory: true})
			require.NoError(t, err)
			for _, mark := range report.Membership.EndedTerms {
				storedIDs = append(storedIDs, mark.TermId)
			}
			return storedIDs
		}
		recordTerms(4, 2, 3, 1<<60)
		require.ElementsMatch(t, []uint64{2, 3, 4}, recordTerms(5, 3, 4))
		require.Empty(t, recordTerms(1000))
	})
}
