package protocol

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"maps"
	"sync"
	"sync/atomic"
)

// ComputeSignature returns the proof that the volume with diskID has cast v for the transaction id. A volume shares its
// disk ID with the coordinators, but not with clients.
func (v *Vote) ComputeSignature(diskID []byte, clusterID ClusterID, id TransactionID) uint64 {
	return v.sign(hmac.New(sha256.New, diskID), make([]byte, 0, sha256.BlockSize), clusterID, id)
}

// sign requires that nothing has been written to mac. message is an empty buffer.
func (v *Vote) sign(mac hash.Hash, message []byte, clusterID ClusterID, id TransactionID) uint64 {
	for _, field := range []uint64{
		uint64(clusterID), uint64(id), uint64(v.VolumeId), v.Epoch, v.LogPosition, uint64(v.Checksum),
		uint64(v.SupportedVersion),
	} {
		message = binary.LittleEndian.AppendUint64(message, field)
	}
	mac.Write(message)
	return binary.LittleEndian.Uint64(mac.Sum(message[:0]))
}

// VoteSigner keeps the keyed hash of each disk ID that it is given, and so signs without allocating. It is safe for
// concurrent use, and its zero value is ready for use.
type VoteSigner struct {
	// hashes points to an immutable map by disk ID. One of two concurrent additions may be lost, and is then repeated.
	hashes atomic.Pointer[map[string]*keyedHash]
}

type keyedHash struct {
	mutex  sync.Mutex
	mac    hash.Hash
	buffer [sha256.BlockSize]byte
}

// ComputeSignature is Vote.ComputeSignature.
func (s *VoteSigner) ComputeSignature(vote *Vote, diskID []byte, clusterID ClusterID, id TransactionID) uint64 {
	keyed := s.getHash(diskID)
	keyed.mutex.Lock()
	defer keyed.mutex.Unlock()
	keyed.mac.Reset()
	return vote.sign(keyed.mac, keyed.buffer[:0], clusterID, id)
}

func (s *VoteSigner) getHash(diskID []byte) *keyedHash {
	var known map[string]*keyedHash
	if current := s.hashes.Load(); current != nil {
		known = *current
	}
	keyed := known[string(diskID)]
	if keyed == nil {
		keyed = &keyedHash{mac: hmac.New(sha256.New, diskID)}
		extended := map[string]*keyedHash{string(diskID): keyed}
		maps.Copy(extended, known)
		s.hashes.Store(&extended)
	}
	return keyed
}
