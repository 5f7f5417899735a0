package store

import (
	"dropsight/internal/api"
	"dropsight/internal/store/kv"
)

// idRange is the ids first to last of one run, all saved. Ranges outlive their reports.
type idRange struct{ run, first, last uint64 }

func (r idRange) key() []byte { return kv.Key(idTable, r.run, r.last) }

// claim records an id, whose N is at least 1, and reports whether it is new.
func (w *writer) claim(id api.ReportID) bool {
	merged := idRange{id.Run, id.N, id.N}
	var touching []idRange
	for key, value := range w.Ascend(kv.Key(idTable, id.Run), kv.Key(idTable, id.Run, id.N-1)) {
		r := idRange{id.Run, kv.Number(value), kv.Number(key)}
		if r.first <= id.N && id.N <= r.last {
			return false
		}
		if r.first-1 > id.N {
			break
		}
		touching = append(touching, r)
	}
	for _, r := range touching {
		merged.first, merged.last = min(merged.first, r.first), max(merged.last, r.last)
		w.Delete(r.key())
	}
	w.Put(merged.key(), kv.Key("", merged.first))
	return true
}
