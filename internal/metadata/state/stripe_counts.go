package state

import (
	"cmp"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// countStripe sees every stripe that enters or leaves an owner row. State.stripes is nil while there is none.
func (m *Machine) countStripe(chunk *schema.ChunkRow, sign int64) {
	if m.state.Stripes == nil {
		m.state.Stripes = &protocol.StripeCounts{}
	}
	counts, layout := m.state.Stripes, chunk.Replicas.Layout
	index, isKnown := slices.BinarySearchFunc(counts.Shapes, layout,
		func(shape *protocol.ShapeCount, layout protocol.Layout) int {
			return cmp.Compare(protocol.GetStripeLayout(shape), layout)
		})
	if !isKnown {
		counts.Shapes = slices.Insert(counts.Shapes, index, &protocol.ShapeCount{
			DataCount: uint32(layout.CountRequired()), ParityCount: uint32(layout.CountRedundant()),
			SeparationLimit: uint32(m.volumes.getDomains().GetSeparationLimit(layout)),
		})
	}
	shape := counts.Shapes[index]
	shape.ChunkCount += uint64(sign)
	shape.ChunkBytes += uint64(sign * int64(chunk.Size))
	if hasWrapped(shape.ChunkCount) {
		reportBrokenInvariant(m.batch, "shape %s has %d stripes", layout, int64(shape.ChunkCount))
	}
	if shape.ChunkCount == 0 {
		if counts.Shapes = slices.Delete(counts.Shapes, index, index+1); len(counts.Shapes) == 0 {
			m.state.Stripes = nil
		}
	}
}

// countFormerReplicas requires that countStripe counts chunk.
func (m *Machine) countFormerReplicas(chunk *schema.ChunkRow, sign int64) {
	counts := m.state.Stripes
	if counts == nil || hasWrapped(counts.FormerChunkCount+uint64(sign)) {
		reportBrokenInvariant(m.batch, "the former replicas of chunk %s are not counted",
			protocol.FormatTransactionID(chunk.WriteID))
		return
	}
	counts.FormerChunkCount += uint64(sign)
	counts.FormerChunkBytes += uint64(sign * int64(chunk.Size))
}

// updateSeparationLimits reports whether the limit of an existing stripe has changed since its last call.
func (m *Machine) updateSeparationLimits() (hasChanged bool) {
	for _, shape := range m.state.Stripes.GetShapes() {
		limit := uint32(m.volumes.getDomains().GetSeparationLimit(protocol.GetStripeLayout(shape)))
		shape.SeparationLimit, hasChanged = limit, hasChanged || limit != shape.SeparationLimit
	}
	return hasChanged
}
