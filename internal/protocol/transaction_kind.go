package protocol

// TransactionKind determines how a transaction is validated and what its commit changes. It is derived from the fields
// of Prepare, and is not stored. Precede each switch over it with //exhaustive:enforce.
type TransactionKind uint8

const (
	// KindClientWrite stores a new chunk for a client's request.
	KindClientWrite TransactionKind = iota + 1
	// KindRepairCopy replaces one replica of an existing chunk (R13).
	KindRepairCopy
	// KindConversion replaces all replicas of an existing chunk by a stripe (R29).
	KindConversion
	// KindImport stores a chunk of another cell for a move (R31). The copying command decides it, as a client does.
	KindImport
)

// GetKind returns the kind of the transaction.
func (p *Prepare) GetKind() TransactionKind {
	switch {
	case p.Conversion != nil:
		return KindConversion
	case p.Replaces != nil:
		return KindRepairCopy
	case p.Write.GetImport() != nil:
		return KindImport
	default:
		return KindClientWrite
	}
}

// IsClientWrite reports whether the transaction belongs to a client's request. No other kind takes a key lock, or
// stores a date or an outcome.
func (p *Prepare) IsClientWrite() bool {
	return p.GetKind() == KindClientWrite
}
