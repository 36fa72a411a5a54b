package coordinator

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zalvora/zalstore/internal/protocol"
)

func (c *coordinator) registerSlotMetrics(factory promauto.Factory) {
	addGauge := func(name, help string, isCounted func(protocol.SlotPhase) bool) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			return float64(c.store.GetSlotTable().SelectSlots(isCounted).Len())
		})
	}
	addGauge("zalstore_slots_owned", "Hash slots that this cell owns, of 4,096.", protocol.SlotPhase.IsReadable)
	addGauge("zalstore_slots_copied", "Hash slots of which this cell has a copy without being their owner.",
		protocol.SlotPhase.IsCopy)
	addGauge("zalstore_slots_released", "Those copied slots that wait for 'zalstore cell drop'.",
		func(phase protocol.SlotPhase) bool { return phase == protocol.SlotPhase_SLOT_RELEASED })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "zalstore_cell_unreconciled", Help: "1 while this cell is suspended or fenced.",
	}, func() float64 {
		if c.store.GetCellState().CheckNotReconciling() != nil {
			return 1
		}
		return 0
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "zalstore_cell_unconfirmed", Help: "1 while this coordinator waits for other cells to confirm its cell.",
	}, func() float64 {
		if c.cellLease.CheckRequest(time.Now()) != nil {
			return 1
		}
		return 0
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "zalstore_move_idle_seconds", Help: "Time since 'zalstore cell move' last called this source of a move, or 0.",
	}, func() float64 { return c.store.GetMove().GetIdleTime(c.node.GetStatus().LogTime).Seconds() })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "zalstore_move_total_bytes", Help: "Content of the slots that this cell exports, at the start of their move.",
	}, func() float64 { return float64(c.store.GetMove().GetInitialRows().GetContentBytes()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "zalstore_move_copied_bytes", Help: "Content that the scan of an unfinished move has copied to this cell.",
	}, func() float64 { return float64(c.store.GetMove().GetProgress().GetScanned().GetContentBytes()) })
}
