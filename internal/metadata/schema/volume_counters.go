package schema

import (
	"encoding/binary"

	"github.com/zalvora/zalstore/internal/protocol"
)

// DiskPosition orders the states of a volume's disk (R12).
type DiskPosition struct {
	Epoch, LogPosition uint64
}

func (p DiskPosition) IsBefore(other DiskPosition) bool {
	return p.Epoch < other.Epoch || p.Epoch == other.Epoch && p.LogPosition < other.LogPosition
}

func (p *DiskPosition) RaiseTo(other DiskPosition) {
	if p.IsBefore(other) {
		*p = other
	}
}

// VolumeCounters is the part of a volume's state that puts and deletes change.
type VolumeCounters struct {
	// A disk that registers before RequiredPosition may lack a committed replica (R12).
	RequiredPosition DiskPosition
	ReplicaCount     uint64
	DamagedCount     uint64
	Queues           [QueueKindCount]QueueBounds
}

func (c *VolumeCounters) CountQueuedDeletions() (count uint64) {
	for _, queue := range c.Queues {
		count += queue.Tail - queue.Head
	}
	return count
}

// AppendTo appends id and the fields that listFields returns, as uvarints.
func (c *VolumeCounters) AppendTo(buffer []byte, id protocol.VolumeID) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(id))
	for _, field := range c.listFields() {
		buffer = binary.AppendUvarint(buffer, *field)
	}
	return buffer
}

func readVolumeCounters(d *decoder) (id protocol.VolumeID, counters VolumeCounters) {
	id = protocol.VolumeID(d.readUvarint())
	for _, field := range counters.listFields() {
		*field = d.readUvarint()
	}
	return id, counters
}

func (c *VolumeCounters) listFields() [8]*uint64 {
	return [...]*uint64{
		&c.RequiredPosition.Epoch, &c.RequiredPosition.LogPosition, &c.ReplicaCount, &c.DamagedCount,
		&c.Queues[QueueImmediate].Head, &c.Queues[QueueImmediate].Tail,
		&c.Queues[QueueAfterGrace].Head, &c.Queues[QueueAfterGrace].Tail,
	}
}
