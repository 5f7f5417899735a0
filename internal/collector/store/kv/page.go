package kv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"hash/fnv"
	"io"
	"os"
	"syscall"
	"unsafe"

	bolt "go.etcd.io/bbolt"
)

// The layout is bbolt's version 2.
const (
	pageSize    = 4096
	pageHeader  = 16 // id, flags, count, overflow
	elementSize = 16 // branch: offset, key size, child; leaf: flags, offset, key size, value size
	bucketSize  = 16 // top page, sequence; the page follows if it is inline
	metaSummed  = 56 // the bytes of a meta page that its checksum covers

	branchPage, leafPage = 1, 2
	bucketElement        = 1
)

const errShape = damage("its pages do not form a tree")

var (
	native     = binary.NativeEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// soundMetas counts the two meta pages that pass their checksums.
func soundMetas(file *os.File) (n int, err error) {
	var pages [pageSize + pageHeader + metaSummed + 8]byte
	if _, err := file.ReadAt(pages[:], 0); err != nil {
		return 0, unreadable(err)
	}
	for _, meta := range [][]byte{pages[pageHeader:], pages[pageSize+pageHeader:]} {
		sum := fnv.New64a()
		if sum.Write(meta[:metaSummed]); sum.Sum64() == native.Uint64(meta[metaSummed:]) {
			n++
		}
	}
	return n, nil
}

// unreadable marks a read's error as ErrCorrupt if it says that the data is gone.
func unreadable(err error) error {
	switch {
	case errors.Is(err, io.EOF):
		return fmt.Errorf("%w: it is cut short", ErrCorrupt)
	case errors.Is(err, syscall.EIO), errors.Is(err, syscall.EBADMSG), errors.Is(err, syscall.EUCLEAN):
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

// mapped is the file as a transaction found it. Its methods, and those of page, check every bound.
type mapped []byte

// mappingOf is valid until tx commits or ends.
func mappingOf(tx *bolt.Tx) mapped {
	return unsafe.Slice(*(**byte)(unsafe.Pointer(&tx.DB().Info().Data)), tx.Size())
}

func (m mapped) page(id uint64) page {
	count := uint64(len(m) / pageSize)
	if id < 2 || id >= count {
		panic(errShape)
	}
	p := m[id*pageSize:]
	length := 1 + uint64(native.Uint32(p[12:]))
	if native.Uint64(p) != id || id+length > count {
		panic(errShape)
	}
	return page(p[:length*pageSize])
}

// page is a branch or a leaf, with the pages that it overflows into.
type page []byte

func (p page) leaf() bool { return native.Uint16(p[8:]) == leafPage }

func (p page) count() int {
	n := int(native.Uint16(p[10:]))
	if !p.leaf() && (native.Uint16(p[8:]) != branchPage || n == 0) || pageHeader+n*elementSize > len(p) {
		panic(errShape)
	}
	return n
}

// element returns a key and, of a leaf, its value.
func (p page) element(i int) (key, value []byte) {
	e := p[pageHeader+i*elementSize:]
	word := func(n int) int { return int(native.Uint32(e[4*n:])) }
	start, keySize, valueSize := word(0), word(1), 0
	if p.leaf() {
		start, keySize, valueSize = word(1), word(2), word(3)
	}
	if start+keySize+valueSize > len(e) {
		panic(errShape)
	}
	return e[start:][:keySize], e[start+keySize:][:valueSize]
}

func (p page) key(i int) []byte {
	key, _ := p.element(i)
	return key
}

func (p page) flags(i int) uint32 { return native.Uint32(p[pageHeader+i*elementSize:]) }
func (p page) child(i int) uint64 { return native.Uint64(p[pageHeader+i*elementSize+8:]) }

// bucket reads the file's root page. The records are under the page top, or if that is 0, in the leaf inline.
func (p page) bucket() (top uint64, inline page, sum uint64) {
	if len(p) != pageSize || !p.leaf() || p.count() != 1 || p.flags(0) != bucketElement {
		panic(errShape)
	}
	_, value := p.element(0)
	if len(value) < bucketSize {
		panic(errShape)
	}
	top, inline, sum = native.Uint64(value), value[bucketSize:], native.Uint64(value[8:])
	if top == 0 && (len(inline) < pageHeader || !inline.leaf()) {
		panic(errShape)
	}
	return top, inline, sum
}

// checksum covers all that decides which records are found. It leaves out large values, which have checksums of their own.
func (p page) checksum() uint32 {
	if len(p) == pageSize {
		return crc32.Checksum(p, castagnoli)
	}
	sum := crc32.Checksum(p[:pageHeader+p.count()*elementSize], castagnoli)
	for i := range p.count() {
		key, value := p.element(i)
		sum = crc32.Update(sum, castagnoli, key[:len(key)+min(len(value), sumSize)])
	}
	return sum
}
