// Package tableindex finds single keys in Pebble's table files, without Pebble's iterators and block cache. It keeps
// the tables' Bloom filters and index blocks outside the Go heap, and leaves their data blocks to the page cache. An
// absent key costs a cache line per level, and a present one a single read (journal/table-index.md).
//
// It ignores range tombstones and merges, so it serves only keys to which neither applies.
package tableindex

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/base/gomaxprocs"
)

// Loader creates the snapshots of one database. It is not safe for concurrent use.
type Loader struct {
	db          *pebble.DB
	options     *pebble.Options
	directory   string
	budgetBytes int64
	// files holds a reference to each table of the last snapshot.
	files map[pebble.TableNum]*tableFile
}

// NewLoader returns a Loader for db, which was opened in directory with options. Filters and index blocks stay in
// memory up to budgetBytes, from the highest level down. A search of any other table reads two blocks.
func NewLoader(db *pebble.DB, options *pebble.Options, directory string, budgetBytes int64) *Loader {
	options = options.Clone()
	options.EnsureDefaults()
	return &Loader{db, options, directory, budgetBytes, map[pebble.TableNum]*tableFile{}}
}

// Close releases the tables that no snapshot uses.
func (l *Loader) Close() {
	l.releaseFilesExcept(nil)
}

// LoadSnapshot returns the current tables. The caller releases the result.
func (l *Loader) LoadSnapshot(ctx context.Context) (*Snapshot, error) {
	var failure *loadError
	for {
		levels, err := l.db.SSTables()
		if err != nil {
			return nil, err
		}
		isListed := map[pebble.TableNum]bool{}
		for _, tables := range levels {
			for index := range tables {
				isListed[tables[index].FileNum] = true
			}
		}
		// A failure does not count if a compaction has removed its table.
		if failure != nil && isListed[failure.table] {
			return nil, failure
		}
		l.releaseFilesExcept(isListed)
		snapshot, err := l.loadLevels(ctx, levels)
		if !errors.As(err, &failure) {
			return snapshot, err
		}
	}
}

type loadError struct {
	table pebble.TableNum
	cause error
}

func (e *loadError) Error() string { return fmt.Sprintf("index table %s.sst: %v", e.table, e.cause) }
func (e *loadError) Unwrap() error { return e.cause }

func (l *Loader) releaseFilesExcept(isKept map[pebble.TableNum]bool) {
	for number, file := range l.files {
		if !isKept[number] {
			file.release()
			delete(l.files, number)
		}
	}
}

func (l *Loader) loadLevels(ctx context.Context, levels [][]pebble.SSTableInfo) (*Snapshot, error) {
	var neededBytes atomic.Int64
	reserve := func(byteCount int64) bool { return neededBytes.Add(byteCount) <= l.budgetBytes }
	var runs [][]table
	for level, infos := range levels {
		tables, err := l.loadLevel(ctx, infos, reserve)
		if err != nil {
			return nil, err
		}
		if level == 0 {
			runs = splitIntoRuns(tables)
		} else if len(tables) > 0 {
			runs = append(runs, tables)
		}
	}
	return newSnapshot(runs, neededBytes.Load()), nil
}

// loadLevel opens the tables that are new, and again those that have crossed the budget in either direction.
func (l *Loader) loadLevel(ctx context.Context, infos []pebble.SSTableInfo, reserve func(int64) bool) ([]table, error) {
	tables := make([]table, len(infos))
	var loaders errgroup.Group
	loaders.SetLimit(max(gomaxprocs.GetMaximum()/2, 1))
	for index := range infos {
		info, t, reserveTable := &infos[index], &tables[index], reserve
		*t = table{firstKey: info.Smallest.UserKey, lastKey: info.Largest.UserKey}
		if file := l.files[info.FileNum]; file != nil {
			isResident := reserve(file.neededBytes)
			if isResident == file.isResident() {
				t.file = file
				continue
			}
			reserveTable = func(int64) bool { return isResident }
		}
		loaders.Go(func() (err error) {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if t.file, err = openTableFile(l.options, l.directory, info, reserveTable); err != nil {
				return &loadError{info.FileNum, err}
			}
			return nil
		})
	}
	err := loaders.Wait()
	for index, t := range tables {
		number := infos[index].FileNum
		if previous := l.files[number]; t.file != nil && t.file != previous {
			if l.files[number] = t.file; previous != nil {
				previous.release()
			}
		}
	}
	return tables, err
}
