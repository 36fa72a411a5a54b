package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Deletes, compactions and restarts need space in proportion to the data. A coordinator is full once less than this
// margin is free. Other processes can take the margin, so it also occupies a reserve.
const (
	minMarginBytes  = 128 << 20
	minReserveBytes = 4 << 20
	// The reserve holds a flush of the whole log, or a few compactions of a large store.
	maxReserveBytes = 2 << 30
	// marginDivisor gives the margin's share of the data, and the largest share of the disk for it and the reserve.
	marginDivisor = 16

	diskSpaceInterval = time.Second
	dataSizeInterval  = 10 * time.Second
)

// diskSpace watches the file system of the data directory.
type diskSpace struct {
	fs        disk.FS
	directory string
	reserve   *disk.Reserve

	dataBytes    int64
	dataSizeTime time.Time

	usage  atomic.Pointer[protocol.FileSystemUsage]
	isFull atomic.Bool
}

// runWithReserve calls run with a file system that releases the coordinator's reserve when the disk is full.
func runWithReserve(ctx context.Context, config Config, run func(context.Context, Config) error) error {
	fs, isSupported := config.FS.(disk.FS)
	if !isSupported {
		return fmt.Errorf("coordinator's FS is a %T, expected a disk.FS", config.FS)
	}
	guarded, err := disk.GuardDirectory(fs, config.DataDirectory)
	if err != nil {
		return err
	}
	space := &diskSpace{
		fs: guarded, directory: config.DataDirectory, reserve: disk.NewReserve(guarded, config.DataDirectory),
	}
	config.FS, config.diskSpace = space.reserve.WrapFS(fs), space
	var hadFailed bool
	refresh := func(context.Context) {
		wasFull, err := space.isFull.Load(), space.refresh()
		if err != nil && !hadFailed {
			config.Logger.Warn("disk space was not measured or reserved", "error", err)
		}
		if hadFailed = err != nil; space.isFull.Load() && !wasFull {
			config.Logger.Error("disk is full, except for the space that deletes and restarts need",
				"free_bytes", space.usage.Load().FreeBytes, "free_inodes", space.usage.Load().FreeInodeCount)
		}
	}
	refresh(ctx)
	stopRefreshing := async.StartPeriodic(ctx, diskSpaceInterval, refresh)
	err = run(ctx, config)
	stopRefreshing()
	return errors.Join(err, space.reserve.Close())
}

func (s *diskSpace) refresh() error {
	usage, err := disk.MeasureUsage(s.fs, s.directory)
	if err != nil {
		return err
	}
	if time.Since(s.dataSizeTime) >= dataSizeInterval {
		s.dataSizeTime = time.Now()
		s.dataBytes = s.sumFileSizes(s.fs.PathJoin(s.directory, MetadataDirectoryName)) +
			s.sumFileSizes(s.fs.PathJoin(s.directory, ConsensusDirectoryName))
	}
	s.usage.Store(protocol.NewFileSystemUsage(usage))
	maxBytes := usage.CapacityBytes / marginDivisor
	targetBytes := min(minReserveBytes+s.dataBytes, maxReserveBytes, maxBytes)
	reservedBytes, err := s.reserve.GetBytes()
	freeBytes := usage.FreeBytes + reservedBytes - targetBytes
	s.isFull.Store(freeBytes < min(minMarginBytes+s.dataBytes/marginDivisor, maxBytes) || usage.LacksInodes())
	return errors.Join(err, s.reserve.Fill(targetBytes))
}

// measureAvailableBytes returns the free space including the reserve, or math.MaxInt64 if it is unknown.
func (s *diskSpace) measureAvailableBytes() int64 {
	usage, usageErr := disk.MeasureUsage(s.fs, s.directory)
	reservedBytes, reserveErr := s.reserve.GetBytes()
	if usageErr != nil || reserveErr != nil {
		return math.MaxInt64
	}
	return usage.FreeBytes + reservedBytes
}

// sumFileSizes skips the files that are removed meanwhile or cannot be inspected.
func (s *diskSpace) sumFileSizes(directory string) (sizeBytes int64) {
	names, _ := s.fs.List(directory)
	for _, name := range names {
		path := s.fs.PathJoin(directory, name)
		if info, err := s.fs.Stat(path); err == nil && info.IsDir() {
			sizeBytes += s.sumFileSizes(path)
		} else if err == nil {
			sizeBytes += info.Size()
		}
	}
	return sizeBytes
}
