package txn

import (
	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/protocol"
)

// SubmitAfterCommits proposes command after the commits of imports that Commit has received, and before later ones.
// A full combiner can reorder them, so the order must not be needed for safety.
func (m *Manager) SubmitAfterCommits(command *protocol.Command, callback proposer.Callback) {
	encoded := m.config.Proposer.Encode(command)
	m.combiner.Run(func() { m.config.Proposer.SubmitEncoded(encoded, callback) })
}
