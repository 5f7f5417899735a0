package pool

import (
	"slices"

	"dropsight/internal/locate/infer"
)

// TouchAll asks for every hit to be weighed again.
func (p *Pool) TouchAll() {
	for n := range p.seconds {
		p.changed[n] = true
	}
}

// Unweighed reports whether the hits of h's time are waiting to be weighed.
func (p *Pool) Unweighed(h *Hit) bool { return p.changed[secondOf(h.At)] }

// Learnt is a baseline, as one leader leaves it for the next.
type Learnt struct {
	Level              [infer.Classes]float64
	PerTrain           float64
	Factors, Precision []float32 // by link; nil if none has been learnt
	Second             int64     // the last that those take in
}

// Learnt returns the baseline, or nil if it has yet to be measured.
func (p *Pool) Learnt() *Learnt {
	if !p.measured {
		return nil
	}
	b := &Learnt{Level: p.level, PerTrain: p.perTrain, Second: p.learnt}
	if slices.ContainsFunc(p.factors, func(factor float32) bool { return factor != 1 }) {
		b.Factors, b.Precision = p.factors, p.precision
	}
	return b
}

// Inherit takes over a former leader's baseline, on the same fabric.
func (p *Pool) Inherit(b *Learnt) {
	p.level, p.perTrain, p.learnt, p.measured = b.Level, b.PerTrain, b.Second, true
	copy(p.factors, b.Factors)
	copy(p.precision, b.Precision)
	clear(p.lengths)
}
