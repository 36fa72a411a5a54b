package protocol

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
)

// ComputeSignature returns the proof that the volume with diskID has cast v for the transaction id. A volume shares its
// disk ID with the coordinators, but not with clients.
func (v *Vote) ComputeSignature(diskID []byte, clusterID ClusterID, id TransactionID) uint64 {
	message := make([]byte, 0, sha256.BlockSize)
	for _, field := range []uint64{
		uint64(clusterID), uint64(id), uint64(v.VolumeId), v.Epoch, v.LogPosition, uint64(v.Checksum),
		uint64(v.SupportedVersion),
	} {
		message = binary.LittleEndian.AppendUint64(message, field)
	}
	mac := hmac.New(sha256.New, diskID)
	mac.Write(message)
	return binary.LittleEndian.Uint64(mac.Sum(message[:0]))
}
