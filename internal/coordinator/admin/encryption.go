package admin

import (
	"context"
	"time"

	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/protocol"
)

// missingKeyRetention covers several attempts of a refused volume to register.
const missingKeyRetention = 5 * time.Second

type missingRootKey struct {
	hash        chunkcipher.RootKeyHash
	refusalTime time.Time
}

// RecordMissingRootKey notes that a volume was refused because it needs the root key with hash.
func (s *Service) RecordMissingRootKey(hash chunkcipher.RootKeyHash) {
	s.missingRootKey.Store(&missingRootKey{hash: hash, refusalTime: time.Now()})
}

// GetEncryptionStatus returns ClusterStatus.Encryption.
func (s *Service) GetEncryptionStatus() *protocol.EncryptionStatus {
	status := s.Store.GetEncryptionStatus()
	if missing := s.missingRootKey.Load(); missing != nil && uint64(missing.hash) != status.RootKeyHash &&
		time.Since(missing.refusalTime) < missingKeyRetention {
		status.MissingRootKeyHash = uint64(missing.hash)
	}
	return status
}

// SetRootKey serves protocol.MethodSetRootKey.
func (s *Service) SetRootKey(ctx context.Context, request *protocol.SetRootKey) (*protocol.Empty, error) {
	// Volumes that were refused for lack of the key cannot register their present addresses.
	if s.missingRootKey.Load() == nil {
		if err := s.WaitForLease(ctx); err != nil {
			return nil, err
		}
	}
	// Changes that a restore or a rollback has undone may have set this key, and retired its first data keys.
	mayHaveHadKey := s.Store.GetEncryptionStatus().IsRestored || s.missingRootKey.Load() != nil
	if mayHaveHadKey && s.Store.GetClusterVersion() >= protocol.ClusterVersion2 {
		request.Generation = s.Store.SelectUnusedGeneration()
	}
	_, err := s.Proposer.Apply(ctx, &protocol.Command{Operation: &protocol.Command_SetRootKey{SetRootKey: request}})
	return &protocol.Empty{}, err
}

// RotateDataKey serves protocol.MethodRotateDataKey.
func (s *Service) RotateDataKey(ctx context.Context, request *protocol.RotateDataKey) (*protocol.Empty, error) {
	rotation := &protocol.Command_RotateDataKey{RotateDataKey: request}
	return &protocol.Empty{}, s.ChangeSetting(ctx, &protocol.Command{Operation: rotation})
}
