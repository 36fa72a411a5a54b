package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// This file holds R29, which applies from cluster version 3.

// MaxDroppedOwnerCount bounds the rows of one DropFormerReplicas command.
const MaxDroppedOwnerCount = 64

func validateConversion(prepare *protocol.Prepare) error {
	if err := protocol.ValidateShape(prepare.Conversion); err != nil {
		return err
	}
	if prepare.Replaces != nil {
		return errors.New("transaction is both a conversion and a copy")
	}
	return validateVolumeIDs(prepare.VolumeIds, protocol.GetStripeLayout(prepare.Conversion).CountShards())
}

// decideConversion writes a verified stripe into the row that still holds its chunk as replicas. Those become former
// replicas, and nothing else of the row changes.
func (m *Machine) decideConversion(
	prepare *protocol.Prepare, commit *protocol.Commit,
) (outcome *protocol.Outcome, isCommitted bool) {
	id, write := prepare.TransactionId, prepare.Write
	refusal := cmp.Or(m.checkVerifiedVotes(prepare, commit), m.checkWritable(getOwnerName(write.Owner)))
	if refusal != nil {
		return refusal, false
	}
	chunk, hasChunk := m.getChunk(write.Owner)
	domainLimit := m.volumes.getDomains().GetDomainLimit(protocol.GetStripeLayout(prepare.Conversion))
	switch {
	case !hasChunk || chunk.WriteID != prepare.Conversion.WriteTransactionId:
		return newAborted(id, "its owner does not hold the chunk to convert"), false
	case chunk.Size != write.Size || chunk.Checksum != write.Checksum:
		return newAborted(id, "its size or checksum differs from its owner's"), false
	case chunk.IsStripe():
		return newAborted(id, "its chunk is already a stripe"), false
	case write.Owner.UploadId != 0 && !m.isCompletedContent(write.Owner):
		return newAborted(id, "its chunk is not content of a completed upload"), false
	case m.volumes.getDomains().ExceedsLimit(prepare.VolumeIds, domainLimit):
		return newAborted(id, fmt.Sprintf("volumes %v exceed the limit of %d fragments per failure domain",
			prepare.VolumeIds, domainLimit)), false
	}
	m.countRemovedChunk(chunk.GetVolumes())
	for _, name := range chunk.Replicas.List() {
		m.uncountReplica(name)
	}
	chunk.Convert(prepare, commit.Verification.FragmentChecksums, m.entryIndex)
	m.countStripe(&chunk, +1)
	m.countFormerReplicas(&chunk, +1)
	m.setChunk(write.Owner, &chunk)
	return &protocol.Outcome{}, true
}

// checkVerifiedVotes returns a refusal unless a volume outside the stripe has verified the fragments of all votes.
func (m *Machine) checkVerifiedVotes(prepare *protocol.Prepare, commit *protocol.Commit) *protocol.Outcome {
	verifierID, checksums := commit.Verification.GetVolumeId(), commit.Verification.GetFragmentChecksums()
	if len(checksums) != len(prepare.VolumeIds) || m.volumes.find(verifierID) == nil ||
		slices.Contains(prepare.VolumeIds, verifierID) {
		return newAborted(prepare.TransactionId, "no volume outside the stripe has verified its fragments")
	}
	return m.checkVotes(prepare, commit.Votes, func(index int) uint32 { return checksums[index] })
}

func (m *Machine) isCompletedContent(owner *protocol.Owner) bool {
	return !owner.IsCompletionRecord() &&
		schema.GetUpload(m.batch, owner.UploadId).GetPhase() == metadatapb.UploadPhase_COMPLETED
}

// dropFormerReplicas skips the rows that have none, and those whose conversion is in no recorded backup. It is the only
// rule that frees a former replica of a live chunk, so a conversion frees nothing that the latest backup names.
func (m *Machine) dropFormerReplicas(drop *protocol.DropFormerReplicas) *protocol.Outcome {
	for _, owner := range drop.Owners {
		if chunk, _ := m.getChunk(owner); chunk.GetConversionIndex() != 0 && IsBackedUp(m.state, chunk.GetConversionIndex()) {
			m.releaseFormerReplicas(&chunk, schema.QueueAfterGrace)
			chunk.ClearFormerReplicas()
			m.setChunk(owner, &chunk)
		}
	}
	return &protocol.Outcome{}
}

func validateDrop(drop *protocol.DropFormerReplicas) error {
	return validateRange("owner count", len(drop.Owners), 0, MaxDroppedOwnerCount)
}

// releaseFormerReplicas skips a removed volume. No counter includes former replicas, so they do not delay a removal.
func (m *Machine) releaseFormerReplicas(chunk *schema.ChunkRow, kind schema.QueueKind) {
	if chunk.GetConversionIndex() == 0 {
		return
	}
	m.countFormerReplicas(chunk, -1)
	for _, name := range chunk.ListFormerReplicas() {
		if v := m.volumes.find(name.VolumeID); v == nil || v.description.State != protocol.VolumeState_VOLUME_REMOVED {
			m.queueDeletion(name, m.volumes.changeCounters(name.VolumeID), kind)
		}
	}
}

func (m *Machine) finishTransition(finish *protocol.FinishTransition) *protocol.Outcome {
	name := getOwnerName(finish.Owner)
	if refusal := m.checkWritable(name); refusal != nil {
		return refusal
	}
	previous := m.findOwnerVersion(finish.Owner, 0)
	if previous.Kind != schema.ObjectUploaded || previous.UploadID != finish.UploadId {
		return newRefusal(protocol.Code_VERSION_CHANGED, "key %q no longer has the converted version", finish.Owner.Key)
	}
	object := previous
	object.IsStripedUpload = true
	m.replaceVersionRows(name, &previous, &object)
	return &protocol.Outcome{}
}

func validateTransitionFinish(finish *protocol.FinishTransition) error {
	return protocol.ValidateKey(finish.Owner.GetKey())
}

func describeTransitionFinish(finish *protocol.FinishTransition) Write {
	return writeNamedVersion(finish.GetOwner())
}
