//go:build scale

package metadata

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/base/gomaxprocs"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	compactionPollInterval = 200 * time.Millisecond
	bottomLevel            = 6
)

// ObjectRun yields puts in ascending key order, each with its modification time in Unix milliseconds.
type ObjectRun = iter.Seq2[*protocol.Prepare, int64]

// IngestObjects adds the rows and counts that committing the puts of runs would add, as one table file per run, and
// waits for the resulting compactions. The keys must be new, in bucketName, and the runs' key ranges must not overlap.
//
// It bypasses the log and is not crash-atomic, so only the scale tests have it.
func (s *Store) IngestObjects(bucketName string, runs []ObjectRun) error {
	d := s.current.Load()
	paths, replicaCounts := make([]string, len(runs)), make([][]uint64, len(runs))
	var writers errgroup.Group
	writers.SetLimit(gomaxprocs.GetMaximum())
	for index, run := range runs {
		paths[index] = s.options.FS.PathJoin(s.options.Directory, fmt.Sprintf("ingest-%d.sst", index))
		replicaCounts[index] = make([]uint64, len(s.ListVolumes()))
		writers.Go(func() error {
			return s.writeObjectTable(paths[index], bottomLevel, run, appendObjectKey, replicaCounts[index])
		})
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	if err := d.pebble.Ingest(context.Background(), paths); err != nil {
		return err
	}
	if err := d.addIngestedCounts(bucketName, replicaCounts); err != nil {
		return err
	}
	for isCompacting := true; isCompacting; isCompacting = d.pebble.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(compactionPollInterval)
	}
	return s.failure.Get()
}

func appendObjectKey(buffer schema.Key, owner *protocol.Owner) schema.Key {
	return schema.AppendObjectKey(buffer, owner.Bucket, owner.Key)
}

// writeObjectTable adds the replicas of run to replicaCounts, which is indexed by volume ID minus 1.
func (s *Store) writeObjectTable(
	path string, level int, run ObjectRun, appendKey func(schema.Key, *protocol.Owner) schema.Key,
	replicaCounts []uint64,
) (err error) {
	pebbleOptions := newPebbleOptions(&s.options, s.failure)
	pebbleOptions.EnsureDefaults()
	options := pebbleOptions.MakeWriterOptions(level, s.current.Load().pebble.TableFormat())
	file, err := s.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	defer func() { err = errors.Join(err, writer.Close()) }()
	var key, value []byte
	for prepare, modifiedUnixMillis := range run {
		write := prepare.Write
		object := schema.ObjectRow{Kind: schema.ObjectSingleChunk, Chunk: schema.NewChunkRow(prepare)}
		object.SetAttributes(modifiedUnixMillis, write.Digests, write.Headers)
		key, value = appendKey(key[:0], write.Owner), object.AppendTo(value[:0])
		if err := writer.Set(key, value); err != nil {
			return err
		}
		for _, id := range prepare.VolumeIds {
			replicaCounts[id-1]++
		}
	}
	return nil
}

func (d *database) addIngestedCounts(bucketName string, replicaCountsByRun [][]uint64) error {
	d.beginBatch(0)
	for _, replicaCounts := range replicaCountsByRun {
		d.machine.AddIngestedCounts(bucketName, replicaCounts)
	}
	if err := d.commitBatch(d.endBatch(d.summary.getAppliedState())); err != nil {
		return err
	}
	return d.flushMemtables()
}
