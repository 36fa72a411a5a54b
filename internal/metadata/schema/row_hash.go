package schema

import (
	"github.com/zeebo/xxh3"
)

// The hashes of this file are part of format 4: all coordinators must compute the same, in every release (R19).

// IsSummed reports whether the rows of table are terms of State.row_sum. The state row and the delta log depend on
// batching, so their content is compared instead, and each generation of outcomes has its own sum.
func IsSummed(table byte) bool {
	return table != TableState && table != TableDelta && table != TableOutcome
}

// HashRow returns the term of a row in a sum.
func HashRow(key, value []byte) uint64 {
	if key[0] == TableDeletionQueue {
		// Apply removes these rows without reading them, and then knows only their transaction IDs.
		d := decoder{remaining: value}
		d.readTransactionID()
		value = value[:len(value)-len(d.remaining)]
	}
	return xxh3.HashSeed(value, xxh3.Hash(key))
}

// HashOutcomeRow is HashRow for a row of SectionOutcomes. It omits the message, whose text a release may change.
func HashOutcomeRow(r Reader, key, value []byte) uint64 {
	requestID, outcome, expiryLogTime := DecodeOutcome(r, key, value)
	outcome.Message = ""
	encoded, err := outcome.MarshalVT()
	r.RecordError(err)
	return HashRow(key, append(AppendOutcomeHeader(nil, requestID, expiryLogTime), encoded...))
}
