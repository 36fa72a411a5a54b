package chunkio

import (
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/base/scheduling"
	"github.com/zalvora/zalstore/internal/protocol"
)

// changeKey encrypts the payload again. key is nil if the cluster does not encrypt.
func (w *chunkWrite) changeKey(key *chunkcipher.DataKey) error {
	plaintext := buffer.Get(w.payload.Len())
	copy(plaintext.Bytes(), w.payload.Bytes()) // An earlier transaction may still be sending w.payload.
	if w.key != nil {
		if err := w.key.Decrypt(w.seal.GetHeader(), plaintext.Len(), w.seal, 0, plaintext.Bytes()); err != nil {
			plaintext.Release()
			return err
		}
	}
	w.payload.Release()
	w.preparePayload(plaintext, key)
	return nil
}

// preparePayload sets what the transactions stage. It takes over the reference to plaintext, and encrypts in place
// unless the cache or a digest has another. A second buffer would double the memory of parts that arrive together.
func (w *chunkWrite) preparePayload(plaintext *buffer.Buffer, key *chunkcipher.DataKey) {
	scheduling.YieldBefore(plaintext.Len())
	w.payload, w.seal, w.key = plaintext, nil, key
	if key != nil && !plaintext.IsShared() {
		w.seal = key.Encrypt(plaintext.Bytes(), plaintext.Bytes())
		plaintext.MarkCiphertext()
	} else if key != nil {
		w.payload = buffer.GetCiphertext(plaintext.Len())
		w.seal = key.Encrypt(w.payload.Bytes(), plaintext.Bytes())
		plaintext.Release()
	}
	w.description.Size, w.description.Encryption = uint32(w.payload.Len()), w.seal.GetHeader()
	w.description.Checksum = protocol.ComputeCRC32C(protocol.NewBlockChecksums(w.payload.Bytes(), w.seal))
}

// openBlocks verifies the content of blocks, and decrypts it in place if it is ciphertext. The tags then replace the
// checksums, and only the owner row selects the chunk key.
func openBlocks(blocks BlockRange, table protocol.BlockChecksums, content *buffer.Buffer) error {
	chunk, firstBlock := blocks.Chunk, blocks.Start/protocol.BlockBytes
	if len(chunk.Encryption) == 0 {
		return protocol.VerifyBlocks(chunk.Checksum, table, firstBlock, content.Bytes())
	}
	size := int(chunk.Size)
	if err := blocks.DataKey.DecryptBuffer(chunk.Encryption, size, table.GetSeal(size), firstBlock, content); err != nil {
		return protocol.WithCode(protocol.Code_REPLICA_CORRUPT, err)
	}
	return nil
}
