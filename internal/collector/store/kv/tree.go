package kv

import (
	"bytes"
	"sync"
	"sync/atomic"
)

// tree is the pages of one commit.
type tree struct {
	file mapped
	root uint64
	sums []uint32 // by page
}

// checked returns a page that is as it was written.
func (t tree) checked(id uint64) page {
	p := t.file.page(id)
	if p.checksum() != t.sums[id] {
		panic(damage("a page has changed since it was written"))
	}
	return p
}

// walk checks the order and the records of the pages that enter returns, and passes over those for which it returns nil.
// first is the key under which a page's parent lists it. The result is the sum of the checksums of the records met.
func (t tree) walk(enter func(id uint64, first []byte) page) uint64 {
	var under func(p page, first, next []byte) uint64
	under = func(p page, first, next []byte) (sum uint64) {
		if p == nil {
			return 0
		}
		count := p.count()
		if first != nil && (count == 0 || !bytes.Equal(p.key(0), first)) {
			panic(errShape)
		}
		for i := range count {
			key, stored := p.element(i)
			following := next
			if i+1 < count {
				following = p.key(i + 1)
			}
			switch {
			case following != nil && bytes.Compare(key, following) >= 0, p.leaf() && p.flags(i) != 0:
				panic(errShape)
			case p.leaf():
				unseal(key, stored)
				sum += storedSum(stored)
			default:
				sum += under(enter(p.child(i), key), key, following)
			}
		}
		return sum
	}
	root := enter(t.root, nil)
	if root == nil {
		return 0
	}
	top, p, _ := root.bucket()
	if top != 0 {
		p = enter(top, nil)
	}
	return under(p, nil, nil)
}

// sum is what the records' checksums must add up to.
func (t tree) sum() uint64 {
	_, _, sum := t.checked(t.root).bucket()
	return sum
}

const errSum = damage("its records do not add up")

func (t tree) verify() {
	if t.walk(func(id uint64, _ []byte) page { return t.checked(id) }) != t.sum() {
		panic(errSum)
	}
}

// ledger keeps in memory what the file lacks: a checksum of each page. It costs 5 bytes for 4,096.
type ledger struct {
	commit atomic.Int64 // the latest that it has taken in; 0 at first

	mu   sync.Mutex
	root uint64
	sums []uint32 // by page; a freed page's stays until the page is used again, for those who still read it
	live []bool   // by page, in the latest commit
}

// tree returns a commit's pages. It first takes the commit in if that is new, which must happen before the next one is written.
func (l *ledger) tree(commit int64, file mapped, root uint64) tree {
	l.mu.Lock()
	defer l.mu.Unlock()
	if commit > l.commit.Load() {
		l.takeIn(file, root)
		l.commit.Store(commit)
	}
	return tree{file, root, l.sums}
}

// takeIn notes the checksums of a commit's new pages, which at first are all. They must hold the records of
// the pages that they replace, but for the transaction's own changes, and those are in the file's sum.
func (l *ledger) takeIn(file mapped, root uint64) {
	more := max(len(file)/pageSize-len(l.sums), 0)
	l.sums, l.live = append(l.sums, make([]uint32, more)...), append(l.live, make([]bool, more)...)
	now, before := tree{file, root, l.sums}, tree{file, l.root, l.sums}
	kept := map[uint64][]byte{} // the old pages that new ones list, and under which key
	sum := now.walk(func(id uint64, first []byte) page {
		p := file.page(id)
		if _, twice := kept[id]; l.live[id] && !twice {
			kept[id] = first
			return nil
		}
		l.mark(id, p, true)
		l.sums[id] = p.checksum()
		return p
	})
	if l.root != 0 {
		sum += before.sum() - before.walk(func(id uint64, first []byte) page {
			if key, ok := kept[id]; ok && (key == nil || first == nil || bytes.Equal(key, first)) {
				delete(kept, id)
				return nil
			}
			p := before.checked(id)
			l.mark(id, p, false)
			return p
		})
	}
	if len(kept) > 0 {
		panic(errShape)
	} else if sum != now.sum() {
		panic(errSum)
	}
	l.root = root
}

func (l *ledger) mark(id uint64, p page, live bool) {
	for i := range uint64(len(p) / pageSize) {
		if l.live[id+i] == live {
			panic(errShape)
		}
		l.live[id+i] = live
	}
}
