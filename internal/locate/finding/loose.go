package finding

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/place"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

// A loose hit is one that no decision has taken. Most are background loss, and stay in no finding. But a decision
// reads only a sample of a storm, a report can come hours late, and some harm has no place.

// looseWaits are the times after its report at which a loose hit looks for a finding. At the last it may open one.
var looseWaits = [...]time.Duration{0, 1500 * time.Millisecond, 4 * time.Second}

type waiting struct {
	*entry
	since api.Instant
}

func (b *Book) assignLoose() {
	for turn, wait := range looseWaits {
		queue := &b.loose[turn]
		for len(*queue) > 0 && b.now.Sub((*queue)[0].since) >= wait {
			w := (*queue)[0]
			(*queue)[0], *queue = waiting{}, (*queue)[1:]
			switch {
			case w.owner != nil || w.State != row.Final || b.entries[w.Hit] == nil:
			case turn == len(looseWaits)-1 || b.topology == nil || w.saved && w.Kind == api.Corruption:
				b.assignAtLast(w.entry)
			case b.join(w.entry, (*finding).wasOn), turn > 0 && b.join(w.entry, (*finding).wentOn):
			default:
				b.loose[turn+1] = append(b.loose[turn+1], w)
				if turn == 0 {
					b.disturb(w.entry)
				}
			}
		}
	}
}

// join gives a hit to the likeliest of the findings that were on at its time and on its way, if there is one.
func (b *Book) join(e *entry, on func(*finding, *entry) bool) bool {
	var best *finding
	most := 0.0
	for _, f := range b.along(&e.Path) {
		chance := crossing(&e.Path, f.where.Links) * f.chanceOf(e)
		if chance > most && f.kind == e.Kind && on(f, e) && f.harmsLike(e) {
			best, most = f, chance
		}
	}
	if best != nil {
		b.give(e, best)
	}
	return best != nil
}

// harmsLike reports whether a finding's fault does such harm as a hit's.
func (f *finding) harmsLike(e *entry) bool {
	if e.Kind == api.Corruption {
		return f.flipsLike(e)
	}
	return f.brief.trains > 0 && e.Sent == e.trains() || !f.brief.empty() && f.brief.hasLike(e)
}

// wentOn reports whether a hit certainly crossed a finding's place, so soon after its others that they have not ended.
func (f *finding) wentOn(e *entry) bool {
	return f.where.Real && crossing(&e.Path, f.where.Links) == 1 &&
		e.At.Sub(f.brief.during.Until).Abs() < f.rate.reach()
}

// wasOn reports whether a hit is from the time of a finding's decisions, or from just before.
func (f *finding) wasOn(e *entry) bool {
	for _, c := range f.causes {
		if interval.Of(c.during.From.Add(-f.rate.reach()), c.during.Until).Widen(interval.Grain).Meets(e.during()) {
			return true
		}
	}
	return f.earlier != nil && slices.ContainsFunc(f.past.extent.Spells, func(s api.Spell) bool {
		return interval.Of(s.From, s.Until).Widen(interval.Grain).Meets(e.during())
	})
}

// assignAtLast finds a finding for a hit that must have one: every flip, all harm that no topology accounts for,
// and that of two hosts which keep losing whole trains.
func (b *Book) assignAtLast(e *entry) {
	switch {
	case !e.hasPath():
		b.give(e, b.unlocated(e))
	case b.join(e, (*finding).wasOn), b.join(e, (*finding).wentOn):
	case e.Kind == api.Corruption:
		b.assignFlip(e)
	case e.Whole() && e.Sent > 1:
		for _, lost := range b.outages.add(e) {
			if lost.owner == nil && lost.State == row.Final && b.entries[lost.Hit] != nil {
				b.give(lost, b.outageFor(lost))
			}
		}
	}
}

// assignFlip gives a flip to a finding of the same bit on its way. Failing that, it opens one that lists its path.
func (b *Book) assignFlip(e *entry) {
	var path []topology.LinkID
	for l := range e.Path.Links {
		path = append(path, l)
	}
	slices.Sort(path)
	for _, f := range slices.Backward(b.along(&e.Path)) {
		if f.kind == e.Kind && !f.brief.empty() && f.span(publish.CloseAfter).Holds(e.At) && f.flipsLike(e) {
			b.give(e, f)
			if f.listsPath() {
				b.move(f, place.Fault{Kind: e.Kind, Device: place.NoDevice, Links: shared(path, f.where.Links)})
			}
			return
		}
	}
	f := b.open(e.Kind)
	b.give(e, f)
	b.move(f, place.Fault{Kind: e.Kind, Device: place.NoDevice, Links: path})
}

// listsPath reports whether a finding's links are no decision's, but those that all of its few flips may have crossed.
func (f *finding) listsPath() bool { return len(f.where.Links) > 0 && !f.where.Real }

// flipsLike reports whether a finding's flips are like a hit's: it has one of its bits, or hardly any bit twice.
func (f *finding) flipsLike(e *entry) bool {
	const sample, various = 64, 4
	bits := map[api.Flip]bool{}
	for _, own := range spread(f.hits, sample) {
		for _, flip := range spread(own.Flips, sample) {
			bits[bitOf(flip)] = true
		}
	}
	if len(f.past.flips) > 2*various {
		return true
	}
	for flip := range f.past.flips {
		bits[bitOf(flip)] = true
	}
	return len(bits) > various || slices.ContainsFunc(e.Flips, func(flip api.Flip) bool { return bits[bitOf(flip)] })
}

func bitOf(f api.Flip) api.Flip { return api.Flip{Layer: f.Layer, Offset: f.Offset, Bit: f.Bit} }

// unlocated returns the finding without a place that a hit belongs to.
func (b *Book) unlocated(e *entry) *finding {
	for _, f := range slices.Backward(b.byLink[nowhere]) {
		near := f.span(publish.CloseAfter)
		if f.displaced() { // it takes only the late reports of its own time
			near = f.brief.during
		}
		if f.kind == e.Kind && !f.brief.empty() && near.Meets(e.during()) {
			return f
		}
	}
	return b.open(e.Kind)
}

// outageFor returns the finding for a train of a pair that keeps losing them. While routes converge, the place
// where they are dropped changes, so they may be the rest of a total loss on their way.
func (b *Book) outageFor(e *entry) *finding {
	for _, f := range b.along(&e.Path) {
		near := func(c *cause) bool { return c.Whole && c.during.From <= e.At && e.At.Sub(c.during.Until) < converged }
		if slices.ContainsFunc(f.causes, near) || f.where.Whole && f.Published == api.Open && f.earlier != nil {
			return f
		}
	}
	return b.unlocated(e)
}

// outages are the whole trains that each pair of addresses has lately lost to no known fault.
type outages map[[2]netip.Addr][]*entry

// add returns the pair's trains once they are from several moments, a second or more apart.
func (o outages) add(e *entry) []*entry {
	const kept, least = 64, 3
	pair := [2]netip.Addr{e.Tuple.Src, e.Tuple.Dst}
	near := e.during().Widen(3 * publish.CloseAfter)
	lost := append(filter(o[pair], func(old *entry) bool { return near.Holds(old.At) }), e)
	o[pair] = lost[max(len(lost)-kept, 0):]
	unanswered := min(count(lost, func(e *entry) bool { return e.Unanswered }), 1) // every path failed, for seconds
	if len(lost) < 2 || moments(lost, time.Second)+unanswered < least {
		return nil
	}
	return lost
}

func (o outages) forget(now api.Instant) {
	maps.DeleteFunc(o, func(_ [2]netip.Addr, lost []*entry) bool {
		return now.Sub(lost[len(lost)-1].arrived) >= recentFor
	})
}

// moments returns at how many moments some hits came, if those must be so far apart. The hits are oldest first.
func moments(hits []*entry, apart time.Duration) (n int) {
	var last api.Instant
	for _, e := range hits {
		if n == 0 || e.At.Sub(last) > apart {
			n += min(e.trains(), 1+int(e.during().Length()/apart))
			last = e.during().Until
		}
	}
	return n
}
