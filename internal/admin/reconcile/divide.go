package reconcile

import (
	"cmp"
	"context"
	"fmt"

	"github.com/zalvora/zalstore/internal/slot"
)

// DivideSlots gives the cells of a cluster without buckets equal shares of the slots, in ascending ranges. It needs no
// move, because there are no rows. It can be repeated.
func DivideSlots(ctx context.Context, config Config) error {
	found, err := findCells(ctx, config, nil)
	defer found.close()
	if err != nil {
		return err
	}
	cells := found.cells
	if len(cells) == 1 {
		return nil
	}
	if err := checkHaveNoBucket(ctx, cells); err != nil {
		return err
	}
	if err := fenceCells(ctx, cells); err != nil {
		return err
	}
	owners, err := assignSlots(listReports(cells))
	if err != nil {
		return err
	}
	// The fence keeps further buckets from being created. If one has been just before, the cells keep their slots.
	bucketErr := checkHaveNoBucket(ctx, cells)
	if owners.hasNoRows = bucketErr == nil; owners.hasNoRows {
		for index, c := range cells {
			owners.slotsByCell[c.number] = slot.DivideEqually(index, len(cells))
		}
	}
	return cmp.Or(resumeCells(ctx, cells, found.lostCells, owners, false), bucketErr)
}

// checkHaveNoBucket also fails if a cell is suspended, because it may have lost a bucket.
func checkHaveNoBucket(ctx context.Context, cells []*cell) error {
	return visitCells(cells, func(c *cell) error {
		values, err := c.readSettings(ctx)
		if count := len(values.listBucketKeys()); count > 0 {
			return fmt.Errorf("cell %d has %d buckets, so its slots need 'zalstore cell move'", c.number, count)
		}
		return cmp.Or(err, c.report.State.CheckNotSuspended())
	})
}
