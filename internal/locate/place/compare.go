package place

import (
	"slices"

	"gonum.org/v1/gonum/floats"
)

// voice is the rows of one five-tuple on one path. If that path is wrong, all of them are.
type voice struct {
	trust float64 // the odds against that
	// shade is the greatest chance that its hits had from outside the question.
	shade [grades]float64
}

type voiceKey struct {
	tuple int
	path  uint32
}

func (e *evidence) voiceFor(r *sample) int {
	i := number(e.voiceOf, voiceKey{r.tuple, r.Path.Digest()})
	if i == len(e.voices) {
		e.voices = append(e.voices, voice{})
	}
	trust := float64(tracedTrust)
	switch {
	case r.Moved && len(r.Path.Possible) > 0 && len(r.hits) == 0: // its chances go by the former routes
		trust = 0
	case r.Moved || r.Question || r.Chosen && r.Hits[0].Whole(): // the last may have been traced along a detour
		trust = movedTrust
	case len(r.hits) > 0 && r.Traced < r.hits[0].At:
		trust = presumedTrust
	}
	e.voices[i].trust = max(e.voices[i].trust, trust)
	return i
}

// explanation is a set of causes with its likelihood, against that of none.
type explanation struct {
	causes  []*cause
	byVoice []float64 // what each adds; those that were read later add nothing
	// prior is minus the causes' costs, and estimated is what the large wheel takes away.
	prior, estimated float64
	// atHosts says that it blames only hosts' own links, about which no path can be wrong.
	atHosts bool
	choice  float64 // the sum of theirs, which byVoice includes
}

func (e *evidence) explain(causes []*cause) explanation {
	e.assume(causes)
	x := explanation{causes: causes, byVoice: make([]float64, len(e.voices))}
	e.work++
	stamp := e.work
	var logs [grades]memo
	for _, c := range causes {
		x.prior -= c.cost()
		x.choice += c.choice
		x.estimated += c.estimated
		e.work += len(c.crossings)
		for k, r := range c.crossings {
			x.byVoice[r.voice] += c.debit[k]
			if r.stamp == stamp {
				continue
			}
			r.stamp = stamp
			for _, cell := range r.cells {
				own := (cell.chance - cell.expected) / (1 - cell.expected)
				x.byVoice[r.voice] += cell.trains * logs[cell.grade].hitGain(cell.expected, own)
			}
		}
	}
	return x
}

func (x explanation) total() float64 { return x.prior - x.estimated + floats.Sum(x.byVoice) }

// lead returns by how much one explanation of some cause's harm is likelier than another. It allows for the model
// being wrong. No fault is perfectly steady, so the costlier one gets nothing for fitting the same hits slightly
// better. A path may be wrong, and a known fault may have ended. So the lead must also hold if no voice counts for
// more than its trust, and those that a known fault as heavy harms do not count at all.
func (e *evidence) lead(a, b explanation, about *cause) float64 {
	grade := about.grade()
	plain := b.estimated - a.estimated
	wary, onShared := plain, a.choice-b.choice
	for i, v := range e.voices[:max(len(a.byVoice), len(b.byVoice))] {
		x, y := at(a.byVoice, i), at(b.byVoice, i)
		plain += x - y
		if b.atHosts {
			v.trust = linkCost + spellCost // only another fault could explain the voice away
		}
		if v.shade[grade] < 0.6*about.rate[grade] {
			wary += min(max(x-y, -v.trust), v.trust)
		}
		if x > 0 && y > 0 {
			onShared += x - y
		}
	}
	prior := a.prior - b.prior
	if onShared*prior <= 0 {
		slack := misfit * min(a.hitsApart(b), b.hitsApart(a))
		plain -= min(max(onShared, -slack), slack)
	}
	return prior + nearerZero(plain, wary)
}

// hitsApart counts the hits of the causes whose sites and picks another explanation lacks.
func (x explanation) hitsApart(o explanation) (hits float64) {
	for _, c := range x.causes {
		if !slices.ContainsFunc(o.causes, func(d *cause) bool { return d.Site == c.Site && d.picks == c.picks }) {
			hits += c.hits
		}
	}
	return hits
}

// nearerZero returns zero if the two differ in sign.
func nearerZero(a, b float64) float64 { return max(min(a, b), min(max(a, b), 0)) }

// support returns the odds against the paths being wrong of all the voices that speak for one explanation.
// Those that are trusted less than some least do not count.
func (e *evidence) support(a, b explanation, least float64) (sum float64) {
	for i, value := range a.byVoice {
		if trust := e.voices[i].trust; trust >= least {
			sum += min(max(value-at(b.byVoice, i), 0), trust)
		}
	}
	return sum
}

func at(values []float64, i int) float64 {
	if i < len(values) {
		return values[i]
	}
	return 0
}
