package kv

import (
	"bytes"
	"sort"
)

// scout goes ahead of bbolt through a transaction's tree, and checks each page before bbolt reads it.
// bbolt trusts its pages: a wrong count or key hides records, and a wrong page number can send it in circles.
// A transaction's changes do not alter the tree until it commits.
type scout struct {
	tree
	pages   map[uint64]page // those checked
	thinned map[uint64]leaf // the leaves that the transaction has deleted from, each with one up to which all are
	large   bool            // it has met a page whose checksum leaves out values
}

// leaf is a page that holds the keys from first up to, but not including, next. They are nil at the ends of the file.
type leaf struct {
	id          uint64
	first, next []byte
}

func (s *scout) page(id uint64) page {
	p, ok := s.pages[id]
	if !ok {
		p = s.checked(id)
		s.pages[id], s.large = p, s.large || len(p) > pageSize
	}
	return p
}

// recheck finds damage that came while the pages were in use.
func (s *scout) recheck() {
	for id := range s.pages {
		s.checked(id)
	}
}

// descend checks the way to a leaf, through the last child of each branch whose key is not past.
// If wide is set, it checks the siblings of each page too.
func (s *scout) descend(past func(key []byte) bool, wide bool) (l leaf) {
	l.id, _, _ = s.page(s.root).bucket()
	for l.id != 0 {
		p := s.page(l.id)
		if p.leaf() {
			break
		}
		count := p.count()
		i := sort.Search(count-1, func(i int) bool { return past(p.key(i + 1)) })
		if i > 0 {
			if l.first = p.key(i); wide {
				s.page(p.child(i - 1))
			}
		}
		if i+1 < count {
			if l.next = p.key(i + 1); wide {
				s.page(p.child(i + 1))
			}
		}
		l.id = p.child(i)
	}
	return l
}

func above(key []byte) func([]byte) bool {
	return func(k []byte) bool { return bytes.Compare(k, key) > 0 }
}

// reach prepares for reading or setting a key.
func (s *scout) reach(key []byte) leaf { return s.descend(above(key), false) }

// thin prepares for deleting a key, after which bbolt may merge pages with their siblings.
func (s *scout) thin(key []byte) {
	l := s.descend(above(key), true)
	if _, known := s.thinned[l.id]; !known {
		s.thinned[l.id] = l
	}
}

// after prepares for stepping up from key, and from every key below limit. limit is nil if that is all of them.
func (s *scout) after(key []byte) (limit []byte) {
	var passed []uint64
	last := s.reach(key)
	for last.next != nil {
		l := s.reach(last.next)
		end, thinned := s.thinned[l.id]
		if !thinned {
			limit = l.first
			break
		}
		passed, last = append(passed, l.id), end
	}
	for _, id := range passed { // so that no row of thinned leaves is walked twice
		s.thinned[id] = last
	}
	return limit
}

// before prepares for stepping down from key, and from every key that is not below limit.
func (s *scout) before(key []byte) (limit []byte) {
	if limit = s.reach(key).first; limit != nil {
		s.descend(func(k []byte) bool { return bytes.Compare(k, limit) >= 0 }, false)
	}
	return limit
}
