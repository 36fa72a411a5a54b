package chunkstore

import (
	"errors"
	"hash/crc32"
	"time"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/chunkstore/index"
	"github.com/zalvora/zalstore/internal/protocol"
)

// ErrExists is the result of staging a replica that the store already holds durably, possibly with other content.
var ErrExists = errors.New("replica exists")

// StageHints do not affect what is stored.
type StageHints struct {
	// Seal is stored with an encrypted payload. The checksum covers it.
	Seal chunkcipher.Seal
	// FullnessLimit, unless it is 0, is the fullness from which the store refuses the replica.
	FullnessLimit float64
	// IsBackground lets other records overtake a large one.
	IsBackground bool
	// IsReadSoon keeps a large payload in memory for some seconds, and a small one in the page cache.
	IsReadSoon bool
	// MayShareSync lets the record wait for others, until syncInterval after the start of the previous batch.
	MayShareSync bool
}

// Stage verifies payload against checksum and appends it to the log. It does not block, and takes its own reference to
// payload. It calls done exactly once, with nil when the replica is durable and readable. done must not block.
func (s *Store) Stage(
	id protocol.TransactionID, owner *protocol.Owner, checksum uint32, payload *buffer.Buffer, hints StageHints,
	done func(error),
) {
	f, err := newFooter(id, owner, checksum, payload.Bytes(), hints.Seal)
	if err != nil {
		done(err)
		return
	}
	if entry, _ := s.locateReplica(id); entry.State != index.Absent {
		done(ErrExists)
		return
	}
	recordBytes, arrivalTime := int64(f.payloadBytes+f.getEncodedBytes()), time.Now()
	if err := s.admitRecord(recordBytes, hints.FullnessLimit); err != nil {
		done(err)
		return
	}
	finish := func(err error) {
		if s.space.queuedBytes.Add(-recordBytes); !hints.IsBackground {
			s.pacer.RecordDelay(time.Since(arrivalTime) - maxStageLatency)
		}
		done(err)
	}
	s.queue.push(&pendingWrite{footer: f, StageHints: hints, payload: payload.Retain(), done: finish})
}

func newFooter(
	id protocol.TransactionID, owner *protocol.Owner, checksum uint32, payload []byte, seal chunkcipher.Seal,
) (footer, error) {
	if id == 0 || owner == nil {
		return footer{}, protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"replica has transaction ID %s and owner %v, expected both", protocol.FormatTransactionID(id), owner)
	}
	if len(payload) == 0 || len(payload) > protocol.MaxChunkBytes {
		return footer{}, protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "payload has %d bytes, expected 1 to %d",
			len(payload), protocol.MaxChunkBytes)
	}
	if len(seal) > 0 {
		if _, err := seal.ParseKeyID(len(payload)); err != nil {
			return footer{}, protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "%v", err)
		}
	}
	tableBytes := protocol.CountBlocks(len(payload))*crc32.Size + len(seal)
	storage := make([]byte, tableBytes+owner.SizeVT())
	f := footer{
		transactionID: id, payloadBytes: len(payload),
		blockChecksums: append(protocol.AppendBlockChecksums(storage[:0], payload), seal...),
		encodedOwner:   storage[tableBytes:],
	}
	if f.getEncodedBytes() > maxFooterBytes {
		return footer{}, protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"owner of %d bytes exceeds the footer limit of %d", len(f.encodedOwner), maxFooterBytes)
	}
	if actual := protocol.ComputeCRC32C(f.blockChecksums); actual != checksum {
		return footer{}, protocol.Errorf(protocol.Code_REPLICA_CORRUPT, "payload has checksum %08x, expected %08x",
			actual, checksum)
	}
	_, err := owner.MarshalToSizedBufferVT(f.encodedOwner)
	return f, err
}
