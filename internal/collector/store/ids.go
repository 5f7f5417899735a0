package store

import (
	"math"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
)

// idRange is the ids first to last of one run, all saved or retired. Ranges outlive their reports.
type idRange struct{ run, first, last uint64 }

func (r idRange) key() []byte { return kv.Key(idTable, r.run, r.last) }

// claims records ids. It holds back the latest range until flush, so an upload's consecutive ids cost one write.
type claims struct {
	tx   *kv.Tx
	held idRange // none if its last is 0
	room uint64  // how far held can grow without touching another range
}

// claim records an id, whose N is at least 1, and reports whether it is new.
func (c *claims) claim(id api.ReportID) bool {
	if c.held.last > 0 && id.Run == c.held.run && id.N-1 == c.held.last && id.N <= c.room {
		c.held.last = id.N
		return true
	}
	return c.cover(idRange{id.Run, id.N, id.N})
}

// cover records a range of ids, and reports whether any is new.
func (c *claims) cover(ids idRange) bool {
	c.flush()
	merged, room := ids, uint64(math.MaxUint64)
	var touching []idRange
	for key, value := range c.tx.Ascend(kv.Key(idTable, ids.run), kv.Key(idTable, ids.run, ids.first-1)) {
		r := idRange{ids.run, kv.Number(value), kv.Number(key)}
		if r.first <= ids.first && ids.last <= r.last {
			return false
		}
		if r.first-1 > ids.last {
			room = r.first - 2
			break
		}
		touching = append(touching, r)
	}
	for _, r := range touching {
		merged.first, merged.last = min(merged.first, r.first), max(merged.last, r.last)
		c.tx.Delete(r.key())
	}
	c.held, c.room = merged, room
	return true
}

func (c *claims) flush() {
	if c.held.last > 0 {
		c.tx.Put(c.held.key(), kv.Key("", c.held.first))
		c.held = idRange{}
	}
}
