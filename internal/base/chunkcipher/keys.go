package chunkcipher

import (
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"sync"
)

// KeyBytes is the size of a root key, a data key and a chunk key.
const KeyBytes = 32

// The labels separate the derivations. None is a prefix of another.
const (
	rootKeyHashLabel = "zalstore root key hash v1"
	dataKeyLabel     = "zalstore data key v1"
	chunkKeyLabel    = "zalstore chunk key v1"
	signatureLabel   = "zalstore signature v1"
)

// RootKeyHash identifies a root key and reveals nothing about it. 0 means none.
type RootKeyHash uint64

// String returns the 16 hexadecimal digits that operators see.
func (h RootKeyHash) String() string {
	return fmt.Sprintf("%016x", uint64(h))
}

// KeyID identifies a data key.
type KeyID struct {
	RootKeyHash RootKeyHash
	// Generation starts at 1 and rises with each rotation.
	Generation uint32
}

const keyIDBytes = 12

// String returns the ID as "HASH.GENERATION".
func (id KeyID) String() string {
	return fmt.Sprintf("%v.%d", id.RootKeyHash, id.Generation)
}

func (id KeyID) appendTo(encoded []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(encoded, uint64(id.RootKeyHash)), id.Generation)
}

// secret is uniformly random key material. It is behind a function, so that no formatter or encoder can print it.
type secret func() []byte

func newSecret(name string, material []byte) (secret, error) {
	if len(material) != KeyBytes {
		return nil, fmt.Errorf("%s has %d bytes, expected %d", name, len(material), KeyBytes)
	}
	stored := [KeyBytes]byte(material)
	return func() []byte { return stored[:] }, nil
}

func (s secret) deriveKey(label string, context []byte) []byte {
	return mustSucceed(hkdf.Expand(sha256.New, s(), label+string(context), KeyBytes))
}

// mustSucceed is for library calls that fail only with sizes other than the constant ones of this package.
func mustSucceed[Result any](result Result, err error) Result {
	if err != nil {
		panic(err)
	}
	return result
}

// RootKey is a cluster's one secret from which all data keys are derived. Only operators and coordinators have it.
type RootKey struct {
	secret secret
	// derivers pools *keyDeriver.
	derivers *sync.Pool
}

// GenerateRootKey returns a random root key.
func GenerateRootKey() *RootKey {
	material := make([]byte, KeyBytes)
	mustSucceed(rand.Read(material))
	return mustSucceed(NewRootKey(material))
}

// NewRootKey returns the root key with a copy of material.
func NewRootKey(material []byte) (*RootKey, error) {
	secret, err := newSecret("root key", material)
	if err != nil {
		return nil, err
	}
	return &RootKey{secret: secret, derivers: secret.newDeriverPool()}, nil
}

// GetMaterial returns the secret bytes, which the caller must not modify.
func (k *RootKey) GetMaterial() []byte {
	return k.secret()
}

// ComputeHash returns the key's hash, which is never 0.
func (k *RootKey) ComputeHash() RootKeyHash {
	return RootKeyHash(max(binary.BigEndian.Uint64(k.secret.deriveKey(rootKeyHashLabel, nil)), 1))
}

// SignMessage returns an authentication code of message, which is never 0.
func (k *RootKey) SignMessage(message []byte) uint64 {
	deriver := k.derivers.Get().(*keyDeriver)
	defer k.derivers.Put(deriver)
	return max(binary.BigEndian.Uint64(deriver.deriveKey(signatureLabel, message)), 1)
}

// DeriveDataKey returns the data key of generation.
func (k *RootKey) DeriveDataKey(generation uint32) *DataKey {
	id := KeyID{RootKeyHash: k.ComputeHash(), Generation: generation}
	return mustSucceed(NewDataKey(id, k.secret.deriveKey(dataKeyLabel, id.appendTo(nil))))
}

// DataKey encrypts and decrypts chunks. It reveals neither the root key nor another data key, and is safe for
// concurrent use.
type DataKey struct {
	id     KeyID
	secret secret
	// derivers pools *keyDeriver.
	derivers *sync.Pool
}

// NewDataKey returns the data key with a copy of material.
func NewDataKey(id KeyID, material []byte) (*DataKey, error) {
	secret, err := newSecret("data key", material)
	if err != nil {
		return nil, err
	}
	return &DataKey{id: id, secret: secret, derivers: secret.newDeriverPool()}, nil
}

func (s secret) newDeriverPool() *sync.Pool {
	return &sync.Pool{New: func() any { return &keyDeriver{mac: hmac.New(sha256.New, s())} }}
}

// keyDeriver computes secret.deriveKey with an HMAC that is keyed only once. That halves the hashing, and allocates
// nothing.
type keyDeriver struct {
	mac   hash.Hash
	input []byte
	key   [KeyBytes]byte
}

// deriveKey returns the first block of HKDF-Expand (RFC 5869, 2.3), which is valid until the next call.
func (d *keyDeriver) deriveKey(label string, context []byte) []byte {
	const blockNumber = 1
	d.input = append(append(append(d.input[:0], label...), context...), blockNumber)
	d.mac.Reset()
	d.mac.Write(d.input)
	return d.mac.Sum(d.key[:0])
}

// GetID returns the key's ID.
func (k *DataKey) GetID() KeyID {
	return k.id
}

// GetMaterial returns the secret bytes, which the caller must not modify.
func (k *DataKey) GetMaterial() []byte {
	return k.secret()
}
