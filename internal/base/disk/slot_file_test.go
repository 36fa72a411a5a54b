package disk_test

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

const slotPath = "/value"

func requireSlotValue(t *testing.T, fs disk.FS, path string, expected byte) {
	t.Helper()
	content, err := disk.ReadSlotFile(fs, path, 1, 1)
	require.NoError(t, err)
	require.Equal(t, []byte{expected}, content)
}

// writeSlotValues writes the values from 1 to lastValue.
func writeSlotValues(t *testing.T, fs disk.FS, path string, lastValue byte) *disk.SlotFile {
	file := disk.NewSlotFile(fs, path, 1)
	t.Cleanup(file.Close)
	for value := range lastValue {
		require.NoError(t, file.Write([]byte{value + 1}))
		requireSlotValue(t, fs, path, value+1)
	}
	return file
}

func TestSlotFileOnOperatingSystem(t *testing.T) {
	path := filepath.Join(t.TempDir(), "value")
	file := writeSlotValues(t, disk.OS, path, 5)
	require.NoError(t, os.Remove(path))
	_, err := disk.ReadSlotFile(disk.OS, path, 1, 1)
	require.ErrorIs(t, err, os.ErrNotExist)
	require.NoError(t, file.Write([]byte{6}))
	requireSlotValue(t, disk.OS, path, 6)

	_, err = disk.ReadSlotFile(disk.OS, path, 2, 1)
	require.ErrorContains(t, err, "format version is 1")
	require.NotErrorIs(t, err, disk.ErrCorrupt)
}

func TestSlotFileUpdateIsOneWriteAndOneSync(t *testing.T) {
	fs := disktest.New()
	file := writeSlotValues(t, fs, slotPath, 1)
	var kinds []disktest.OperationKind
	fs.SetInjector(func(operation disktest.Operation) error {
		if operation.IsMutation() {
			kinds = append(kinds, operation.Kind)
		}
		return nil
	})
	require.NoError(t, file.Write([]byte{2}))
	require.Equal(t, []disktest.OperationKind{disktest.Write, disktest.Sync}, kinds)
	requireSlotValue(t, fs.Crash(nil), slotPath, 2)
}

func TestSlotFileSurvivesPowerLossAtEachOperation(t *testing.T) {
	fs := disktest.New()
	file, durableValue := writeSlotValues(t, fs, slotPath, 1), byte(1)
	random := rand.New(rand.NewPCG(1, 1))
	fs.SetInjector(func(disktest.Operation) error {
		for range 50 {
			content, err := disk.ReadSlotFile(fs.Crash(random), slotPath, 1, 1)
			require.NoError(t, err)
			require.Contains(t, []byte{durableValue, durableValue + 1}, content[0])
		}
		return nil
	})
	for ; durableValue < 10; durableValue++ {
		if durableValue == 5 {
			file.Close()
			file = disk.NewSlotFile(fs, slotPath, 1) // Its sequence starts again.
		}
		require.NoError(t, file.Write([]byte{durableValue + 1}))
		requireSlotValue(t, fs.Crash(nil), slotPath, durableValue+1)
	}
}

func TestSlotFileIsReplacedAfterFailedSync(t *testing.T) {
	fs := disktest.New()
	file := writeSlotValues(t, fs, slotPath, 2)
	fs.SetInjector(func(operation disktest.Operation) error {
		if operation.Kind == disktest.Sync && operation.Path == slotPath {
			return syscall.EIO
		}
		return nil
	})
	require.NoError(t, file.Write([]byte{3}))
	requireSlotValue(t, fs.Crash(nil), slotPath, 3)

	fs.SetInjector(func(disktest.Operation) error { return syscall.EIO })
	require.ErrorIs(t, file.Write([]byte{4}), syscall.EIO)
}

func TestSlotFileReportsEachDamagedSlot(t *testing.T) {
	const slotBytes = 21
	for slotOffset, intactValue := range map[int64]byte{0: 3, disk.PageBytes: 2} {
		fs := disktest.New()
		writeSlotValues(t, fs, slotPath, 3)
		requireDamage := func(damaged *disktest.FS, expected []byte) {
			content, err := disk.ReadSlotFile(damaged, slotPath, 1, 1)
			require.ErrorIs(t, err, disk.ErrCorrupt)
			require.Equal(t, expected, content)
		}
		for offset := range int64(slotBytes) {
			damaged := fs.Clone()
			require.NoError(t, damaged.FlipBit(slotPath, slotOffset+offset))
			requireDamage(damaged, []byte{intactValue})
		}
		require.NoError(t, fs.SetUnreadable(slotPath, slotOffset, true))
		requireDamage(fs, []byte{intactValue})
		require.NoError(t, fs.FlipBit(slotPath, disk.PageBytes-slotOffset))
		requireDamage(fs, nil)
	}
}
