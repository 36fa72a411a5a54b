package consensus

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/consensus/raftlog"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/quorum"
)

// Open wraps these around damage that the other members can make up for (R19). Either way the caller opens the node
// again with Config.IsStateDamaged, which keeps it out of Raft and of any formation until it has a checkpoint.
var (
	// ErrStateBehindLog means that the log no longer has the entries that follow the state. The log is kept.
	ErrStateBehindLog = errors.New("state is older than the start of the log")
	// ErrDamagedDirectory means that the log or the identity is damaged. The caller calls SetAsideDirectory.
	ErrDamagedDirectory = errors.New("raft directory is damaged")
)

// classifyDamage wraps ErrDamagedDirectory around an error that the content of a file has caused.
func classifyDamage(err error) error {
	if errors.Is(err, raftlog.ErrCorrupt) || errors.Is(err, disk.ErrCorrupt) || errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrDamagedDirectory, err)
	}
	return err
}

// SetAsideDirectory moves the directory of a closed node to evidencePath, without the checkpoints in transit.
func SetAsideDirectory(fs vfs.FS, directory, evidencePath string) error {
	for _, name := range []string{incomingDirectoryName, outgoingDirectoryName} {
		if err := fs.RemoveAll(fs.PathJoin(directory, name)); err != nil {
			return err
		}
	}
	if err := disk.SyncDirectory(fs, directory); err != nil {
		return err
	}
	return disk.SetAside(fs, directory, evidencePath)
}

// ListVoters returns the voters that a state machine has applied, or nil if they are still the initial members.
func ListVoters(applied AppliedState) []string {
	group, err := decodeAppliedState(applied)
	if err != nil {
		return nil
	}
	return group.configuration.GetVoters()
}

// replaceDamagedState installs the checkpoint of any other member. The log, the term and the vote stay.
func (j *joiner) replaceDamagedState(ctx context.Context) error {
	j.addresses = mergeAddresses(j.addresses, j.cluster.Load().InitialMembers)
	if sender := j.lastSender.Load(); sender != nil {
		j.addresses = mergeAddresses(j.addresses, []string{*sender})
	}
	var received reports
	received, j.reportError = j.requestReports(ctx, j.addresses, 0, quorum.QueryTimeout, nil)
	maps.DeleteFunc(received, func(_ string, report *consensuspb.Report) bool {
		return report.GetCluster().GetClusterId() == 0 || report.Term == 0 || report.GetLast().GetIndex() == 0
	})
	err := newRetryableError("the metadata is damaged, and none of the coordinators %q offers a copy", j.addresses)
	if len(received) == 0 {
		return err
	}
	if err := j.resolveCluster(received); err != nil {
		return err
	}
	j.removeForeignReports(received)
	for _, report := range received {
		j.addresses = mergeAddresses(j.addresses, report.Members)
	}
	j.removeForkedSources(received)
	if err := j.checkSourceHistories(ctx, received); err != nil {
		return err
	}
	for _, source := range preferFollowers(slices.Sorted(maps.Keys(received)), received) {
		if err = j.copyCheckpoint(ctx, source); !isRetryable(err) {
			break
		}
	}
	return err
}

// getUselessCheckpointIndex returns the highest index of a checkpoint that would not help the node. One that does not
// reach the start of the log would make it discard entries that it has acknowledged.
func (j *joiner) getUselessCheckpointIndex() uint64 {
	return max(j.applier.getState().index, max(j.log.GetState().FirstIndex, 2)-2)
}
