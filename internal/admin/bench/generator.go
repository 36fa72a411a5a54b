package bench

import (
	"cmp"
	"context"
	"crypto/aes"
	"crypto/cipher"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/base/buffer"
)

// The numbers of concurrent requests outside a measurement.
const (
	setupWriteConcurrency      = 64
	smallSetupWriteConcurrency = 192
	verifyConcurrency          = 512
)

var (
	errWrongAnswer = errors.New("wrong answer")
	zeroBytes      [8 << 10]byte
)

// Generator drives a workload on keys of its own, so any number of generators can share a bucket.
type Generator struct {
	workload Workload
	stores   []Store
	// echo, if not nil, takes the place of stores.
	echo *EchoHandler
	// A cipher turns a sequence number into a key name and into incompressible content. That of the initial keys is
	// derived from the workload's KeySetName, if it has one. Otherwise both are random.
	initialCipher, laterCipher cipher.Block

	keys         keySet
	lastSequence atomic.Uint64
	writtenBytes atomic.Int64
}

// NewGenerator returns a generator that sends each request to a random one of stores.
func NewGenerator(workload Workload, stores []Store) (*Generator, error) {
	if err := workload.Validate(); err != nil {
		return nil, err
	}
	initialSeed := fmt.Sprint(cmp.Or(workload.KeySetName, cryptorand.Text()), "/",
		workload.KeyCount, workload.MeanBytes, workload.SizeSigma)
	return &Generator{
		workload: workload, stores: stores, initialCipher: newCipher(initialSeed), laterCipher: newCipher(cryptorand.Text()),
	}, nil
}

func newCipher(seed string) cipher.Block {
	digest := sha256.Sum256([]byte(seed))
	block, _ := aes.NewCipher(digest[:aes.BlockSize]) // It fails only for another length.
	return block
}

func (g *Generator) selectCipher(sequence uint64) cipher.Block {
	if sequence <= uint64(g.workload.KeyCount) {
		return g.initialCipher
	}
	return g.laterCipher
}

// VerifyKeys reads every key that the generator has written or deleted, and returns the first error or wrong answer.
func (g *Generator) VerifyKeys(ctx context.Context) error {
	return g.visitKeys(ctx, verifyConcurrency, func(ctx context.Context, w *worker, key *keyHistory) (int64, error) {
		return w.getKey(ctx, key)
	})
}

// DeleteKeys deletes every key whose first put was acknowledged.
func (g *Generator) DeleteKeys(ctx context.Context) error {
	return g.visitKeys(ctx, setupWriteConcurrency, func(ctx context.Context, w *worker, key *keyHistory) (int64, error) {
		return 0, w.deleteKey(ctx, key)
	})
}

func (g *Generator) visitKeys(
	ctx context.Context, concurrency int, visit func(context.Context, *worker, *keyHistory) (int64, error),
) error {
	keys := g.keys.listKeys()
	var claimedCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range min(concurrency, maxMeanBytes/g.workload.MeanBytes) {
		group.Go(func() error {
			w := g.newWorker()
			for count := claimedCount.Add(1); count <= int64(len(keys)) && ctx.Err() == nil; count = claimedCount.Add(1) {
				err := repeatWhileRefused(ctx, func() error {
					_, err := visit(ctx, w, keys[count-1])
					return err
				})
				if err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// formatKey returns a name of 44 bytes. By default, consecutive keys are far apart in the key order.
func (g *Generator) formatKey(key *keyHistory) string {
	var block [aes.BlockSize]byte
	binary.BigEndian.PutUint64(block[:], key.sequence)
	g.selectCipher(key.sequence).Encrypt(block[:], block[:])
	if g.workload.HasAscendingKeys {
		binary.BigEndian.PutUint64(block[:], key.sequence)
	}
	digits := hex.AppendEncode(make([]byte, 0, 2*aes.BlockSize), block[:])
	return "photos/" + string(digits[:8]) + "-" + string(digits[8:]) + ".jpg"
}

// generateContent fills content with the bytes of the put with the given sequence number, from offset on. It only
// writes: reading a new page first would make the kernel map it twice, and interrupt every core of the process the
// second time.
func (g *Generator) generateContent(content []byte, sequence uint64, offset int) {
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[:], sequence)
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(g.selectCipher(sequence), counter[:])
	skipped := counter[:offset%aes.BlockSize]
	stream.XORKeyStream(skipped, skipped)
	for piece := range slices.Chunk(content, len(zeroBytes)) {
		stream.XORKeyStream(piece, zeroBytes[:len(piece)])
	}
}

func (g *Generator) selectStore() Store {
	return g.stores[rand.IntN(len(g.stores))]
}

// selectKey prefers keys that exist, so that cheap "not found" answers do not inflate the rate.
func (g *Generator) selectKey(selectIndex func(keyCount int) int) *keyHistory {
	const maxAttempts = 3
	keys := g.keys.listKeys()
	for attempt := 1; ; attempt++ {
		key := keys[selectIndex(len(keys))]
		if g.workload.DeletePercent == 0 || attempt == maxAttempts || !key.isDeleted() {
			return key
		}
	}
}

// worker executes one operation at a time.
type worker struct {
	*Generator
	received fingerprintWriter
}

func (g *Generator) newWorker() *worker {
	return &worker{Generator: g, received: fingerprintWriter{hasher: xxh3.New()}}
}

type fingerprintWriter struct {
	hasher *xxh3.Hasher
	size   int64
}

func (w *fingerprintWriter) Write(data []byte) (int, error) {
	w.size += int64(len(data))
	return w.hasher.Write(data)
}

// executeOperation returns the number of payload bytes transferred.
func (w *worker) executeOperation(ctx context.Context, operation Operation) (int64, error) {
	switch {
	case w.echo != nil:
		return w.requestEcho(ctx)
	case operation == OperationGet && w.workload.RangeBytes > 0:
		return w.getRange(ctx, w.selectKey(w.workload.selectKeyIndex))
	case operation == OperationGet:
		return w.getKey(ctx, w.selectKey(w.workload.selectKeyIndex))
	case operation == OperationDelete:
		return 0, w.deleteKey(ctx, w.selectKey(rand.IntN))
	case rand.Float64()*100 < w.workload.OverwritePercent:
		return w.putKey(ctx, w.selectKey(w.workload.selectKeyIndex), w.lastSequence.Add(1))
	}
	key := &keyHistory{sequence: w.lastSequence.Add(1)}
	size, err := w.putKey(ctx, key, key.sequence)
	if err == nil {
		w.keys.addKeys(key)
	}
	return size, err
}

// beginPut returns the content with the given sequence number, which the caller releases, and records its write to key.
func (g *Generator) beginPut(key *keyHistory, sequence uint64) (content *buffer.Buffer, versionIndex int) {
	content = buffer.Get(g.workload.computeSize(sequence))
	g.generateContent(content.Bytes(), sequence, 0)
	return content, key.beginWrite(fingerprint{hash: xxh3.Hash(content.Bytes()), size: int64(content.Len())})
}

func (w *worker) putKey(ctx context.Context, key *keyHistory, sequence uint64) (int64, error) {
	content, versionIndex := w.beginPut(key, sequence)
	defer content.Release()
	size := int64(content.Len())
	w.writtenBytes.Add(size)
	if err := w.selectStore().Put(ctx, w.formatKey(key), content.Bytes()); err != nil {
		return 0, fmt.Errorf("put: %w", err)
	}
	key.endWrite(versionIndex)
	return size, nil
}

func (w *worker) getKey(ctx context.Context, key *keyHistory) (int64, error) {
	w.received.hasher.Reset()
	w.received.size = 0
	name, floor := w.formatKey(key), key.beginRead()
	isFound, err := w.selectStore().Get(ctx, name, &w.received)
	if err != nil {
		return 0, fmt.Errorf("get: %w", err)
	}
	var actual fingerprint
	if isFound {
		actual = fingerprint{hash: w.received.hasher.Sum64(), size: w.received.size}
	}
	if !key.verifyRead(floor, actual) {
		return 0, fmt.Errorf("%w for key %s: found %t with %d bytes, which is not a current version",
			errWrongAnswer, name, isFound, actual.size)
	}
	return actual.size, nil
}

func (w *worker) deleteKey(ctx context.Context, key *keyHistory) error {
	versionIndex := key.beginWrite(fingerprint{})
	if err := w.selectStore().Delete(ctx, w.formatKey(key)); err != nil {
		return fmt.Errorf("delete: %w", err)
	}
	key.endWrite(versionIndex)
	return nil
}
