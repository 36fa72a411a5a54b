package schema

import (
	"encoding/binary"

	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/protocol"
)

// ShardNames holds the names of a chunk's replicas or fragments. Assignment copies it, and only a stripe takes an
// allocation (journal/stripe-rows.md).
type ShardNames struct {
	// replicas holds the former replicas if stripe is set.
	replicas [protocol.PutShardCount]ReplicaName
	stripe   *stripeField
	Layout   protocol.Layout
}

// stripeField is shared by the copies of a row, so it is replaced, never modified. Its encoding is:
//
//	2 bytes          the numbers of data and parity fragments
//	transaction ID   of the conversion
//	uvarint          commitIndex
//	for each fragment:
//	  uvarint        volume ID << 1 | 1 if a copy wrote the fragment
//	  transaction ID of that copy, if any
//	  4 bytes        checksum, little-endian
type stripeField struct {
	conversionID protocol.TransactionID
	// commitIndex is the log index of the conversion's commit while the row has former replicas, and otherwise 0.
	commitIndex uint64
	names       [protocol.MaxShardCount]ReplicaName
	checksums   [protocol.MaxShardCount]uint32
}

// List returns the names by shard index, without former replicas. The caller must not modify them.
func (s *ShardNames) List() []ReplicaName {
	if s.stripe != nil {
		return s.stripe.names[:s.Layout.CountShards()]
	}
	return s.replicas[:]
}

// Replace changes the name at index.
func (s *ShardNames) Replace(index int, name ReplicaName) {
	if s.stripe != nil {
		s.stripe = new(*s.stripe)
	}
	s.List()[index] = name
}

// IsStripe reports whether Replicas names fragments.
func (c *ChunkRow) IsStripe() bool {
	return c.Replicas.stripe != nil
}

// GetShardChecksum returns the checksum of the replica or fragment at index.
func (c *ChunkRow) GetShardChecksum(index int) uint32 {
	if c.IsStripe() {
		return c.Replicas.stripe.checksums[index]
	}
	return c.Checksum
}

// Convert makes the replicas former ones. prepare is a conversion whose commit has commitIndex.
func (c *ChunkRow) Convert(prepare *protocol.Prepare, fragmentChecksums []uint32, commitIndex uint64) {
	stripe := &stripeField{conversionID: prepare.TransactionId, commitIndex: commitIndex}
	for index, volumeID := range prepare.VolumeIds {
		stripe.names[index], stripe.checksums[index] = ReplicaName{volumeID, prepare.TransactionId}, fragmentChecksums[index]
	}
	c.Replicas.stripe, c.Replicas.Layout = stripe, protocol.GetStripeLayout(prepare.Conversion)
}

// GetConversionIndex returns the log index at which the former replicas became such, or 0 if the row has none.
func (c *ChunkRow) GetConversionIndex() uint64 {
	if c.IsStripe() {
		return c.Replicas.stripe.commitIndex
	}
	return 0
}

// ListFormerReplicas returns the replicas that the latest backup may still name. The caller must not modify them.
func (c *ChunkRow) ListFormerReplicas() []ReplicaName {
	if c.GetConversionIndex() == 0 {
		return nil
	}
	return c.Replicas.replicas[:]
}

// ComputeReleaseCost is protocol.Chunk.ComputeReleaseCost.
func (c *ChunkRow) ComputeReleaseCost() int {
	return protocol.ComputeReleaseCost(len(c.Replicas.List()) + len(c.ListFormerReplicas()))
}

// ClearFormerReplicas requires a stripe.
func (c *ChunkRow) ClearFormerReplicas() {
	c.Replicas.stripe = new(*c.Replicas.stripe)
	c.Replicas.stripe.commitIndex = 0
	for index := range c.Replicas.replicas {
		c.Replicas.replicas[index] = ReplicaName{TransactionID: c.WriteID}
	}
}

func (c *ChunkRow) appendStripeField(buffer []byte) []byte {
	stripe, layout := c.Replicas.stripe, c.Replicas.Layout
	if stripe == nil {
		return buffer
	}
	value := append(make([]byte, 0, StackBufferBytes), byte(layout.CountRequired()), byte(layout.CountRedundant()))
	value = binary.AppendUvarint(appendTransactionID(value, stripe.conversionID), stripe.commitIndex)
	for index, name := range c.Replicas.List() {
		value = binary.LittleEndian.AppendUint32(appendReplicaName(value, name, stripe.conversionID), stripe.checksums[index])
	}
	return appendOptionalField(buffer, tagStripe, value)
}

// decodeStripeField reports whether value is valid.
func (c *ChunkRow) decodeStripeField(value []byte) bool {
	d := decoder{remaining: value}
	dataCount, parityCount := d.readUvarint(), d.readUvarint()
	if dataCount < protocol.MinDataFragmentCount || dataCount > protocol.MaxDataFragmentCount ||
		parityCount < protocol.MinParityFragmentCount || parityCount > protocol.MaxParityFragmentCount {
		return false
	}
	stripe := &stripeField{conversionID: d.readTransactionID(), commitIndex: d.readUvarint()}
	for index := range dataCount + parityCount {
		stripe.names[index], stripe.checksums[index] = d.readReplicaName(stripe.conversionID), d.readUint32()
	}
	c.Replicas.stripe, c.Replicas.Layout = stripe, protocol.NewStripeLayout(int(dataCount), int(parityCount))
	return d.err == nil && len(d.remaining) == 0
}

func (c *ChunkRow) toStripeMessage() *protocol.Chunk {
	var storage struct {
		chunk      protocol.Chunk
		stripe     protocol.Stripe
		replicas   [protocol.MaxShardCount]protocol.Replica
		pointers   [protocol.MaxShardCount]*protocol.Replica
		checksums  [protocol.MaxShardCount]uint32
		encryption [chunkcipher.HeaderBytes]byte
	}
	chunk, stripe, layout := &storage.chunk, &storage.stripe, c.Replicas.Layout
	for index, name := range c.Replicas.List() {
		replica := &storage.replicas[index]
		replica.VolumeId, replica.TransactionId = name.VolumeID, name.TransactionID
		storage.pointers[index] = replica
	}
	if storage.checksums, storage.encryption = c.Replicas.stripe.checksums, c.encryption; c.getEncryption() != nil {
		chunk.Encryption = storage.encryption[:]
	}
	stripe.DataCount, stripe.ParityCount = uint32(layout.CountRequired()), uint32(layout.CountRedundant())
	stripe.FragmentChecksums, stripe.WriteTransactionId = storage.checksums[:layout.CountShards()], c.WriteID
	chunk.Size, chunk.Checksum, chunk.Stripe = c.Size, c.Checksum, stripe
	chunk.Replicas = storage.pointers[:layout.CountShards()]
	for _, name := range c.ListFormerReplicas() {
		stripe.FormerReplicas = append(stripe.FormerReplicas,
			&protocol.Replica{VolumeId: name.VolumeID, TransactionId: name.TransactionID})
	}
	return chunk
}
