// Package faulthook lets the fault suite plant bugs in a node, to show that its scenarios would detect them.
//
// The hooks exist only with the build tag faulthooks. Without it, IsPlanted is constant false, so the compiler removes
// each bug and nothing can enable it.
package faulthook

// BuildTag is the build tag that compiles the hooks in.
const BuildTag = "faulthooks"

// BugVariable is the environment variable that names the planted Bug of a process that was built with BuildTag.
const BugVariable = "FAULT_PLANTED_BUG"

// Bug is a deliberate violation of the protocol.
type Bug string

// Values of Bug.
const (
	// VoteBeforeSync makes a volume acknowledge a batch of records before it syncs them (R11).
	VoteBeforeSync Bug = "vote-before-sync"
	// LookupWithoutReadIndex makes a coordinator answer reads from its local state at once (R8).
	LookupWithoutReadIndex Bug = "lookup-without-read-index"
	// GetWithoutConfirmation makes a client use a row without checking it against its own round (R8).
	GetWithoutConfirmation Bug = "get-without-confirmation"
	// GetFromShortLog makes a round without the leader accept a row from any log of the leader's term (R8).
	GetFromShortLog Bug = "get-from-short-log"
	// CommitWithTwoVotes makes the client ask for a commit, and the coordinators grant it, with 2 of 3 votes (R2).
	CommitWithTwoVotes Bug = "commit-with-two-votes"
)
