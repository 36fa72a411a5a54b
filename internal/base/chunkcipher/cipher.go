package chunkcipher

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/zalvora/zalstore/internal/base/buffer"
)

// BlockBytes is the unit of encryption. Only a chunk's last block may be shorter.
const BlockBytes = 64 << 10

// CountBlocks returns the number of blocks in a chunk of size bytes.
func CountBlocks(size int) int {
	return (size + BlockBytes - 1) / BlockBytes
}

// ErrNotAuthentic is wrapped by the error about ciphertext or tags that are not those of the chunk.
var ErrNotAuthentic = errors.New("ciphertext is not authentic")

// blockCipher is the cipher of one chunk.
type blockCipher struct {
	aead  cipher.AEAD
	nonce [12]byte
}

func (k *DataKey) newBlockCipher(header Header, chunkBytes int) *blockCipher {
	deriver := k.derivers.Get().(*keyDeriver)
	defer k.derivers.Put(deriver)
	block := mustSucceed(aes.NewCipher(deriver.deriveKey(chunkKeyLabel, header)))
	result := &blockCipher{aead: mustSucceed(cipher.NewGCM(block))}
	binary.BigEndian.PutUint64(result.nonce[:], uint64(chunkBytes))
	return result
}

func (c *blockCipher) getNonce(blockIndex int) []byte {
	binary.BigEndian.PutUint32(c.nonce[8:], uint32(blockIndex))
	return c.nonce[:]
}

// Encrypt writes the encryption of a whole chunk, under a new salt, to ciphertext. That has the length of plaintext,
// and is either the same memory or does not overlap it.
func (k *DataKey) Encrypt(ciphertext, plaintext []byte) Seal {
	var salt [saltBytes]byte
	mustSucceed(rand.Read(salt[:]))
	return k.encryptWithSalt(ciphertext, plaintext, salt)
}

func (k *DataKey) encryptWithSalt(ciphertext, plaintext []byte, salt [saltBytes]byte) Seal {
	size := len(plaintext)
	if len(ciphertext) != size {
		panic(fmt.Sprintf("ciphertext has %d bytes, expected %d", len(ciphertext), size))
	}
	seal := append(make([]byte, 0, ComputeSealBytes(size)), algorithmAES256GCM)
	seal = append(k.id.appendTo(seal), salt[:]...)
	c := k.newBlockCipher(seal, size)
	for index := range CountBlocks(size) {
		start := index * BlockBytes
		tag := c.encryptBlock(index, ciphertext[start:], plaintext[start:min(start+BlockBytes, size)])
		seal = append(seal, tag[:]...)
	}
	return seal
}

// encryptBlock writes to the start of destination. cipher.AEAD puts the tag behind the block, so those bytes of
// destination are restored afterwards. If it has too few, the block passes through a temporary buffer.
func (c *blockCipher) encryptBlock(index int, destination, plaintext []byte) (tag [TagBytes]byte) {
	size := len(plaintext)
	if len(destination) >= size+TagBytes {
		following := (*[TagBytes]byte)(destination[size:])
		saved := *following
		c.aead.Seal(destination[:0], c.getNonce(index), plaintext, nil)
		tag, *following = *following, saved
		return tag
	}
	temporary := buffer.Get(size + TagBytes)
	defer temporary.Release()
	sealed := c.aead.Seal(temporary.Bytes()[:0], c.getNonce(index), plaintext, nil)
	copy(destination, sealed[:size])
	return [TagBytes]byte(sealed[size:])
}

// Decrypt verifies and decrypts blocks in place. They are whole blocks of a chunk, from firstBlock on.
//
// header and chunkBytes come from a trusted source, and the caller checks that it has received as many blocks as it
// requested. seal and blocks need no trust. After an error, the content of blocks is undefined.
func (k *DataKey) Decrypt(header Header, chunkBytes int, seal Seal, firstBlock int, blocks []byte) error {
	return k.decrypt(header, chunkBytes, seal, firstBlock, slices.Clip(blocks))
}

// DecryptBuffer is Decrypt for the content of a buffer to which the caller has the only reference. It saves a copy of
// the last block if the buffer has spare capacity.
func (k *DataKey) DecryptBuffer(header Header, chunkBytes int, seal Seal, firstBlock int, blocks *buffer.Buffer) error {
	return k.decrypt(header, chunkBytes, seal, firstBlock, blocks.Bytes())
}

// decrypt may change the spare capacity of blocks temporarily.
func (k *DataKey) decrypt(header Header, chunkBytes int, seal Seal, firstBlock int, blocks []byte) error {
	if id, err := header.ParseKeyID(); err != nil {
		return err
	} else if id != k.id {
		return fmt.Errorf("chunk is encrypted with data key %v, not %v", id, k.id)
	}
	end := firstBlock*BlockBytes + len(blocks)
	if len(seal) != ComputeSealBytes(chunkBytes) || end > chunkBytes || end < chunkBytes && end%BlockBytes != 0 {
		return fmt.Errorf("%w: blocks that end at byte %d and a seal of %d bytes do not fit a chunk of %d",
			ErrNotAuthentic, end, len(seal), chunkBytes)
	}
	c := k.newBlockCipher(header, chunkBytes)
	for index := firstBlock; len(blocks) > 0; index++ {
		size := min(len(blocks), BlockBytes)
		if c.decryptBlock(index, blocks, size, seal.getTag(index)) != nil {
			return fmt.Errorf("%w: the tag of block %d does not match", ErrNotAuthentic, index)
		}
		blocks = blocks[size:]
	}
	return nil
}

// decryptBlock decrypts blocks[:size]. It finds room for the tag as encryptBlock does.
func (c *blockCipher) decryptBlock(index int, blocks []byte, size int, tag []byte) error {
	sealed := blocks[:cap(blocks)]
	if len(sealed) >= size+TagBytes {
		saved := [TagBytes]byte(sealed[size:])
		defer copy(sealed[size:], saved[:])
	} else {
		temporary := buffer.Get(size + TagBytes)
		defer temporary.Release()
		sealed = temporary.Bytes()
		copy(sealed, blocks[:size])
	}
	copy(sealed[size:], tag)
	_, err := c.aead.Open(blocks[:0], c.getNonce(index), sealed[:size+TagBytes], nil)
	return err
}
