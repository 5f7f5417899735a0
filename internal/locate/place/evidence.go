package place

import (
	"sort"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

// Grade is how badly a train was harmed. A cause has a rate for each, so bursts, queues and loss that grows with
// length need no models of their own, and a heavy fault is not taken to explain a light one's hits.
type Grade uint8

// The grades, from the least. A train shows only the worst harm that it met.
const (
	One Grade = iota // probe
	Several
	Whole
	grades
)

// GradeOf returns the grade of a hit's trains. Only loss has more than one.
func GradeOf(h *row.Hit) Grade {
	switch {
	case h.Whole():
		return Whole
	case h.Kind == api.Loss && 2*h.Harmed > 3*max(h.Trains, 1):
		return Several
	}
	return One
}

// evidence is the rows that a decision has read so far.
type evidence struct {
	Question
	width float64 // of a bin, in instants
	// thinning says that one chosen row in so many is weighed, with that part of the trains beside them.
	// It is 0 if none is.
	thinning float64
	short    dose // of a train of the large wheel

	// These are made when first needed.
	samples       map[*row.Row]*sample
	across        map[topology.LinkID][]*row.Row
	unmapped      map[topology.LinkID]float64
	silences      map[topology.DeviceID][]*row.Row
	traffic       map[Site]*traffic
	tuples, pairs map[api.Tuple]int // number them from 0
	voiceOf       map[voiceKey]int
	voices        []voice

	assumed []*cause // those that the cells' chances include
	units   []unit   // scratch, by five-tuple or pair
	terms   []term   // scratch
	work    int
}

// sample is a row within the question's time.
type sample struct {
	*row.Row
	tuple, pair, voice int
	stretches          []stretch // none if its clean trains are only estimated
	hits               []*row.Hit
	cells              []cell
	length             dose
	stamp              int // the work at which it was last scored
}

// dose is a train's chance of harm of each grade, as a share of that of a train of the mean length.
type dose [grades]float64

func doseOf(probes float64) dose { return dose{probes / MeanTrain, probes / MeanTrain, 1} }

// stretch is a steady flow of trains. Its times are in bins.
type stretch struct{ from, until, rate float64 }

// cell is a row's hits of one grade in one bin.
type cell struct {
	bin    int
	at     api.Instant // of the first
	grade  Grade
	trains float64
	// expected is the chance of each from outside the question, and chance includes the assumed causes.
	expected, chance float64
}

// traffic is what crossed a site.
type traffic struct {
	crossings []crossing
	doubtful  bool    // some may not have
	unmapped  float64 // trains in a bin, estimated
}

// crossing is a row that may have crossed a site.
type crossing struct {
	*sample
	// chance is that it did, and part is how much of each train then went that way.
	chance, part float64
}

func newEvidence(q Question, suspects []Site) *evidence {
	e := &evidence{
		Question: q, width: float64(q.During.Until-q.During.From+1) / bins,
		across:   map[topology.LinkID][]*row.Row{},
		unmapped: map[topology.LinkID]float64{}, silences: map[topology.DeviceID][]*row.Row{},
		samples: map[*row.Row]*sample{}, traffic: map[Site]*traffic{},
		voiceOf: map[voiceKey]int{}, tuples: map[api.Tuple]int{}, pairs: map[api.Tuple]int{},
	}
	e.thin(suspects)
	return e
}

// hitsOf returns a row's hits in the question's time. They are in order of their starts, and only merged ones last.
func (e *evidence) hitsOf(r *row.Row) []*row.Hit {
	first := sort.Search(len(r.Hits), func(i int) bool { return timeOf(r.Hits[i]).Until >= e.During.From })
	end := sort.Search(len(r.Hits), func(i int) bool { return r.Hits[i].At > e.During.Until })
	return r.Hits[first:max(first, end)]
}

func (e *evidence) rowsAcross(l topology.LinkID) []*row.Row {
	rows, read := e.across[l]
	if !read {
		rows = e.Rows.Across(make([]*row.Row, 0, 64), l, e.During)
		e.across[l] = rows
		e.work += 2 * len(rows)
	}
	return rows
}

// rowsAt returns each row that may cross one of a site's links, once.
func (e *evidence) rowsAt(s Site) (rows []*row.Row) {
	listed := map[*row.Row]bool{}
	for _, l := range s.Links(e.Topology) {
		for _, r := range e.rowsAcross(l) {
			if len(r.Path.Possible) > 0 {
				if listed[r] {
					continue
				}
				listed[r] = true
			}
			rows = append(rows, r)
		}
	}
	return rows
}

func (e *evidence) trafficAt(s Site) *traffic {
	if t := e.traffic[s]; t != nil {
		return t
	}
	t := &traffic{}
	e.traffic[s] = t
	rows := e.rowsAt(s)
	t.crossings = make([]crossing, 0, len(rows))
	for _, r := range rows {
		if e.weighs(r) && (s.Shape != Hole || s.isFor(e.Topology, r.Dst)) {
			t.add(e.cross(s, e.sampleOf(r)))
		}
	}
	if e.thinning > 0 {
		t.unmapped = e.unmappedAt(s) / e.thinning
	}
	return t
}

func (t *traffic) add(x crossing) {
	if x.chance*x.part > 0 && len(x.stretches)+len(x.hits) > 0 {
		t.crossings = append(t.crossings, x)
		t.doubtful = t.doubtful || x.chance < 1
	}
}

func (e *evidence) cross(s Site, r *sample) crossing {
	x := crossing{r, s.Chance(e.Topology, &r.Path, r.Dst), 1}
	if r.Path.Sprayed || merged(r.Row) {
		x.chance, x.part = 1, x.chance
	}
	if r.Question {
		x.chance *= e.stops(s, r.Row)
	}
	return x
}

func (e *evidence) sampleOf(r *row.Row) *sample {
	if s := e.samples[r]; s != nil {
		return s
	}
	s := &sample{Row: r, tuple: number(e.tuples, r.Tuple), pair: number(e.pairs, pairOf(r.Tuple))}
	e.samples[r] = s
	s.hits = e.hitsOf(r)
	e.work += 10 + 3*len(s.hits)
	s.voice = e.voiceFor(s)
	s.length = doseOf(0)
	if trains, probes := r.Trains(e.During); trains > 0 {
		s.length = doseOf(probes / trains)
	}
	if r.Question {
		bin := float64(e.bin(r.During.From))
		s.stretches = []stretch{{bin, bin + 1, 1}}
	}
	for _, span := range r.Sent {
		whole := interval.Of(span.From, max(span.Until, span.From+1))
		if part := whole.Clip(r.During).Clip(e.During); part.From < part.Until {
			rate := float64(span.Trains) * e.width / float64(whole.Until-whole.From)
			s.stretches = append(s.stretches, stretch{e.position(part.From), e.position(part.Until), rate})
		}
	}
	for _, h := range s.hits {
		if h.Kind == e.Kind && e.During.Meets(timeOf(h)) {
			e.addHit(s, h)
		}
	}
	return s
}

func (e *evidence) addHit(s *sample, h *row.Hit) {
	trains := float64(max(h.Trains, 1))
	if merged(s.Row) {
		trains /= e.thinning
	}
	during := timeOf(h)
	within := during.Clip(e.During)
	first, last := e.bin(within.From), e.bin(within.Until)
	trains *= float64(within.Until-within.From+1) / float64(during.Until-during.From+1) / float64(last-first+1)
	for bin := first; bin <= last; bin++ {
		if cell := s.latestCell(bin, GradeOf(h)); cell != nil {
			cell.trains += trains
			continue
		}
		expected := e.Expected(h)
		if s.Question {
			expected += unanswered
		}
		expected = min(expected, surest)
		shade := &e.voices[s.voice].shade[GradeOf(h)]
		*shade = max(*shade, expected)
		s.cells = append(s.cells, cell{bin, max(h.At, e.instant(bin)), GradeOf(h), trains, expected, expected})
	}
}

// latestCell returns the cell of a grade if that bin is the latest, or nil.
func (r *sample) latestCell(bin int, g Grade) *cell {
	for i := len(r.cells) - 1; i >= 0 && r.cells[i].bin == bin; i-- {
		if r.cells[i].grade == g {
			return &r.cells[i]
		}
	}
	return nil
}

func (e *evidence) position(t api.Instant) float64 { return float64(t-e.During.From) / e.width }

func (e *evidence) bin(t api.Instant) int { return min(max(int(e.position(t)), 0), bins-1) }

func (e *evidence) instant(bin int) api.Instant {
	return e.During.From + api.Instant(float64(bin)*e.width)
}

func timeOf(h *row.Hit) interval.Interval { return interval.Of(h.At, max(h.At, h.Until)) }

func pairOf(t api.Tuple) api.Tuple { return api.Tuple{Src: t.Src, Dst: t.Dst} }

// number numbers keys from 0, in the order in which they come.
func number[K comparable](numbers map[K]int, t K) int {
	n, known := numbers[t]
	if !known {
		n = len(numbers)
		numbers[t] = n
	}
	return n
}
