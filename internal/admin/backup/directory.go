package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/disk"
)

const (
	fileTimeLayout = "20060102T150405.000Z"
	// rolledBackPrefix marks a backup of a history that a rollback has discarded. It is a prefix, so that no pattern for
	// the names of a cell's backups matches the file.
	rolledBackPrefix = "before-rollback-"
)

// fileNamePattern matches the names that CreateInDirectory gives. Its groups are the cell, the cluster ID and the
// log index, so that the names sort as the cluster orders its backups. The time does not: runs can overlap, and their
// clocks can differ.
var fileNamePattern = regexp.MustCompile(`^cell-(\d+)-([0-9a-f]{16})-(\d{16})-\d{8}T\d{6}\.\d{3}Z\.zbak$`)

// Directory holds the backups of all cells of a cluster.
type Directory struct {
	// Path is created if it does not exist.
	Path string
	// KeptCount is the number of backups that remain of each cell, or 0 for all.
	KeptCount int
}

// Prepare creates the directory if it does not exist, and fails unless it is writable.
func (d Directory) Prepare() error {
	if err := cmp.Or(disk.CreateDirectory(disk.OS, d.Path), unix.Access(d.Path, unix.W_OK)); err != nil {
		return fmt.Errorf("use %s for backups: %w", d.Path, err)
	}
	return nil
}

// CreateForCells is CreateInDirectory for each of cells, even after one has failed. It returns the summaries of those
// that have succeeded.
func CreateForCells(
	ctx context.Context, cells operator.CellList, directory Directory, onProgress operator.ProgressFunc,
) (summaries []*Summary, failures error) {
	for _, cell := range cells {
		summary, err := CreateInDirectory(ctx, cell.Client, cell.Number, directory, onProgress)
		if summary != nil {
			summaries = append(summaries, summary)
		}
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("cell %d: %w", cell.Number, err))
		}
	}
	return summaries, failures
}

// CreateInDirectory is Create for a new file in directory. It then renames the cell's backups of a discarded history,
// and removes its surplus ones.
func CreateInDirectory(
	ctx context.Context, admin *operator.Client, cell uint32, directory Directory, onProgress operator.ProgressFunc,
) (*Summary, error) {
	if err := directory.Prepare(); err != nil {
		return nil, err
	}
	earlierEntries, err := os.ReadDir(directory.Path)
	if err != nil {
		return nil, err
	}
	prefix := filepath.Join(directory.Path, fmt.Sprint("cell-", cell))
	startTime := time.Now().UTC().Format(fileTimeLayout)
	summary, err := createAt(ctx, admin, destination{
		path: fmt.Sprintf("%s-%s.zbak", prefix, startTime),
		getFinalPath: func(verified *Summary) string {
			return fmt.Sprintf("%s-%s-%016d-%s.zbak", prefix, verified.ClusterID, verified.AppliedIndex, startTime)
		},
	}, onProgress)
	if err != nil {
		return nil, err
	}
	newName := filepath.Base(summary.Path)
	if summary.RolledBackPaths, err = directory.renameRolledBack(earlierEntries, newName); err != nil {
		return summary, err
	}
	summary.RemovedPaths, err = directory.removeSurplus(newName)
	return summary, err
}

// compareIndexes compares the log indexes in two file names. isComparable is false unless CreateInDirectory has given
// both names to backups of one cell and cluster.
func compareIndexes(leftName, rightName string) (order int, isComparable bool) {
	left, right := fileNamePattern.FindStringSubmatch(leftName), fileNamePattern.FindStringSubmatch(rightName)
	if left == nil || right == nil || !slices.Equal(left[1:3], right[1:3]) {
		return 0, false
	}
	return cmp.Compare(left[3], right[3]), true
}

// renameRolledBack adds rolledBackPrefix to those of earlierEntries that have a higher log index than newName. A backup
// contains every entry that was committed before its start, so the cluster has lost theirs in a rollback.
func (d Directory) renameRolledBack(earlierEntries []os.DirEntry, newName string) (newPaths []string, _ error) {
	for _, entry := range earlierEntries {
		if order, _ := compareIndexes(entry.Name(), newName); order <= 0 {
			continue
		}
		newPath := filepath.Join(d.Path, rolledBackPrefix+entry.Name())
		if err := os.Rename(filepath.Join(d.Path, entry.Name()), newPath); err == nil {
			newPaths = append(newPaths, newPath)
		} else if !os.IsNotExist(err) {
			return newPaths, fmt.Errorf("the backup is recorded, but one from before a rollback sorts after it: %w", err)
		}
	}
	if len(newPaths) == 0 {
		return nil, nil
	}
	return newPaths, disk.SyncDirectory(disk.OS, d.Path)
}

// removeSurplus keeps the file with newName, any later one, and those of other cells and clusters. A restore needs the
// latest recorded backup, and can be repeated from one of the cluster that it has replaced.
func (d Directory) removeSurplus(newName string) (removedPaths []string, _ error) {
	if d.KeptCount == 0 {
		return nil, nil
	}
	entries, err := os.ReadDir(d.Path)
	if err != nil {
		return nil, err
	}
	var olderNames []string
	for _, entry := range entries {
		if _, isComparable := compareIndexes(entry.Name(), newName); isComparable && entry.Name() < newName {
			olderNames = append(olderNames, entry.Name())
		}
	}
	for _, name := range olderNames[:max(0, len(olderNames)+1-d.KeptCount)] {
		path := filepath.Join(d.Path, name)
		if err := os.Remove(path); err != nil && !os.IsNotExist(err) {
			return removedPaths, fmt.Errorf("the backup is recorded, but an older one remains: %w", err)
		}
		removedPaths = append(removedPaths, path)
	}
	return removedPaths, nil
}
