package chunkcipher

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/buffer"
)

func newRandomBytes(size int) []byte {
	data := make([]byte, size)
	mustSucceed(rand.Read(data))
	return data
}

func TestEveryBlockRangeDecrypts(t *testing.T) {
	key := GenerateRootKey().DeriveDataKey(1)
	for _, size := range []int{
		16, BlockBytes - 1, BlockBytes, BlockBytes + 1, BlockBytes + TagBytes - 1, BlockBytes + TagBytes, 3*BlockBytes + 5,
	} {
		for _, isInPlace := range []bool{false, true} {
			expected := newRandomBytes(size)
			plaintext, ciphertext := slices.Clone(expected), make([]byte, size)
			if isInPlace {
				ciphertext = plaintext
			}
			seal := key.Encrypt(ciphertext, plaintext)
			require.False(t, bytes.Equal(expected, ciphertext))
			require.True(t, isInPlace || bytes.Equal(expected, plaintext))
			for first := range CountBlocks(size) {
				for last := first; last < CountBlocks(size); last++ {
					start, end := first*BlockBytes, min((last+1)*BlockBytes, size)
					actual := slices.Clone(ciphertext)
					require.NoError(t, key.Decrypt(seal.GetHeader(), size, seal, first, actual[start:end]))
					require.True(t, bytes.Equal(slices.Concat(ciphertext[:start], expected[start:end], ciphertext[end:]), actual))
				}
			}
		}
	}
}

func TestDecryptBufferRestoresItsSpareCapacity(t *testing.T) {
	const size = BlockBytes + 100
	key, plaintext, ciphertext := GenerateRootKey().DeriveDataKey(1), newRandomBytes(size), make([]byte, size)
	seal := key.Encrypt(ciphertext, plaintext)
	for _, spareBytes := range []int{0, TagBytes - 1, TagBytes, 1000} {
		spare := newRandomBytes(spareBytes)
		storage := slices.Clip(slices.Concat(ciphertext, spare))
		require.NoError(t, key.DecryptBuffer(seal.GetHeader(), size, seal, 0, buffer.Wrap(storage[:size])))
		require.True(t, bytes.Equal(slices.Concat(plaintext, spare), storage))
	}
}

func TestTamperingIsDetected(t *testing.T) {
	const size = 3 * BlockBytes
	key, plaintext := GenerateRootKey().DeriveDataKey(1), newRandomBytes(size)
	type input struct {
		chunkBytes, firstBlock int
		seal                   Seal
		blocks                 []byte
	}
	encrypt := func() input {
		blocks := make([]byte, size)
		return input{chunkBytes: size, seal: key.Encrypt(blocks, plaintext), blocks: blocks}
	}
	for name, tamper := range map[string]func(*input){
		"altered first byte": func(in *input) { in.blocks[0] ^= 1 },
		"altered last byte":  func(in *input) { in.blocks[size-1] ^= 1 },
		"altered tag":        func(in *input) { in.seal.getTag(1)[0] ^= 1 },
		"swapped blocks with their tags": func(in *input) {
			in.blocks = slices.Concat(in.blocks[BlockBytes:2*BlockBytes], in.blocks[:BlockBytes], in.blocks[2*BlockBytes:])
			in.seal = slices.Concat(in.seal[:HeaderBytes], in.seal.getTag(1), in.seal.getTag(0), in.seal.getTag(2))
		},
		"other position":  func(in *input) { in.firstBlock, in.blocks = 1, in.blocks[:BlockBytes] },
		"past the end":    func(in *input) { in.firstBlock = 1 },
		"truncated block": func(in *input) { in.blocks = in.blocks[:size-1] },
		"truncated seal":  func(in *input) { in.seal = in.seal[:len(in.seal)-1] },
		"no seal":         func(in *input) { in.seal = nil },
		"truncated chunk": func(in *input) {
			*in = input{chunkBytes: BlockBytes, seal: in.seal[:HeaderBytes+TagBytes], blocks: in.blocks[:BlockBytes]}
		},
		"other encryption of the same content": func(in *input) { *in = encrypt() },
	} {
		in := encrypt()
		header := slices.Clone(in.seal.GetHeader())
		tamper(&in)
		require.ErrorIs(t, key.Decrypt(header, in.chunkBytes, in.seal, in.firstBlock, in.blocks), ErrNotAuthentic, name)
	}
}

func TestOtherKeyOrAlgorithmIsNotDamage(t *testing.T) {
	root, data := GenerateRootKey(), newRandomBytes(1)
	seal := root.DeriveDataKey(1).Encrypt(data, data)
	for _, key := range []*DataKey{root.DeriveDataKey(2), GenerateRootKey().DeriveDataKey(1)} {
		err := key.Decrypt(seal.GetHeader(), 1, seal, 0, data)
		require.ErrorContains(t, err, "is encrypted with data key")
		require.NotErrorIs(t, err, ErrNotAuthentic)
	}
	seal[0] = 2
	err := root.DeriveDataKey(1).Decrypt(seal.GetHeader(), 1, seal, 0, data)
	require.ErrorContains(t, err, "encryption algorithm 2")
	require.NotErrorIs(t, err, ErrNotAuthentic)
}

// The expected values come from an independent implementation, on Python's hmac module and OpenSSL's AES-GCM.
func TestFormatIsStable(t *testing.T) {
	key := mustSucceed(NewRootKey(bytes.Repeat([]byte{1}, KeyBytes))).DeriveDataKey(2)
	data := bytes.Repeat([]byte{4}, BlockBytes+100)
	seal := key.encryptWithSalt(data, data, [saltBytes]byte(bytes.Repeat([]byte{3}, saltBytes)))
	require.Equal(t, "017ff3e97e83f876d70000000203030303030303030303030303030303", hex.EncodeToString(seal.GetHeader()))
	require.Equal(t, "8c7233adcfc495a459356448bb3068ec7561394e73d669a5884ac1dcbd047f66",
		hex.EncodeToString(seal[HeaderBytes:]))
	require.Equal(t, "69b2eb6ea6406d9bfc43ef52eda4ccc2402b99bba2718d2aa252c774ff6ae50a",
		fmt.Sprintf("%x", sha256.Sum256(data)))
}

func BenchmarkCipher(b *testing.B) {
	key := GenerateRootKey().DeriveDataKey(1)
	for _, size := range []int{4_000, 400_000} {
		plaintext, ciphertext := newRandomBytes(size), make([]byte, size)
		b.Run(fmt.Sprintf("Encrypt/%d", size), func(b *testing.B) {
			for b.Loop() {
				key.Encrypt(ciphertext, plaintext)
			}
		})
		b.Run(fmt.Sprintf("CopyAndDecrypt/%d", size), func(b *testing.B) {
			seal := key.Encrypt(ciphertext, plaintext)
			for b.Loop() {
				copy(plaintext, ciphertext)
				if err := key.Decrypt(seal.GetHeader(), size, seal, 0, plaintext); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
