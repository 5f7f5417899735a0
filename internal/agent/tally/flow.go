package tally

const (
	// Two rates are alike within this share of the higher one.
	tolerance = 0.25
	// A change must stand out from the noise by five standard deviations. One that still goes on needs
	// only three, so that it shows early: the next call undoes the split if it was noise.
	threshold, freshThreshold = 5 * 5, 3 * 3
	// lookBack is the most steps that a change may take to stand out.
	lookBack = 64
)

func alike(a, b float64) bool { return min(a, b) >= (1-tolerance)*max(a, b) }

// flow is the trains in consecutive steps.
type flow struct {
	sums []uint32 // sums[i] is the trains before step i
	void []bool
	// dispersion is the variance of a step's count over its mean: 1 for trains that come at random, more for visits.
	dispersion float64
}

func (f *flow) count(from, end int) float64 { return float64(f.sums[end] - f.sums[from]) }

// measureNoise goes by the differences between neighbours, to which a change of rate adds little.
func (f *flow) measureNoise() {
	const least = 0.5
	var squares, total float64
	for i := 1; i < len(f.void); i++ {
		if a, b := f.count(i-1, i), f.count(i, i+1); !f.void[i-1] && !f.void[i] {
			squares, total = squares+(a-b)*(a-b), total+a+b
		}
	}
	f.dispersion = max(least, squares/max(1, total))
}

// change returns the squared z-score of a change of rate at a step, or 0 if the rates on both sides are alike.
func (f *flow) change(from, at, end int) float64 {
	before, after := f.count(from, at), f.count(at, end)
	m, n := float64(at-from), float64(end-at)
	if alike(before*n, after*m) {
		return 0
	}
	excess := after*m - before*n
	return excess * excess / (f.dispersion * (before + after) * m * n)
}

// steadyUntil returns the first step after from that is void, or at which the rate has changed.
func (f *flow) steadyUntil(from int) int {
	last := from + 1
	for last < len(f.void) && !f.void[last] {
		last++
	}
	for end := from + 2; end <= last; end++ {
		for back := 1; back <= lookBack && back < end-from; back *= 2 {
			if score := f.change(from, end-back, end); score > threshold || score > freshThreshold && end == len(f.void) {
				return f.sharpest(from, end)
			}
		}
	}
	return last
}

func (f *flow) sharpest(from, end int) (best int) {
	most := 0.0
	for at := max(from+1, end-lookBack); at < end; at++ {
		if score := f.change(from, at, end); score > most {
			best, most = at, score
		}
	}
	return best
}
