package metadata

import (
	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// MayHaveUnreadableChunks is false if too few volumes are out of service or have damaged replicas for any chunk to be
// affected on all of its volumes. It reads no row.
func (s *Store) MayHaveUnreadableChunks(isServing func(protocol.VolumeID) bool) bool {
	suspectCount := 0
	for _, volume := range s.ListVolumes() {
		counters := s.getCounters(volume.VolumeId)
		if counters.DamagedCount > 0 || counters.ReplicaCount > 0 && !isServing(volume.VolumeId) {
			suspectCount++
		}
	}
	return !protocol.PutLayout.ComputeMarginWithout(suspectCount).IsReadable()
}

// CheckCompletion returns an error if completion would publish a chunk without a readable replica. The code is
// Code_INVALID_PART if all replicas are marked as damaged or on replaced disks, and otherwise Code_UNAVAILABLE. Any
// other fault of completion is left to the state machine.
func (s *Store) CheckCompletion(
	completion *protocol.CompleteUpload, isServing, isReplaced func(protocol.VolumeID) bool,
) error {
	_, err := readStore(s, func(_ *database, r *reader) (_ struct{}, err error) {
		upload, refusal := state.FindUpload(r, completion.Upload)
		if refusal != nil || upload.Phase != metadatapb.UploadPhase_OPEN {
			return struct{}{}, nil
		}
		for _, partID := range completion.PartIds[:min(len(completion.PartIds), protocol.MaxPartCount)] {
			for key, value := range r.scanWithReads(schema.MakeChunkPrefix(completion.Upload.UploadId, partID), nil) {
				chunk, _ := schema.DecodeChunk(r, key, value)
				if err := r.checkChunkIsReadable(&chunk, schema.GetPartNumber(partID), isServing, isReplaced); err != nil {
					return struct{}{}, err
				}
			}
		}
		return struct{}{}, nil
	})
	return err
}

func (r *reader) checkChunkIsReadable(
	chunk *schema.ChunkRow, partNumber uint32, isServing, isReplaced func(protocol.VolumeID) bool,
) error {
	var absentVolumeIDs []protocol.VolumeID
	layout, intactCount := chunk.Replicas.Layout, 0
	for _, name := range chunk.Replicas.List() {
		switch {
		case r.Get(schema.MakeReplicaKey(schema.TableDamaged, name)) != nil, isReplaced(name.VolumeID):
		case isServing(name.VolumeID):
			if intactCount++; layout.ComputeMargin(intactCount).IsReadable() {
				return nil
			}
		default:
			absentVolumeIDs = append(absentVolumeIDs, name.VolumeID)
		}
	}
	if !layout.ComputeMargin(intactCount + len(absentVolumeIDs)).IsReadable() {
		return protocol.Errorf(protocol.Code_INVALID_PART, "part %d is lost and must be uploaded again", partNumber)
	}
	return protocol.Errorf(protocol.Code_UNAVAILABLE,
		"part %d cannot be read while volumes %v are down or being audited", partNumber, absentVolumeIDs)
}
