package state

import (
	"cmp"

	"github.com/zalvora/zalstore/internal/protocol"
)

// allActionsByVersion holds the bits of Grant.Actions that each cluster version allows. The first release has no such
// field.
var allActionsByVersion = [protocol.SupportedClusterVersion + 1]uint32{
	0, protocol.Version2Actions, protocol.Version2Actions, protocol.AllActions,
}

// validateValuesAtVersion refuses the values of existing fields that need a higher cluster version (R18), which
// CheckVersion does not see. The rules' own validation has no version, and allows those of the highest.
func (m *Machine) validateValuesAtVersion(mutation *protocol.Mutation) error {
	for _, grant := range mutation.GetCreateAccessKey().GetAccessKey().GetGrants() {
		allActions := allActionsByVersion[m.state.ClusterVersion]
		if err := validateRange("bit set of a grant's actions", grant.GetActions(), 0, allActions); err != nil {
			return err
		}
	}
	return m.validateTagSizeAtVersion(mutation)
}

// validateTagSizeAtVersion applies the lower limit of the cluster versions before 2.
func (m *Machine) validateTagSizeAtVersion(mutation *protocol.Mutation) error {
	version := m.state.ClusterVersion
	if version >= protocol.ClusterVersion2 {
		return nil
	}
	tagBytes := len(mutation.GetSetObjectTags().GetTags())
	for _, rule := range mutation.GetSetLifecycle().GetLifecycle().GetRules() {
		tagBytes = max(tagBytes, len(rule.GetTags()))
	}
	return cmp.Or(
		protocol.ValidateHeadersAtVersion(mutation.GetPutEmptyObject().GetHeaders(), version),
		protocol.ValidateHeadersAtVersion(mutation.GetCreateUpload().GetUpload().GetHeaders(), version),
		validateRange("size of the tags", tagBytes, 0, protocol.MaxHeaderBytes))
}
