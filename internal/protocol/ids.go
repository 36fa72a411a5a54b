// Package protocol defines the messages, methods, identifiers and limits that nodes and clients share.
package protocol

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
)

// scripts/type-generated-fields gives these types to the fields of generated messages.
type (
	// ClusterID is chosen at random when a cluster forms. It is never 0.
	ClusterID uint64
	// VolumeID is assigned by the state machine, from 1, and never reused.
	VolumeID uint32
	// TransactionID holds the leader's term in its high 24 bits and a sequence number, above 0, in its low 40 bits.
	// IDs therefore rise in log order.
	TransactionID uint64
)

const (
	sequenceBits = 40
	// MaxSequence is the last sequence number of a term. A leader that reaches it must start a new term.
	MaxSequence = 1<<sequenceBits - 1
	// MaxTerm is the highest term that fits in a TransactionID.
	MaxTerm = 1<<(64-sequenceBits) - 1
	// MaxTermDistance is how far the term of a replica may exceed that of its cluster, and how far one message can raise
	// a term. It allows for many restores.
	MaxTermDistance = 1 << 16
)

// GenerateSequenceOffset returns a random start for the sequence numbers of a term. Metadata that was restored or
// rolled back can use a term again, but must not repeat its transaction IDs, which are also the versions of objects.
func GenerateSequenceOffset() uint64 {
	return uint64(rand.Uint32())
}

// LimitTerm returns the term that a node in currentTerm takes for a message with requestedTerm, so that no message can
// exhaust the terms. A message above the result has no other effect, and a correct sender repeats it.
func LimitTerm(currentTerm, requestedTerm uint64) uint64 {
	return min(requestedTerm, currentTerm+MaxTermDistance)
}

// FormatClusterID returns id as the 16 hexadecimal digits that operators see.
func FormatClusterID(id ClusterID) string {
	return fmt.Sprintf("%016x", id)
}

// ParseClusterID reverses FormatClusterID. It accepts upper case and surrounding white space.
func ParseClusterID(text string) (ClusterID, error) {
	const digitCount = 16
	text = strings.TrimSpace(text)
	value, err := strconv.ParseUint(text, 16, 64)
	if err != nil || value == 0 || len(text) != digitCount {
		return 0, errors.New("expected 16 hexadecimal digits")
	}
	return ClusterID(value), nil
}

// FormatUploadID returns id as the 16 hexadecimal digits that clients see.
func FormatUploadID(id uint64) string {
	return fmt.Sprintf("%016x", id)
}

// NewTransactionID packs term and sequence. It panics if either exceeds its maximum.
func NewTransactionID(term, sequence uint64) TransactionID {
	if term > MaxTerm || sequence > MaxSequence {
		panic(fmt.Sprintf("transaction ID overflow: term %d, sequence %d", term, sequence))
	}
	return TransactionID(term<<sequenceBits | sequence)
}

// SplitTransactionID is the inverse of NewTransactionID.
func SplitTransactionID(id TransactionID) (term, sequence uint64) {
	return uint64(id >> sequenceBits), uint64(id & MaxSequence)
}

// FormatTransactionID returns id as "term.sequence".
func FormatTransactionID(id TransactionID) string {
	term, sequence := SplitTransactionID(id)
	return fmt.Sprintf("%d.%d", term, sequence)
}

// ParseTransactionID is the inverse of FormatTransactionID.
func ParseTransactionID(text string) (TransactionID, error) {
	termText, sequenceText, _ := strings.Cut(strings.TrimSpace(text), ".")
	term, termErr := strconv.ParseUint(termText, 10, 64-sequenceBits)
	sequence, sequenceErr := strconv.ParseUint(sequenceText, 10, sequenceBits)
	if termErr != nil || sequenceErr != nil {
		return 0, fmt.Errorf("transaction is %q, expected TERM.SEQUENCE such as 2.1057", text)
	}
	return NewTransactionID(term, sequence), nil
}
