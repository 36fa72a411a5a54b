package metadata

import (
	"math/rand/v2"
	"time"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/protocol"
)

// successorIDGap exceeds the number of uploads and parts that a cluster begins between two backups, so that an upload
// ID from the lost interval names no upload of the restored cluster. A random addition separates two restores of one
// backup.
const successorIDGap = 1 << 36

// maxDatedGeneration leaves generations for rotations even if a clock is far ahead.
const maxDatedGeneration = 1<<32 - 1<<24

// SelectUnusedGeneration returns a data key generation above those of a history that the metadata has lost. That is the
// Unix time in seconds: rotations add 1 each, so they do not keep up with it.
func (s *Store) SelectUnusedGeneration() uint32 {
	return max(s.GetCurrentKeyID().Generation+1, uint32(min(max(time.Now().Unix(), 0), maxDatedGeneration)))
}

// BeginSuccessor durably applies the first entry of a restored cluster to a store that no coordinator is running. The
// entry aborts the in-doubt transactions, whose real outcome is lost, and suspends the lifecycle rules, which would act
// on outdated tags and versions, and the removals under Object Lock (R34). It dismisses the volumes, so that the log
// shows which have yet to move. It suspends a cell that has a cell list (R33).
func (s *Store) BeginSuccessor(entry consensus.Entry, applied consensus.AppliedState) error {
	var commands []*protocol.Command
	for _, prepare := range s.ListInDoubt() {
		abort := &protocol.Command_Abort{Abort: &protocol.Abort{TransactionId: prepare.TransactionId}}
		commands = append(commands, &protocol.Command{Operation: abort})
	}
	for _, volume := range s.ListVolumes() {
		if entry.ClusterVersion >= protocol.ClusterVersion1 && volume.State != protocol.VolumeState_VOLUME_REMOVED {
			// DismissMark affects only a volume that is ahead, and no state contains the empty mark.
			check := &protocol.CheckMark{VolumeId: volume.VolumeId, Mark: &protocol.Mark{}}
			commands = append(commands, &protocol.Command{Operation: &protocol.Command_CheckMark{CheckMark: check}})
			dismissal := &protocol.Command_DismissMark{DismissMark: &protocol.DismissMark{
				VolumeId: volume.VolumeId, IsRestore: entry.ClusterVersion >= protocol.ClusterVersion2,
			}}
			commands = append(commands, &protocol.Command{Operation: dismissal})
		}
	}
	if s.GetLifecycleRevision() > 0 || entry.ClusterVersion >= protocol.ClusterVersion3 {
		suspension := &protocol.Command_SuspendLifecycles{SuspendLifecycles: &protocol.SuspendLifecycles{}}
		commands = append(commands, &protocol.Command{Operation: suspension})
	}
	if s.GetCellState().HasCellList() {
		commands = append(commands, protocol.NewSuspendCell(0))
	}
	for _, command := range commands {
		encoded, err := command.MarshalVT()
		if err != nil {
			return err
		}
		entry.Commands = append(entry.Commands, encoded)
	}
	machine := s.current.Load().machine
	machine.SkipIDs(successorIDGap + rand.Uint64N(successorIDGap))
	machine.RaiseDataKeyGeneration(s.SelectUnusedGeneration())
	machine.RaiseSequencerEpoch(time.Now().UnixMilli())
	if _, err := s.StartApply([]consensus.Entry{entry}, applied)(); err != nil {
		return err
	}
	return s.Flush()
}
