package witness

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

func TestDamagedRegisterGetsNewID(t *testing.T) {
	for _, offset := range []int64{20, slotSpacing + 20} {
		for _, damage := range []func(*disktest.FS) error{
			func(fs *disktest.FS) error { return fs.FlipBit(fileName, offset) },
			func(fs *disktest.FS) error { return fs.SetUnreadable(fileName, offset, true) },
		} {
			synctest.Test(t, func(t *testing.T) {
				fs := disktest.New()
				peer, _ := startWitness(t, fs)
				id := enrollWitness(t, peer, 1)
				_, err := updateWitness(t.Context(), peer, register{registerID: id, term: 2})
				require.NoError(t, err)
				fs = fs.Crash(nil)
				require.NoError(t, damage(fs))
				peer, _ = startWitness(t, fs)
				require.NotEqual(t, id, enrollWitness(t, peer, 1))
			})
		}
	}
}

func TestUnlinkedRegisterAcknowledgesNoUpdate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := disktest.New()
		peer, group := startWitness(t, fs)
		id := enrollWitness(t, peer, 1)
		require.NoError(t, fs.Remove(fileName))
		_, err := updateWitness(t.Context(), peer, register{registerID: id, term: 2})
		require.Error(t, err)
		require.ErrorIs(t, group.Wait(), disk.ErrUnlinked)
	})
}
