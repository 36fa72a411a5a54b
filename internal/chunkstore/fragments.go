package chunkstore

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
)

// ownerFragmentField is the number of protocol.Owner.fragment.
var ownerFragmentField = new(protocol.Owner).ProtoReflect().Descriptor().Fields().ByName("fragment").Number()

// checkFragmentAccepted refuses a fragment to a caller that would take it for a whole chunk (R29). A fragment is
// stored as plaintext is, so an encrypted replica costs no search of its owner.
func (f *footer) checkFragmentAccepted(request *protocol.ReadRequest) error {
	if request.AcceptsFragment || f.isEncrypted() {
		return nil
	}
	for owner := f.encodedOwner; len(owner) > 0; {
		number, _, fieldBytes := protowire.ConsumeField(owner)
		if number == ownerFragmentField || fieldBytes < 0 {
			return protocol.Errorf(protocol.Code_UNSUPPORTED_VERSION,
				"replica %s is a fragment of a stripe, which the request does not accept: upgrade the caller",
				protocol.FormatTransactionID(f.transactionID))
		}
		owner = owner[fieldBytes:]
	}
	return nil
}

// readUncachedReplica serves a request with IsUncached, which selects the whole replica.
func (s *Store) readUncachedReplica(request *protocol.ReadRequest) (*buffer.Buffer, protocol.BlockChecksums, error) {
	record, err := s.readVerified(request.TransactionId)
	if err == nil {
		err = record.checkFragmentAccepted(request)
	}
	if err != nil {
		record.payload.Release()
		return nil, nil, err
	}
	return record.payload, record.blockChecksums, nil
}
