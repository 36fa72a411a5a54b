package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/sync/errgroup"
)

// ErrConflicts refuses a listing that would destroy what only the destination has.
var ErrConflicts = errors.New("enable versioning in the destination, which then keeps them as versions, " +
	"or save them and pass --discard-conflicts")

// restartListing is the only way to start a listing of a destination that may have objects. Its visits destroy nothing
// that only the destination has, unless m.DiscardsConflicts is set: either the destination keeps versions, or a
// comparison has found no conflict. After an error the position is unchanged, so the next run repeats the check.
func (m *mirror) restartListing(ctx context.Context) error {
	keepsVersions, err := m.readVersioning(ctx)
	if err == nil && !keepsVersions && !m.DiscardsConflicts {
		err = m.refuseConflicts(ctx)
	}
	if err != nil {
		return err
	}
	// The cursor is taken after the comparison, which can outlast the feed's retention.
	return m.repeatRead(ctx, "reading the feed failed", func(ctx context.Context) error {
		return m.resetPosition(ctx, keepsVersions)
	})
}

func (m *mirror) readVersioning(ctx context.Context) (keepsVersions bool, _ error) {
	err := m.repeatRead(ctx, "reading the destination's versioning failed", func(ctx context.Context) (err error) {
		ctx, cancel := context.WithTimeout(ctx, stallTimeout)
		defer cancel()
		keepsVersions, err = m.Destination.KeepsVersions(ctx)
		return err
	})
	return keepsVersions, err
}

func (m *mirror) refuseConflicts(ctx context.Context) error {
	// A rollback of the source takes precedence, because its conflicts may be the only copies.
	if err := m.repeatRead(ctx, "reading the feed failed", m.verifySource); err != nil {
		return err
	}
	m.isComparing.Store(true)
	defer m.isComparing.Store(false)
	result, err := m.compareBuckets(ctx, false)
	if err != nil || result.ConflictCount == 0 {
		return err
	}
	return fmt.Errorf("the destination has %s that the source lacks or has in another state, and keeps no versions: %w",
		english.Plural(result.ConflictCount, "object", ""), ErrConflicts)
}

// prepareListing runs restartListing before the first visit and the first save, so that a refused resync leaves the
// state file as it was. A resumed listing keeps its position while the destination still keeps versions.
func (m *mirror) prepareListing(ctx context.Context) error {
	if m.Resyncs {
		return m.restartListingWithoutSaves(ctx)
	}
	if !m.backlog.getPosition().ReliesOnVersions {
		return nil
	}
	if keepsVersions, err := m.readVersioning(ctx); err != nil || keepsVersions {
		return err
	}
	return m.restartListingWithoutSaves(ctx)
}

func (m *mirror) restartListingWithoutSaves(ctx context.Context) error {
	errPrepared := errors.New("listing is prepared")
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return m.maintainState(ctx, nil) })
	group.Go(func() error { return cmp.Or(m.restartListing(ctx), errPrepared) })
	if err := group.Wait(); !errors.Is(err, errPrepared) {
		return err
	}
	return nil
}
