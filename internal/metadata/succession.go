package metadata

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// successorIDGap exceeds the number of uploads and parts that a cluster begins between two backups, so that an upload
// ID from the lost interval names no upload of the restored cluster.
const successorIDGap = 1 << 36

// VerifyCheckpoint decodes every row of the checkpoint in directory, and returns the number of objects.
func VerifyCheckpoint(fs vfs.FS, directory string) (objectCount uint64, err error) {
	err = inspectDirectory(newInspectionOptions(fs, directory), directory, func(r *reader) {
		if schema.GetState(r).AppliedIndex == 0 {
			r.RecordError(errors.New("it has no applied state"))
		}
		r.describeRows(func(row dumpedRow) {
			if row.Table == "object" {
				objectCount++
			}
		})
	})
	return objectCount, err
}

// BeginSuccessor durably applies the first entry of a restored cluster to a store that no coordinator is running. The
// entry aborts the in-doubt transactions, whose real outcome is lost, and dismisses the volumes that are ahead.
func (s *Store) BeginSuccessor(entry consensus.Entry, applied consensus.AppliedState) error {
	var commands []*protocol.Command
	for _, prepare := range s.ListInDoubt() {
		abort := &protocol.Command_Abort{Abort: &protocol.Abort{TransactionId: prepare.TransactionId}}
		commands = append(commands, &protocol.Command{Operation: abort})
	}
	for _, volume := range s.ListVolumes() {
		if volume.IsAhead() {
			dismissal := &protocol.Command_DismissMark{DismissMark: &protocol.DismissMark{VolumeId: volume.VolumeId}}
			commands = append(commands, &protocol.Command{Operation: dismissal})
		}
	}
	for _, command := range commands {
		encoded, err := command.MarshalVT()
		if err != nil {
			return err
		}
		entry.Commands = append(entry.Commands, encoded)
	}
	s.current.Load().machine.SkipIDs(successorIDGap)
	if _, err := s.StartApply([]consensus.Entry{entry}, applied)(); err != nil {
		return err
	}
	return s.Flush()
}
