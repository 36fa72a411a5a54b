package consensus

import (
	"math"
	"sort"
	"sync"

	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/protocol/loghistory"
)

const (
	// compactedDigestCount is the number of entries before the start of the log whose digests stay in memory, in 16 MiB.
	compactedDigestCount = 4 << 20
	digestsPerBlock      = 1024
)

// digestBlock holds the low 32 bits of the checksums of consecutive entries of one term.
type digestBlock struct {
	term, firstIndex uint64
	checksums        []uint32
}

func (b *digestBlock) getEndIndex() uint64 {
	return b.firstIndex + uint64(len(b.checksums))
}

// appliedDigests holds the digests of the entries that the node has applied since it loaded its state, and of the last
// entry of that state. They outlast the entries, so that a member which needs a checkpoint can be compared first (R20).
type appliedDigests struct {
	mutex  sync.Mutex
	blocks []*digestBlock
	last   *consensuspb.EntryDigest
}

func (d *appliedDigests) removeAllDigests() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.blocks, d.last = nil, nil
}

// addDigest requires a higher index than that of the previous digest.
func (d *appliedDigests) addDigest(digest *consensuspb.EntryDigest) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.last == nil || d.last.Term != digest.Term || d.last.Index+1 != digest.Index || digest.Index%digestsPerBlock == 0 {
		d.blocks = append(d.blocks, &digestBlock{term: digest.Term, firstIndex: digest.Index})
	}
	block := d.blocks[len(d.blocks)-1]
	block.checksums, d.last = append(block.checksums, uint32(digest.Checksum)), digest
}

// trimDigests drops the blocks that end over compactedDigestCount entries before firstLogIndex.
func (d *appliedDigests) trimDigests(firstLogIndex uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for len(d.blocks) > 1 && d.blocks[0].getEndIndex()+compactedDigestCount <= firstLogIndex {
		d.blocks[0], d.blocks = nil, d.blocks[1:]
	}
}

// getLastDigest returns nil if the digest of the last applied entry is unknown.
func (d *appliedDigests) getLastDigest() *consensuspb.EntryDigest {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.last
}

// contradictsDigest reports whether the entry with the term and index of digest, which may be nil, had other content.
func (d *appliedDigests) contradictsDigest(digest *consensuspb.EntryDigest) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	index := digest.GetIndex()
	blockIndex := sort.Search(len(d.blocks), func(i int) bool { return d.blocks[i].getEndIndex() > index })
	if blockIndex == len(d.blocks) || index < d.blocks[blockIndex].firstIndex {
		return false
	}
	block := d.blocks[blockIndex]
	own := loghistory.Entry{Index: index, Term: block.term, Checksum: uint64(block.checksums[index-block.firstIndex])}
	return contradictsChecksum(own, digest, math.MaxUint32)
}
