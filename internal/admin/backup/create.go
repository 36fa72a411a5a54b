// Package backup copies the metadata of a running cluster into one file, and verifies such files.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/zalvora/zalstore/internal/admin/backup/backupfile"
	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

// Create writes a backup to path, which must not exist. The file appears only once it is durable and verified. If a
// coordinator fails or its metadata is damaged, the next one is used.
func Create(
	ctx context.Context, admin *operator.Client, path string, onProgress operator.ProgressFunc,
) (*Summary, error) {
	if _, err := os.Lstat(path); err == nil {
		return nil, fmt.Errorf("%s already exists; choose a new file name", path)
	}
	return createAt(ctx, admin, destination{path, func(*Summary) string { return path }}, onProgress)
}

// destination names the files of a backup.
type destination struct {
	// path is the prefix of the temporary and unverified files.
	path string
	// getFinalPath returns the path of the verified backup, in the directory of path.
	getFinalPath func(*Summary) string
}

func createAt(
	ctx context.Context, admin *operator.Client, target destination, onProgress operator.ProgressFunc,
) (*Summary, error) {
	waitForRecount(ctx, admin, 0, onProgress)
	summary, err := createFromAnySource(ctx, admin, target, onProgress)
	// A new epoch may have begun just before the checkpoint.
	if outdated, ok := errors.AsType[unverifiedSumError](err); ok && outdated.epoch != 0 &&
		waitForRecount(ctx, admin, outdated.epoch, onProgress) {
		if summary, err = createFromAnySource(ctx, admin, target, onProgress); err == nil {
			err = os.Remove(outdated.path)
		}
	}
	return summary, err
}

func createFromAnySource(
	ctx context.Context, admin *operator.Client, target destination, onProgress operator.ProgressFunc,
) (*Summary, error) {
	report, err := admin.GetReport(ctx)
	if err != nil {
		return nil, err
	}
	status, err := admin.GetLeaderStatus(ctx)
	if err != nil {
		return nil, err
	}
	if err := operator.CheckNoRootKeyIsMissing(status); err != nil {
		return nil, fmt.Errorf("a backup could displace the last one with the root key: %w", err)
	}
	addresses := listSources(report)
	if len(addresses) == 0 {
		return nil, fmt.Errorf("no coordinator has metadata that is fit for a backup: %w", report.GetError())
	}
	rejectedSources := map[string]string{}
	var failures error
	for len(addresses) > 0 {
		address, summary, err := createFromFirstSource(ctx, admin, addresses, report, target, onProgress)
		if err == nil {
			summary.Source, summary.RejectedSources = address, rejectedSources
			return summary, nil
		}
		failures = errors.Join(failures, err)
		if _, isSourceError := errors.AsType[sourceError](err); !isSourceError || ctx.Err() != nil {
			break
		}
		rejectedSources[address] = err.Error()
		addresses = slices.DeleteFunc(addresses, func(other string) bool { return other == address })
	}
	return nil, failures
}

// listSources returns the healthy coordinators, with the leader last to spare it. An unverified one (R19) is a source
// only if none is verified, as after a restore. One that differs from the leader is a source only if it is verified and
// the leader is not.
func listSources(report *health.Report) (addresses []string) {
	var leader health.CoordinatorReport
	var candidates []health.CoordinatorReport
	for _, coordinator := range report.Coordinators {
		if coordinator.Address == report.Leader {
			leader = coordinator
		} else if coordinator.State == health.StateFollower && !coordinator.StateCheck.GetIsRebuilding() &&
			(coordinator.StateCheck != nil || report.ClusterVersion < protocol.ClusterVersion1) {
			candidates = append(candidates, coordinator)
		}
	}
	candidates = append(candidates, leader)
	isVerified := func(c health.CoordinatorReport) bool { return !c.StateCheck.GetIsUnverified() }
	hasVerified := slices.ContainsFunc(candidates, isVerified)
	for _, candidate := range candidates {
		if isVerified(candidate) == hasVerified &&
			(!candidate.StateCheck.GetIsDifferent() || hasVerified && !isVerified(leader)) {
			addresses = append(addresses, candidate.Address)
		}
	}
	return addresses
}

func createFromFirstSource(
	ctx context.Context, admin *operator.Client, addresses []string, report *health.Report, target destination,
	onProgress operator.ProgressFunc,
) (sourceAddress string, _ *Summary, _ error) {
	path := target.path
	if err := unix.Access(filepath.Dir(path), unix.W_OK); err != nil {
		return "", nil, fmt.Errorf("create %s: %w", path, err)
	}
	source, err := openSource(ctx, admin, addresses, sourceTimeout, onProgress)
	if err != nil {
		return "", nil, err
	}
	recount := selectRecount(report)
	temporary, reusedBytes, err := copyCheckpoint(ctx, admin, source, recount, path, onProgress)
	defer temporary.remove()
	if err != nil {
		return source.address, nil, err
	}
	file, err := backupfile.Open(ctx, temporary.file.Name(), onProgress)
	if err != nil {
		return source.address, nil, err
	}
	defer file.Close()
	// The checksums of the transfer and of the file have matched, so any damage is the source's.
	summary, err := verifyMetadata(ctx, file, path, onProgress)
	if err != nil {
		return source.address, nil, sourceError{fmt.Errorf("metadata of %s is damaged: %w", source.address, err)}
	}
	if report.ClusterVersion >= protocol.ClusterVersion1 && !summary.IsSumVerified {
		failure := unverifiedSumError{path: path + unverifiedSuffix, epoch: recount.Epoch}
		return source.address, nil, cmp.Or[error](os.Rename(temporary.file.Name(), failure.path), failure)
	}
	path = target.getFinalPath(summary)
	summary.Path, summary.ReusedBytes = path, reusedBytes
	if err := os.Rename(temporary.file.Name(), path); err != nil {
		return source.address, nil, err
	}
	if err := disk.SyncDirectory(disk.OS, filepath.Dir(path)); err != nil {
		return source.address, nil, err
	}
	if err := recordBackup(ctx, admin, &file.Header, summary.mark); err != nil {
		return source.address, nil, fmt.Errorf("%s is verified, but the cluster has not recorded it: %w", path, err)
	}
	return source.address, summary, nil
}

// copyCheckpoint writes a backup to a temporary file, which the caller removes even after an error. If from fails, it
// waits for its return for as long as the copy has taken, and continues with its next checkpoint.
func copyCheckpoint(
	ctx context.Context, admin *operator.Client, from *source, recount backupfile.Recount, path string,
	onProgress operator.ProgressFunc,
) (_ *partialCopy, reusedBytes int64, _ error) {
	var previous *partialCopy
	for startTime := time.Now(); ; {
		file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*"+disk.TemporarySuffix)
		if err != nil {
			return previous, 0, fmt.Errorf("create %s: %w", path, errors.Unwrap(err))
		}
		current := &partialCopy{file: file, tables: map[backupfile.FileInfo]*io.SectionReader{}}
		from.header.Recount = recount
		err = backupfile.Encode(file, &from.header, func(output io.Writer) (err error) {
			reusedBytes, err = from.copyFiles(ctx, output, previous, current, onProgress)
			return err
		})
		previous.remove()
		if err = errors.Join(err, file.Sync()); err == nil {
			return current, reusedBytes, nil
		}
		err = fmt.Errorf("copy the metadata from %s: %w", from.address, err)
		if _, isSourceError := errors.AsType[sourceError](err); !isSourceError ||
			current.countTables() <= previous.countTables() {
			return current, 0, err
		}
		reopened, openErr := openSource(ctx, admin, []string{from.address}, time.Since(startTime), onProgress)
		if openErr != nil {
			return current, 0, err
		}
		from, previous = reopened, current
	}
}

// recordBackup resets the age that the status and the metrics show.
func recordBackup(ctx context.Context, admin *operator.Client, header *backupfile.Header, mark *protocol.Mark) error {
	status, err := admin.GetLeaderStatus(ctx)
	if err != nil || status.ClusterVersion < protocol.ClusterVersion1 {
		return err
	}
	request := &protocol.RecordBackup{ClusterId: header.ClusterID, AppliedIndex: header.AppliedIndex}
	if status.ClusterVersion >= protocol.ClusterVersion3 {
		request.Mark = mark
	}
	_, err = routing.CallLeader(ctx, admin.Router, protocol.MethodRecordBackup, request)
	return err
}
