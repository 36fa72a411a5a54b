package disktest

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/zalvora/zalstore/internal/base/disk"
)

// sectorBytes is the unit in which a power loss tears a page.
const sectorBytes = 512

// page is immutable once an inode holds it, so copies of a disk share their pages.
type page [disk.PageBytes]byte

var zeroPage page

// entryChange is an atomic change of a directory's entries. A nil inode removes the name.
type entryChange map[string]*inode

// inode is a file or a directory, in its visible state and in the state that is certain to survive a power loss.
type inode struct {
	size, durableSize int64
	// pages and durablePages map a page index to its content. A hole has no entry.
	pages, durablePages map[int64]*page
	dirtyPages          map[int64]struct{}
	// unreadablePages holds page indexes. Copies of a disk share it, so it is replaced and never modified.
	unreadablePages []int64
	lockHolder      *file

	children, durableChildren map[string]*inode
	unsyncedChanges           []entryChange
}

func newFile() *inode {
	return &inode{pages: map[int64]*page{}, durablePages: map[int64]*page{}, dirtyPages: map[int64]struct{}{}}
}

func newDirectory() *inode {
	return &inode{children: map[string]*inode{}, durableChildren: map[string]*inode{}}
}

func (n *inode) isDirectory() bool {
	return n.children != nil
}

func setOrDelete[Key comparable, Value any](entries map[Key]*Value, key Key, value *Value) {
	if value == nil {
		delete(entries, key)
	} else {
		entries[key] = value
	}
}

func applyChanges(entries map[string]*inode, changes ...entryChange) {
	for _, change := range changes {
		for name, node := range change {
			setOrDelete(entries, name, node)
		}
	}
}

func (n *inode) changeEntries(change entryChange) {
	applyChanges(n.children, change)
	n.unsyncedChanges = append(n.unsyncedChanges, change)
}

func getPage(pages map[int64]*page, index int64) *page {
	if content := pages[index]; content != nil {
		return content
	}
	return &zeroPage
}

func (n *inode) setPage(index int64, content *page) {
	setOrDelete(n.pages, index, content)
	n.dirtyPages[index] = struct{}{}
	n.setUnreadable(index, false)
}

func (n *inode) setUnreadable(index int64, isUnreadable bool) {
	n.unreadablePages = slices.DeleteFunc(slices.Clone(n.unreadablePages),
		func(other int64) bool { return other == index })
	if isUnreadable {
		n.unreadablePages = append(n.unreadablePages, index)
	}
}

func (n *inode) sync() {
	for index := range n.dirtyPages {
		setOrDelete(n.durablePages, index, n.pages[index])
	}
	clear(n.dirtyPages)
	n.durableSize = n.size
	applyChanges(n.durableChildren, n.unsyncedChanges...)
	n.unsyncedChanges = nil
}

// sumAllocatedBytes counts a file once for each of its hard links.
func (n *inode) sumAllocatedBytes() int64 {
	allocatedBytes := int64(len(n.pages)) * disk.PageBytes
	for _, child := range n.children {
		allocatedBytes += child.sumAllocatedBytes()
	}
	return allocatedBytes
}

// clone copies the tree below n. clones maps the inodes already copied, which preserves hard links.
func (n *inode) clone(clones map[*inode]*inode) *inode {
	if n == nil || clones[n] != nil {
		return clones[n]
	}
	result := &inode{
		size: n.size, durableSize: n.durableSize, unreadablePages: n.unreadablePages,
		pages: maps.Clone(n.pages), durablePages: maps.Clone(n.durablePages), dirtyPages: maps.Clone(n.dirtyPages),
	}
	clones[n] = result
	cloneEntries := func(entries map[string]*inode) map[string]*inode {
		entries = maps.Clone(entries)
		for name, child := range entries {
			entries[name] = child.clone(clones)
		}
		return entries
	}
	result.children, result.durableChildren = cloneEntries(n.children), cloneEntries(n.durableChildren)
	for _, change := range n.unsyncedChanges {
		result.unsyncedChanges = append(result.unsyncedChanges, cloneEntries(change))
	}
	return result
}

// losePower reduces the tree below n to its durable state plus, unless random is nil, a random part of the rest.
func (n *inode) losePower(random *rand.Rand) {
	if random != nil {
		applyChanges(n.durableChildren, n.unsyncedChanges[:random.IntN(len(n.unsyncedChanges)+1)]...)
		n.persistRandomPages(random)
	}
	n.size, n.pages, n.children = n.durableSize, maps.Clone(n.durablePages), maps.Clone(n.durableChildren)
	clear(n.dirtyPages)
	n.unsyncedChanges = nil
	n.truncate(n.size)
	n.sync()
	for _, name := range slices.Sorted(maps.Keys(n.children)) {
		n.children[name].losePower(random)
	}
}

func (n *inode) persistRandomPages(random *rand.Rand) {
	probability := []float64{0, 0.5, 0.9, 1}[random.IntN(4)]
	if random.Float64() < probability {
		n.durableSize = n.size
	}
	for _, index := range slices.Sorted(maps.Keys(n.dirtyPages)) {
		if random.Float64() < probability {
			setOrDelete(n.durablePages, index, n.pages[index])
		} else if random.Float64() < probability/2 {
			torn := *getPage(n.durablePages, index)
			copy(torn[:random.IntN(disk.PageBytes/sectorBytes)*sectorBytes], getPage(n.pages, index)[:])
			n.durablePages[index] = &torn
		}
	}
}

func (n *inode) truncate(size int64) {
	for index, content := range n.pages {
		if keptBytes := size - index*disk.PageBytes; keptBytes <= 0 {
			n.setPage(index, nil)
		} else if keptBytes < disk.PageBytes {
			shortened := *content
			clear(shortened[keptBytes:])
			n.setPage(index, &shortened)
		}
	}
	n.size = size
}
