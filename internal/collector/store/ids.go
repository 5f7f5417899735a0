package store

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
)

// idRange is the ids first to last of one run, all saved or retired. They count from 1.
// Ranges outlive their reports, and no two in the store touch.
type idRange struct{ run, first, last uint64 }

func (r idRange) key() []byte { return kv.Key(idTable, r.run, r.last) }

// endsBefore is the order of keys.
func (r idRange) endsBefore(o idRange) bool {
	return r.run < o.run || r.run == o.run && r.last < o.last
}

// reach returns the lowest end of a range that touches r.
func (r idRange) reach() idRange { return idRange{run: r.run, last: r.first - 1} }

func (r idRange) touches(o idRange) bool {
	return r.run == o.run && r.first-1 <= o.last && o.first-1 <= r.last
}

// ids returns the id of a report, or those that the record retires.
func (r record) ids() idRange {
	if retired, ok := r.retires(); ok {
		return retired
	}
	return idRange{r.id().Run, r.id().N, r.id().N}
}

// claims records the ids of some records. It reads the store in one pass, works in memory, and writes in another,
// so the order of the ids does not change what they cost.
type claims struct {
	stored []idRange // those that the records touch
	ranges *btree.BTreeG[idRange]
}

func newClaims(tx *kv.Tx, records []record) *claims {
	wanted := make([]idRange, len(records))
	for i, r := range records {
		wanted[i] = r.ids()
	}
	slices.SortFunc(wanted, func(a, b idRange) int {
		return cmp.Or(cmp.Compare(a.run, b.run), cmp.Compare(a.first, b.first))
	})
	c := &claims{ranges: btree.NewBTreeGOptions(idRange.endsBefore, btree.Options{NoLocks: true})}
	next, more := idRange{}, true // the first stored range that the pass has not left behind
	for i, ids := range wanted {
		if i == 0 || more && next.endsBefore(ids.reach()) {
			next, more = storedRange(tx, ids.reach().key())
		}
		for more && next.touches(ids) {
			c.stored = append(c.stored, next)
			c.ranges.Load(next)
			next, more = storedRange(tx, append(next.key(), 0))
		}
	}
	return c
}

// storedRange returns the first range whose key is not below from.
func storedRange(tx *kv.Tx, from []byte) (idRange, bool) {
	for key, value := range tx.Ascend(kv.Key(idTable), from) {
		return idRange{kv.Number(key[:len(idTable)+8]), kv.Number(value), kv.Number(key)}, true
	}
	return idRange{}, false
}

// claim records an id, and reports whether it is new.
func (c *claims) claim(id api.ReportID) bool { return c.cover(idRange{id.Run, id.N, id.N}) }

// cover records a range of ids, and reports whether any is new.
func (c *claims) cover(ids idRange) bool {
	var touching []idRange
	c.ranges.Ascend(ids.reach(), func(r idRange) bool {
		if r.touches(ids) {
			touching = append(touching, r)
		}
		return r.touches(ids)
	})
	if len(touching) == 1 && touching[0].first <= ids.first && ids.last <= touching[0].last {
		return false
	}
	for _, r := range touching {
		ids.first, ids.last = min(ids.first, r.first), max(ids.last, r.last)
		c.ranges.Delete(r)
	}
	c.ranges.Set(ids)
	return true
}

// save writes the ranges that have changed. It is the last use of c.
func (c *claims) save(tx *kv.Tx) {
	for _, was := range c.stored {
		switch now, kept := c.ranges.Get(was); {
		case !kept:
			tx.Delete(was.key())
		case now == was:
			c.ranges.Delete(was)
		}
	}
	for r := range c.ranges.Scan {
		tx.Put(r.key(), kv.Key("", r.first))
	}
}
