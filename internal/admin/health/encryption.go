package health

import (
	"fmt"

	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/protocol"
)

// EncryptionReport describes the cluster's keys (R25). A key that does not exist is empty.
type EncryptionReport struct {
	RootKey           string `json:"root_key_hash"`
	DataKeyGeneration uint32 `json:"data_key_generation"`
	IsBackedUp        bool   `json:"backed_up"`
	// MissingRootKey is needed by a volume that the cluster refuses.
	MissingRootKey string `json:"missing_root_key_hash"`
}

// NewEncryptionReport interprets status, which may be nil.
func NewEncryptionReport(status *protocol.EncryptionStatus) EncryptionReport {
	formatHash := func(hash uint64) string {
		if hash == 0 {
			return ""
		}
		return chunkcipher.RootKeyHash(hash).String()
	}
	return EncryptionReport{
		RootKey: formatHash(status.GetRootKeyHash()), DataKeyGeneration: status.GetGeneration(),
		IsBackedUp: status.GetIsBackedUp(), MissingRootKey: formatHash(status.GetMissingRootKeyHash()),
	}
}

// NoRootKeyMessage names the remedy for a cluster without a root key.
const NoRootKeyMessage = "the cluster has no root key and refuses puts; run 'zalstore cluster-version raise'"

// FormatMissingRootKey names the remedies for a cluster that lacks the root key with hash.
func FormatMissingRootKey(hash string) string {
	return fmt.Sprintf("volumes are refused because the cluster lacks root key %s: restore a later backup, or run "+
		"'zalstore cluster-version raise --root-key-file FILE'; if the key is lost for good, start them with "+
		"--lost-root-key %[1]s", hash)
}

func describeMissingRootKey(r *Report) string {
	if r.Encryption.MissingRootKey == "" {
		return ""
	}
	return FormatMissingRootKey(r.Encryption.MissingRootKey)
}

func describeUnsavedRootKey(r *Report) string {
	if r.Encryption.RootKey == "" || r.Encryption.IsBackedUp {
		return ""
	}
	return "no backup holds the root key, without which no object can be decrypted; run 'zalstore backup'"
}
