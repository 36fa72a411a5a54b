package consensuspb

import (
	"fmt"

	"github.com/zalvora/zalstore/internal/protocol"
)

// A GroupState has format 1 at cluster version 0, and format 2 above it.
const (
	groupStateFormat1 = 1
	groupStateFormat2 = 2
)

// Encode sets the format version of s and returns its stored form.
func (s *GroupState) Encode() ([]byte, error) {
	if s.Version = groupStateFormat1; s.ClusterVersion > protocol.ClusterVersion0 {
		s.Version = groupStateFormat2
	}
	return s.MarshalVT()
}

// DecodeGroupState reverses Encode for the state at appliedIndex. A new store has index 0 and no encoded state.
func DecodeGroupState(encoded []byte, appliedIndex uint64) (*GroupState, error) {
	state := new(GroupState)
	if err := state.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("decode group state at index %d: %w", appliedIndex, err)
	}
	if appliedIndex > 0 && state.Version != groupStateFormat1 && state.Version != groupStateFormat2 {
		return nil, fmt.Errorf("group state has format version %d, this release reads %d and %d",
			state.Version, groupStateFormat1, groupStateFormat2)
	}
	if state.ClusterVersion > protocol.SupportedClusterVersion {
		return nil, fmt.Errorf("group state has cluster version %d, but this release supports at most %d",
			state.ClusterVersion, protocol.SupportedClusterVersion)
	}
	return state, nil
}
