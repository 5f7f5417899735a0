package finding

import (
	"fmt"
	"math"
	"net/netip"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/rotation"
)

// bandStarts are the IP lengths at which a finding's bands begin. Full-size probes have a band of their own.
var bandStarts = []int{0, 128, 300, 600, 1000, 1501}

// sizeMix is how the rotation shares its trains and probes among the bands.
type sizeMix struct {
	starts         []int
	trains, probes []float64
	lengths        []float64 // the greater of those two shares, for each length
}

func (m *sizeMix) band(size int) int {
	i, exact := slices.BinarySearch(m.starts, size)
	if exact {
		return i
	}
	return max(i-1, 0)
}

func newSizeMix(mtu int) sizeMix {
	const windows, train, headers = 8192, 128, 28
	starts := append(slices.DeleteFunc(slices.Clone(bandStarts), func(start int) bool { return start >= mtu }), mtu)
	m := sizeMix{starts, make([]float64, len(starts)), make([]float64, len(starts)), make([]float64, mtu+1)}
	mean, _ := rotation.Means(train, mtu-headers)
	for window := range uint32(windows) {
		slot := rotation.Ports{}.Slot(netip.IPv4Unspecified(), netip.IPv4Unspecified(), window)
		count, size := slot.Shape(train, mtu-headers)
		m.trains[m.band(size+headers)] += 1.0 / windows
		m.probes[m.band(size+headers)] += float64(count) / mean / windows
		m.lengths[min(size+headers, mtu)] += max(1, float64(count)/mean) / windows
	}
	return m
}

// describeSizes gives the harm by packet size, and says whether size decides it.
func (t *Tracker) describeSizes(out *api.Finding, f *finding) {
	const odds, factor, leastHits, nearlyAll = 14, 3, 20, 0.8
	hits := filter(f.hits, func(h *pool.Hit) bool { return h.Count() == 1 })
	if len(hits) == 0 || f.perProbe == 0 || f.kind == api.Delay {
		return
	}
	if t.mix.starts == nil {
		t.mix = newSizeMix(t.MTU)
	}
	m, perProbe := &t.mix, t.rateOf(f, out.State).Rate
	trains, harmed, total := make([]float64, len(m.starts)), make([]int, len(m.starts)), 0
	for _, h := range hits {
		trains[m.band(h.Size)]++
		harmed[m.band(h.Size)] += h.Harmed
		total += h.Harmed
	}
	n, byTrains, byProbes := float64(len(hits)), 0.0, 0.0
	for i, start := range m.starts {
		if m.probes[i] == 0 {
			continue
		}
		band := api.SizeLoss{MinBytes: start, MaxBytes: start, Harmed: harmed[i], LossRate: min(perProbe*float64(harmed[i])/float64(total)/m.probes[i], 1)}
		if i+1 < len(m.starts) {
			band.MaxBytes = m.starts[i+1] - 1
		}
		out.Sizes = append(out.Sizes, band)
		// A faint fault hits a band by its probes, and a heavy one by its trains. Size is the cause if neither comes near.
		excess := func(share float64) float64 {
			if due := factor * share * n; trains[i] > due {
				return trains[i]*math.Log(trains[i]/due) - trains[i] + due
			}
			return 0
		}
		byTrains, byProbes = byTrains+excess(m.trains[i]), byProbes+excess(m.probes[i])
	}
	// A fault that takes nearly every probe takes every length, unless that rate is only the long trains'.
	out.BySize = f.perProbe < nearlyAll && (min(byTrains, byProbes) > odds || m.narrowness(hits) > odds || len(hits) >= leastHits && parity(hits) != "") ||
		f.total.hole() && len(hits) >= leastHits && 10*count(hits, (*pool.Hit).Long) >= 9*len(hits)
}

// narrowness returns the log of the odds against the hits' lengths lying so close together by chance. It finds a few lengths within one band.
func (m *sizeMix) narrowness(hits []*pool.Hit) float64 {
	const ipv6More, slack = 20, 1.5
	if hits = filter(hits, func(h *pool.Hit) bool { return !h.Retest && !h.Unanswered }); len(hits) < 3 {
		return 0
	}
	shortest, longest := usualLengths(hits)
	if hits[0].Tuple.Src.Is6() {
		shortest -= ipv6More
	}
	share := 0.0
	for size, p := range m.lengths {
		if size >= shortest && size <= longest {
			share += p
		}
	}
	return -float64(len(hits)-2) * math.Log(slack*max(share, 1e-3))
}

// parity says if all of the hits' lengths are odd, or all even although they are many different ones.
func parity(hits []*pool.Hit) string {
	const various = 8
	lengths := map[int]bool{}
	for _, h := range hits {
		lengths[h.Size] = true
	}
	switch odd := count(hits, func(h *pool.Hit) bool { return h.Size%2 == 1 }); {
	case len(lengths) < various:
	case odd == len(hits):
		return "odd"
	case odd == 0:
		return "even"
	}
	return ""
}

// sizesHarmed says in words which sizes most of the hits had.
func sizesHarmed(hits []*pool.Hit) string {
	hits = filter(hits, func(h *pool.Hit) bool { return h.Count() == 1 })
	if len(hits) == 0 {
		return "see the sizes"
	}
	if word := parity(hits); word != "" {
		return "all had " + word + " lengths"
	}
	shortest, longest := usualLengths(hits)
	return fmt.Sprintf("nearly all were %d to %d bytes long", shortest, longest)
}

// usualLengths returns the range of the hits' lengths, less a few strays.
func usualLengths(hits []*pool.Hit) (shortest, longest int) {
	hits = slices.SortedFunc(slices.Values(hits), func(a, b *pool.Hit) int { return a.Size - b.Size })
	strays := len(hits) / 50
	return hits[strays].Size, hits[len(hits)-1-strays].Size
}

// withoutLongCable returns a link's rivals, less its own cable if it loses only long trains. That is up, so the link is at fault either way.
func (t *Tracker) withoutLongCable(v *infer.Verdict) []route.Site {
	if !v.Long || v.Site.Kind != route.Link {
		return v.Rivals
	}
	return slices.DeleteFunc(slices.Clone(v.Rivals), func(s route.Site) bool { return s == t.Fabric.CableSite(v.Site.Link) })
}
