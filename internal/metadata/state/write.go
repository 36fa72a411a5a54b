package state

import (
	"github.com/zalvora/zalstore/internal/protocol"
)

// WriteKind classifies a command by the lookups whose answer it can change.
type WriteKind uint8

const (
	// WritesAnything is always correct.
	WritesAnything WriteKind = iota
	// WritesNoObject changes no lookup.
	WritesNoObject
	// WritesObject replaces, tags or deletes the object Write.Name, and aborts the transactions that queue on it.
	WritesObject
	// PreparesWrite changes no lookup itself, but the commit of Write.TransactionID changes the row of Write.Owner.
	PreparesWrite
	// CommitsWrite ends the transaction Write.TransactionID.
	CommitsWrite
)

// Write describes a command. Kind tells which other fields are set.
type Write struct {
	Kind          WriteKind
	Name          ObjectName
	TransactionID protocol.TransactionID
	// VersionID is set if a WritesObject names a version.
	VersionID string
	// Owner is nil in an invalid Prepare.
	Owner *protocol.Owner
}

// GetWrittenName returns the object that mutation writes, and so whose in-doubt transactions it aborts.
func GetWrittenName(mutation *protocol.Mutation) (name ObjectName, writesObject bool) {
	c := Command{message: protocol.Command{Operation: &protocol.Command_Mutation{Mutation: mutation}}}
	c.operation = findOperation(&c.message)
	write := c.DescribeWrite()
	return write.Name, write.Kind == WritesObject
}

func writeNoObject[T any](T) Write {
	return Write{Kind: WritesNoObject}
}

func writeNamedObject[T keyedMessage](message T) Write {
	return Write{Kind: WritesObject, Name: ObjectName{message.GetBucket(), message.GetKey()}}
}

func writeNamedVersion[T interface {
	GetBucket() string
	GetKey() string
	GetVersionId() string
}](message T) Write {
	write := writeNamedObject(message)
	write.VersionID = message.GetVersionId()
	return write
}

func describeCompletion(completion *protocol.CompleteUpload) Write {
	return writeNamedObject(completion.GetUpload())
}

func describePrepare(prepare *protocol.Prepare) Write {
	return Write{Kind: PreparesWrite, TransactionID: prepare.TransactionId, Owner: prepare.Write.GetOwner()}
}

func describeCommit(commit *protocol.Commit) Write {
	return Write{Kind: CommitsWrite, TransactionID: commit.TransactionId}
}
