package schema

import (
	"errors"
	"fmt"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/protocol"
)

// formatVersions holds the format version, which covers the keys and values of every table, by cluster version.
// Until a cluster version is released, each change of its rules takes the next unused format version.
var formatVersions = [protocol.SupportedClusterVersion + 1]uint32{3, 4, 5, 18}

// GetFormatVersion returns the format of a store at a supported cluster version. Earlier releases refuse it.
func GetFormatVersion(version protocol.ClusterVersion) uint32 {
	return formatVersions[version]
}

// GetState returns the state row, or that of a new store.
func GetState(r Reader) *metadatapb.State {
	state := &metadatapb.State{OpenGeneration: &metadatapb.Generation{}}
	if !GetRecord(r, NewKey(TableState), state) {
		state.FormatVersion = formatVersions[0]
	}
	if index := slices.Index(formatVersions[:], state.FormatVersion); index < 0 {
		r.RecordError(fmt.Errorf("%w: metadata has format version %d, but this program supports only versions %v",
			ErrUnknownFormat, state.FormatVersion, formatVersions))
	} else if index != int(state.ClusterVersion) {
		r.RecordError(fmt.Errorf("metadata has format version %d at cluster version %d, expected cluster version %d",
			state.FormatVersion, state.ClusterVersion, index))
	}
	return state
}

// ErrUnknownFormat is wrapped by the error of an intact store that another release has written.
var ErrUnknownFormat = errors.New("unknown format")
