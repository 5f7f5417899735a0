package locate

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
	"dropsight/internal/rotation"
)

// recent finds the losses that a report may confirm, or a recall take back.
type recent struct {
	byTuple  map[uint64][]*pool.Hit     // by keyOf
	merged   map[netip.Addr][]*pool.Hit // those of several trains, by receiver
	warnings []*pool.Hit                // in order of arrival
}

// find returns the known loss that may be the same as a new hit. A follow-up's is never that of the train which it follows.
// Where a five-tuple is retested, its trains are a tick apart.
func (r *recent) find(h *pool.Hit) *pool.Hit {
	return r.nearest(h.Tuple, h.At, func(g *pool.Hit) bool { return h.Kind == api.Loss && g.Follows() == h.Follows() })
}

// own returns the reported loss that a recall is about, unless that was merged.
func (r *recent) own(recall *api.Recall) *pool.Hit {
	return r.nearest(recall.Tuple, recall.At, func(h *pool.Hit) bool { return !h.Pending() && (h.Trains <= 1 || h.Unanswered) })
}

func (r *recent) nearest(tuple api.Tuple, t api.Instant, fits func(*pool.Hit) bool) (nearest *pool.Hit) {
	within := 5 * time.Millisecond
	for _, h := range r.byTuple[keyOf(tuple)] {
		off := max(h.At.Sub(t), t.Sub(h.During().Until), 0)
		if fits(h) && h.Tuple == tuple && (off < within || nearest == nil && !h.Retest && off < time.Second) {
			nearest, within = h, min(off, within)
		}
	}
	return nearest
}

func (r *recent) add(h *pool.Hit) {
	const most = 256 // for one five-tuple
	if h.Kind != api.Loss {
		return
	}
	if r.byTuple == nil {
		r.byTuple, r.merged = map[uint64][]*pool.Hit{}, map[netip.Addr][]*pool.Hit{}
	}
	if h.Trains > 1 && !h.Unanswered {
		r.merged[h.Tuple.Dst] = append(r.merged[h.Tuple.Dst], h)
	}
	key := keyOf(h.Tuple)
	list := r.byTuple[key]
	if r.byTuple[key] = append(list[max(0, len(list)+1-most):], h); h.Pending() {
		r.warnings = append(r.warnings, h)
	}
}

func (r *recent) forget(h *pool.Hit) {
	if h.Trains > 1 {
		if i := slices.Index(r.merged[h.Tuple.Dst], h); i >= 0 {
			r.merged[h.Tuple.Dst] = slices.Delete(r.merged[h.Tuple.Dst], i, i+1)
		}
	}
	key := keyOf(h.Tuple)
	if list := slices.DeleteFunc(r.byTuple[key], func(other *pool.Hit) bool { return other == h }); len(list) > 0 {
		r.byTuple[key] = list
	} else {
		delete(r.byTuple, key)
	}
}

// keyOf stands for a five-tuple in an eighth of its size. Two may share one.
func keyOf(t api.Tuple) uint64 {
	low := func(a netip.Addr) uint64 { b := a.As16(); return binary.BigEndian.Uint64(b[8:]) }
	return rotation.Mix(rotation.Mix(low(t.Src))^low(t.Dst)) ^ uint64(t.SrcPort)<<16 ^ uint64(t.DstPort)
}
