package protocol

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"sync"
)

// ComputeSignature returns the proof that the volume with diskID has cast v for the transaction id. A volume shares its
// disk ID with the coordinators, but not with clients.
func (v *Vote) ComputeSignature(diskID []byte, clusterID ClusterID, id TransactionID) uint64 {
	return NewVoteSigner(diskID).ComputeSignature(v, clusterID, id)
}

// VoteSigner computes the signatures of one volume without allocating. It is safe for concurrent use.
type VoteSigner struct {
	mutex  sync.Mutex
	mac    hash.Hash
	buffer [sha256.BlockSize]byte
	isUsed bool
}

// NewVoteSigner returns the signer of the volume with diskID.
func NewVoteSigner(diskID []byte) *VoteSigner {
	return &VoteSigner{mac: hmac.New(sha256.New, diskID)}
}

// ComputeSignature is Vote.ComputeSignature for the signer's disk ID.
func (s *VoteSigner) ComputeSignature(v *Vote, clusterID ClusterID, id TransactionID) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The first Reset saves the keyed states, which a single signature does not need.
	if s.isUsed {
		s.mac.Reset()
	}
	s.isUsed = true
	message := s.buffer[:0]
	for _, field := range []uint64{
		uint64(clusterID), uint64(id), uint64(v.VolumeId), v.Epoch, v.LogPosition, uint64(v.Checksum),
		uint64(v.SupportedVersion),
	} {
		message = binary.LittleEndian.AppendUint64(message, field)
	}
	s.mac.Write(message)
	return binary.LittleEndian.Uint64(s.mac.Sum(message[:0]))
}
