package routing

// Cells selects the cells that a call goes to. A cell is one Raft group with its volumes, and a cluster has exactly
// one. T is what the caller keeps for each cell, which includes a Router.
type Cells[T any] struct {
	// cells is in ascending cell number.
	cells []T
}

// NewCells returns the cells of a cluster whose only cell is home.
func NewCells[T any](home T) *Cells[T] {
	return &Cells[T]{cells: []T{home}}
}

// GetCellForKey returns the cell that stores the versions and uploads of a key, and the outcomes of its requests.
func (c *Cells[T]) GetCellForKey(bucket, key string) T {
	return c.cells[0]
}

// GetHomeCell returns the cell that orders the changes of settings, such as buckets and access keys.
func (c *Cells[T]) GetHomeCell() T {
	return c.cells[0]
}

// ListCells returns every cell, for a call that spans keys. The caller must not change the slice.
func (c *Cells[T]) ListCells() []T {
	return c.cells
}
