package finding

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/place"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/row"
	"dropsight/internal/locate/watch"
	"dropsight/internal/topology"
)

// A cause is a fault that is still being decided. A finding has one for each recent spell of its harm.
type cause struct {
	place.Fault // the latest decision, without its hits
	id          int
	finding     *finding
	during      interval.Interval // of all its decisions
	decided     api.Instant
	// reported says that the latest decision rests mostly on hits that were final by then.
	reported bool

	samples  []sample // oldest first, and of times that do not overlap
	strength sample   // the sum of those since its rate last changed
	routine  float64  // see routineProbes
}

// takeFaults carries the decisions of one step into the findings.
func (b *Book) takeFaults(faults []watch.Fault) {
	// The finding of a fault that is gone keeps its hits for now, so that the fault which has them can carry it on.
	var gone []*cause
	for _, fault := range faults {
		if c := b.causes[fault.ID]; c != nil && fault.Gone {
			b.detach(c)
			gone = append(gone, c)
		}
	}
	for i := range faults {
		if !faults[i].Gone {
			b.takeFault(b.withWayBack(faults[i]))
		}
	}
	for _, c := range gone {
		b.takeBack(c)
	}
}

// withWayBack returns a dead link as its cable if another decision has the way back dead at the same time.
func (b *Book) withWayBack(fault watch.Fault) *watch.Fault {
	if !fault.Whole || len(fault.Links) != 1 {
		return &fault
	}
	l := fault.Links[0]
	back := b.topology.Links[l].Reverse
	cable := []topology.LinkID{min(l, back), max(l, back)}
	for _, f := range b.byLink[back] {
		for _, c := range f.causes {
			if c.id != fault.ID && c.Whole && within(c.Links, cable) && c.during.Meets(fault.During) {
				fault.Links, fault.Cable = cable, true
			}
		}
	}
	return &fault
}

func (b *Book) takeFault(fault *watch.Fault) {
	c := b.causes[fault.ID]
	if c != nil && !c.mayMoveTo(&fault.Fault) {
		b.detach(c)
		b.takeBack(c)
		c = nil
	}
	if c == nil {
		c = &cause{id: fault.ID, during: fault.During}
		b.attach(c, b.findingFor(&fault.Fault, nil))
	} else if f := c.finding; len(f.causes) == 1 && f.earlier == nil &&
		(!f.stands() || !samePlace(&c.Fault, &fault.Fault)) {
		b.rematch(c, &fault.Fault)
	}
	f := c.finding
	c.Fault, c.during, c.decided = fault.Fault, c.during.Join(fault.During), b.now
	c.Hits = nil
	c.reported = mostlyReported(&fault.Fault)

	was := f.where
	b.move(f, f.bestPlace())
	if !samePlace(&was, &f.where) {
		b.disown(f, func(e *entry) bool { return !e.inherited && crossing(&e.Path, f.where.Links) == 0 })
	}
	for _, h := range fault.Hits {
		if e := b.entries[h]; e != nil && h.State != row.TakenBack {
			b.give(e, f)
			e.cause = c
		}
	}
	b.measure(c, &fault.Fault)
}

func mostlyReported(fault *place.Fault) bool {
	return 3*count(fault.Hits, func(h *row.Hit) bool { return h.State == row.Final }) >= 2*len(fault.Hits)
}

// rematch moves a cause to an older finding, if its new place shows it to be more of that one.
func (b *Book) rematch(c *cause, fault *place.Fault) {
	own := c.finding
	older := b.findingFor(fault, own)
	if older == own {
		return
	}
	b.detach(c)
	b.attach(c, older)
	for _, e := range slices.Clone(own.tidy()) {
		b.give(e, older)
	}
}

// mayMoveTo reports whether a cause can stay in its finding with a new place. It cannot take other causes along.
func (c *cause) mayMoveTo(fault *place.Fault) bool {
	f := c.finding
	if f.earlier != nil {
		return nested(f.earlier, fault)
	}
	return !slices.ContainsFunc(f.causes, func(o *cause) bool { return o != c && !nested(&o.Fault, fault) })
}

func (b *Book) attach(c *cause, f *finding) {
	b.causes[c.id], c.finding, f.causes = c, f, append(f.causes, c)
}

func (b *Book) detach(c *cause) {
	f := c.finding
	delete(b.causes, c.id)
	f.causes = without(f.causes, c)
}

// takeBack takes from a finding what a detached cause gave it.
func (b *Book) takeBack(c *cause) {
	f := c.finding
	groundless := len(f.causes) == 0 && f.earlier == nil
	b.disown(f, func(e *entry) bool { return e.cause == c || groundless })
	if !groundless {
		b.move(f, f.bestPlace())
	}
}

// retireCauses drops the causes that are no longer decided. Their finding keeps its place.
func (b *Book) retireCauses(f *finding) {
	f.causes = slices.DeleteFunc(f.causes, func(c *cause) bool {
		if b.now.Sub(c.decided) < recentFor {
			return false
		}
		delete(b.causes, c.id)
		f.earlier = new(f.where)
		return true
	})
}

// findingFor returns the finding that a fault carries on. Failing that it returns the fault's own, or a new one.
func (b *Book) findingFor(fault *place.Fault, own *finding) *finding {
	best, most := own, unrelated
	for _, f := range b.at(fault.Links) {
		if f == own || f.kind != fault.Kind || own != nil && own.stands() && !f.stands() {
			continue
		}
		k := b.kinship(f, fault)
		if k > most || k == most && k != unrelated && f.brief.during.Until > best.brief.during.Until {
			best, most = f, k
		}
	}
	if best == nil {
		return b.open(fault.Kind)
	}
	return best
}

// kinship is a reason to take a fault for more of a finding. The greater is the better.
type kinship int

const (
	unrelated kinship = iota
	nestedPlaces
	sharedHits
	onePlace
)

func (b *Book) kinship(f *finding, fault *place.Fault) kinship {
	alike := f.where.Whole == fault.Whole
	owns := func(h *row.Hit) bool { return b.owner(h) == f }
	switch {
	case f.brief.empty() || !f.span(f.reopenWithin()).Meets(fault.During):
		return unrelated
	case isHole(&f.where) != isHole(fault) && fault.Sharp && f.where.Sharp && !f.span(time.Second).Meets(fault.During):
		return unrelated // a wrong route in a switch is another fault than its failure
	case samePlace(&f.where, fault) && (alike || f.critical || !f.where.Whole):
		return onePlace
	case len(f.causes) == 0 && f.earlier == nil && slices.ContainsFunc(fault.Hits, owns):
		return sharedHits
	case !alike || !nested(&f.where, fault):
		return unrelated
	case fault.Whole && (fault.Cable || f.where.Cable) && len(fault.Links)+len(f.where.Links) == 3:
		return nestedPlaces // a dead direction takes the other with it, once ARP expires
	case slices.ContainsFunc(f.causes, func(c *cause) bool { return c.during.Meets(fault.During) }):
		return unrelated // it was found beside that one
	case !fault.Sharp && (!mostlyReported(fault) || fault.During.From < f.brief.during.From.Add(-time.Second)):
		return unrelated // a list says too little to move a finding's start, or to reopen it on warnings
	case fault.Whole:
		return nestedPlaces
	case !within(fault.Links, f.where.Links) && !f.critical && !f.congested && f.kind == api.Loss:
		return unrelated // a neighbour's fault must not make a faint link page
	case f.span(publish.CloseAfter + time.Second).Meets(fault.During):
		return nestedPlaces
	}
	return unrelated
}

func isHole(fault *place.Fault) bool { return fault.Picks == place.Destinations }

// bestPlace returns the one of a finding's decisions that says the most: the latest sharp one, or else the narrowest.
func (f *finding) bestPlace() place.Fault {
	best := f.earlier
	for _, c := range f.causes {
		if best == nil || len(c.Links) <= len(best.Links) && !best.Sharp || samePlace(best, &c.Fault) ||
			c.Sharp && (len(c.Links) < len(best.Links) && !best.Cable || c.Cable || !best.Sharp) {
			next := c.Fault
			next.Confirmed = next.Confirmed || samePlace(&f.where, &next) && f.where.Confirmed
			best = &next
		}
	}
	return *best
}

// samePlace reports whether two decisions send an operator to the same links, or the same switch.
func samePlace(a, b *place.Fault) bool {
	return a.Device == b.Device && (a.Device != place.NoDevice || slices.Equal(a.Links, b.Links))
}

// nested reports whether one of two places may be a narrower account of the other.
// A switch that is named is no account of one of its links that is.
func nested(a, b *place.Fault) bool {
	if b.Device != place.NoDevice {
		a, b = b, a
	}
	switch {
	case b.Device != place.NoDevice:
		return a.Device == b.Device
	case a.Device != place.NoDevice:
		return !b.Sharp && 2*len(shared(a.Links, b.Links)) >= min(len(a.Links), len(b.Links))
	}
	return within(a.Links, b.Links) || within(b.Links, a.Links)
}

// reopenWithin returns how long after its last hit the same fault carries on a finding. It grows with its age.
func (f *finding) reopenWithin() time.Duration {
	return min(max(publish.ReopenWithin, f.brief.during.Length()), 15*publish.ReopenWithin)
}

// span returns the time of a finding's harm and any since in which its place was not watched, widened by d.
func (f *finding) span(d time.Duration) interval.Interval {
	return interval.Of(f.brief.during.From, max(f.brief.during.Until, f.quiet.blind)).Widen(d)
}
