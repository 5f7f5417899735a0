package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"os"
)

// bbolt trusts its pages: a wrong offset can crash a goroutine of its own, and a wrong page number can send it in circles.
// It also falls back to the previous transaction, unasked, if the newer meta page is damaged.
// So before it sees a file, this walks the pages with every bound checked. The layout is bbolt's version 2.
const (
	pageSize    = 4096
	pageHeader  = 16 // id, flags, count, overflow
	elementSize = 16 // branch: offset, key size, child; leaf: flags, offset, key size, value size
	bucketSize  = 16 // root page, sequence; the page follows if it is inline
	metaSummed  = 56 // the bytes of a meta page that its checksum covers

	branchPage, leafPage = 1, 2
	bucketElement        = 1
)

var errShape = fmt.Errorf("%w: its pages do not form a tree", ErrCorrupt)

var native = binary.NativeEndian

type shape struct {
	file *os.File
	seen []bool // by page
}

func checkShape(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	// The tree is read in no order, which is slow until the file is in the page cache.
	if _, err := io.Copy(io.Discard, file); err != nil {
		return err
	}
	if err = (&shape{file: file}).check(); errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: it is cut short", ErrCorrupt)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func (s *shape) check() error {
	pages := make([]byte, 2*pageSize)
	if _, err := s.file.ReadAt(pages, 0); err != nil {
		return err
	}
	var newest []byte
	for _, meta := range [][]byte{pages[pageHeader:], pages[pageSize+pageHeader:]} {
		sum := fnv.New64a()
		if sum.Write(meta[:metaSummed]); sum.Sum64() != native.Uint64(meta[metaSummed:]) {
			return fmt.Errorf("%w: a meta page fails its checksum", ErrCorrupt)
		}
		if newest == nil || native.Uint64(meta[48:]) > native.Uint64(newest[48:]) {
			newest = meta
		}
	}
	root, count := native.Uint64(newest[16:]), native.Uint64(newest[40:])
	if info, err := s.file.Stat(); err != nil {
		return err
	} else if uint64(info.Size())/pageSize < count {
		return io.EOF
	}
	s.seen = make([]bool, count)
	return s.walk(root, nil, bucketElement)
}

// walk checks the tree under a page. It must start with the key first, unless that is nil, and its leaves' elements must have these flags.
func (s *shape) walk(id uint64, first []byte, flags uint32) error {
	page, err := s.read(id)
	if err != nil {
		return err
	}
	return s.elements(page, first, flags)
}

func (s *shape) read(id uint64) ([]byte, error) {
	if id < 2 || id >= uint64(len(s.seen)) {
		return nil, errShape
	}
	header := make([]byte, pageHeader)
	if _, err := s.file.ReadAt(header, int64(id)*pageSize); err != nil {
		return nil, err
	}
	end := id + 1 + uint64(native.Uint32(header[12:]))
	if native.Uint64(header) != id || end > uint64(len(s.seen)) {
		return nil, errShape
	}
	for i := id; i < end; i++ {
		if s.seen[i] {
			return nil, errShape
		}
		s.seen[i] = true
	}
	page := make([]byte, (end-id)*pageSize)
	_, err := s.file.ReadAt(page, int64(id)*pageSize)
	return page, err
}

func (s *shape) elements(page, first []byte, flags uint32) error {
	kind, count := native.Uint16(page[8:]), int(native.Uint16(page[10:]))
	if kind != branchPage && kind != leafPage || pageHeader+count*elementSize > len(page) || count == 0 && (first != nil || kind == branchPage) {
		return errShape
	}
	for i := range count {
		e := page[pageHeader+i*elementSize:]
		word := func(n int) int { return int(native.Uint32(e[4*n:])) }
		start, keySize, valueSize := word(0), word(1), 0
		if kind == leafPage {
			start, keySize, valueSize = word(1), word(2), word(3)
		}
		if start+keySize+valueSize > len(e) || i == 0 && first != nil && !bytes.Equal(e[start:][:keySize], first) {
			return errShape
		}
		var err error
		switch {
		case kind == branchPage:
			err = s.walk(native.Uint64(e[8:]), e[start:][:keySize], flags)
		case word(0) != int(flags):
			err = errShape
		case flags == bucketElement:
			err = s.bucket(e[start+keySize:][:valueSize])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *shape) bucket(value []byte) error {
	switch {
	case len(value) >= bucketSize && native.Uint64(value) != 0:
		return s.walk(native.Uint64(value), nil, 0)
	case len(value) >= bucketSize+pageHeader:
		return s.elements(value[bucketSize:], nil, 0)
	}
	return errShape
}
