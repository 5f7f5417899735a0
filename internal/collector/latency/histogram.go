package latency

import (
	"math"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// Bounds are the upper ends of a Histogram's buckets, in microseconds.
var Bounds = [...]uint32{10, 20, 50, 100, 200, 500, 1e3, 2e3, 5e3, 1e4, 2e4, 5e4, 1e5, 2e5, 5e5, 1e6}

// Histogram counts round trips. It is saved, so Bounds must stay as they are.
type Histogram struct {
	_      struct{}                `cbor:",toarray"`
	Counts [len(Bounds) + 1]uint64 // the last is for those above all bounds
	Micros uint64                  // their sum
}

func (h *Histogram) add(micros []uint32) {
	for _, m := range micros {
		bucket, _ := slices.BinarySearch(Bounds[:], m)
		h.Counts[bucket]++
		h.Micros += uint64(m)
	}
}

// Plus returns the round trips of both.
func (h Histogram) Plus(other Histogram) Histogram {
	for i, n := range other.Counts {
		h.Counts[i] += n
	}
	h.Micros += other.Micros
	return h
}

// Count returns how many there are.
func (h Histogram) Count() (count uint64) {
	for _, n := range h.Counts {
		count += n
	}
	return count
}

// QuantileMS takes the round trips of a bucket to be spread evenly over its logarithm. It is 0 if there are none.
func (h Histogram) QuantileMS(q float64) float64 {
	left, low := q*float64(h.Count()), float64(Bounds[0])/2
	if left == 0 {
		return 0
	}
	for i, bound := range Bounds {
		if n := float64(h.Counts[i]); left <= n {
			return low * math.Pow(float64(bound)/low, left/n) / 1000
		}
		left, low = left-float64(h.Counts[i]), float64(bound)
	}
	return low / 1000
}

// Unsaved returns each rack's round trips to the others since they were last taken, by the id of its switch.
func (m *Matrix) Unsaved(t *topology.Topology, take bool) map[api.StableID]Histogram {
	m.mu.Lock()
	defer m.mu.Unlock()
	byRack := map[api.StableID]Histogram{}
	for i, r := range m.rows {
		if r == nil || r.unsaved.Count() == 0 {
			continue
		}
		if byRack[t.StableNamed(m.names[i])] = r.unsaved; take {
			r.unsaved = Histogram{}
		}
	}
	return byRack
}

// Histograms returns the round trips within racks, and those between them, since the Matrix was made.
func (m *Matrix) Histograms() (within, between Histogram) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.within, m.between
}
