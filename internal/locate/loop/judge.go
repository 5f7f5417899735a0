package loop

import (
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// counts shows samples in a debug log, as the short and all trains of each.
type counts []sample

func (c counts) LogValue() slog.Value {
	var each []string
	for _, s := range c {
		each = append(each, fmt.Sprintf("%.0f/%.0f", s.short, s.trains))
	}
	return slog.StringValue(strings.Join(each, ","))
}

// A trial is the measured rows as they bear on one place.
type trial struct {
	*Loop
	link                topology.LinkID
	place               []topology.LinkID
	causes              []*cause // of the place, the link's first
	others              []fault  // of the explanation
	witnesses, controls []sample // their baselines take in the other faults
	offTime             []sample // across the place, before its fault came on or after it went off
	ways                float64  // the parallel links that share the witnesses
	fullSize            bool     // as its rows are
}

// judge explains all that has lately been measured around a test's losses. It returns the places that this proves,
// and leaves the test with the suspects that need another round.
func (l *Loop) judge(t *test) (proofs []Proof) {
	t.nearly, t.nested = false, false
	m := l.newModel(l.bearingOn(t))
	if len(m.samples) == 0 {
		t.suspects = t.suspects[:min(len(t.suspects), mostSuspects*max(2-t.rounds, 0))]
		return nil
	}
	best, was := m.explain(), t.suspects
	t.suspects, t.rivals, t.causes = nil, map[topology.LinkID][]route.Site{}, nil
	t.around, t.faint = nil, nil
	explained := false
	for _, f := range best.faults {
		if !f.known {
			t.around = append(t.around, Belief{f.site, f.rate})
		}
		if f.known || !m.harms(f, t) {
			explained = explained || f.known && l.Fabric.Crosses(f.site, t.alarm) >= route.Certain
			continue
		}
		t.causes, explained = append(t.causes, Belief{f.site, f.rate}), explained || l.Fabric.Crosses(f.site, t.alarm) > 0
		if f.link == nil {
			lead, rivals := l.lead(m, best, []*cause{f.cause})
			slog.Debug("test", "site", l.Fabric.Label(f.site), "round", t.rounds, "lead", int(lead), "rivals", l.Fabric.Label(rivals...))
			// No five-tuple may tell a switch from all of its ports, and other faults are waiting for the hosts.
			if before, again := t.leads[f.site]; lead < overRivals && (!again || t.rounds <= t.stretched(undecidedRounds) || math.Abs(lead-before) >= 1) {
				t.keepLinks(l, append(slices.Clip(rivals), f.site))
			}
			t.leads[f.site] = lead
			continue
		}
		tr := l.newTrial(f.site.Link, m, best)
		lead, rivals := 0.0, []route.Site(nil)
		if len(best.faults) <= fewFaults || tr.doubt(overRivals) == "" || m.pairsHarmed(f) >= leastHarmed && even(tr.worst(tr.plain())) {
			lead, rivals = l.lead(m, best, tr.causes)
		}
		if t.rounds == t.stretched(mostRounds) || f.last < m.lastStep() { // nothing more will be measured, so this is the one look that counts
			lead += lastLook
		}
		doubt := tr.doubt(lead)
		if doubt == "" && (len(best.faults) > 1 || len(l.faulty) > 0 || l.anyUnsettled()) {
			if lead, rivals = l.confirmedLead(m, tr); lead < overStale {
				doubt = "paths may be stale"
			}
		}
		if doubt == "" {
			if apart, warned := l.leadApart(m, best, tr); apart < overApart {
				doubt, lead, rivals = "a neighbour has warnings", apart, warned
			}
		}
		slog.Debug("test", "link", l.Fabric.Label(f.site), "round", t.rounds, "doubt", doubt, "odds", int(tr.floorOdds(0)), "lead", int(lead),
			"rivals", l.Fabric.Label(rivals...), "work", m.work, "witnesses", counts(tr.witnesses), "controls", len(tr.controls))
		if doubt == "" {
			proofs, t.causes = append(proofs, tr.proof()), t.causes[:len(t.causes)-1]
			continue
		}
		if doubt == tooFaint {
			t.faint = append(t.faint, tr.link)
		}
		t.nearly = t.nearly || doubt == "rivals" && 2*lead >= overRivals
		if tr.floorOdds(harmlessRate) >= overBaseline && even(tr.worst(tr.plain())) {
			l.Agreed(tr.link, tr.followed())
		}
		if f.last < m.lastStep() && m.pairsHarmed(f) == 1 { // it has stopped, or is elsewhere on that one path
			was = slices.DeleteFunc(was, func(link topology.LinkID) bool { return link == tr.link })
			t.keepLinks(l, rivals)
			continue
		}
		if !tr.traced() { // clean five-tuples over its siblings show as much as harmed ones over it
			rivals = append(rivals, l.Fabric.Siblings(f.site)...)
		}
		t.keep(l, tr.link, rivals)
		t.keepNested(l, tr, rivals)
	}
	// A few losses do not yet pay for a fault, and a suspect may have had no witness.
	for _, link := range was {
		if tr := l.newTrial(link, m, best); !explained && (tr.floorOdds(0) > 0 || tr.floorOdds(0) > clearedAt && t.rounds < t.stretched(undecidedRounds)) {
			t.keep(l, link, nil)
		}
	}
	t.heavy = t.heavy && len(t.causes) > 0 && !slices.ContainsFunc(t.causes, func(b Belief) bool { return b.Rate < 2*heavyFrom*floorRate*l.trainLength })
	return proofs
}

// bearingOn returns a test's rows, and the others that crossed a switch with its harmed ones, in order of time.
func (l *Loop) bearingOn(t *test) (rows []*row) {
	near := map[route.Site]bool{}
	for _, r := range l.rows {
		for _, s := range r.sites {
			if r.test == t && r.count().Short > 0 {
				near[s] = true
			}
		}
	}
	for _, r := range slices.Backward(l.rows) {
		if r.test == t || len(rows) < mostRows && r.fullSize() == t.fullSize && slices.ContainsFunc(r.sites, func(s route.Site) bool { return near[s] }) {
			rows = append(rows, r)
		}
	}
	slices.SortStableFunc(rows, func(a, b *row) int { return cmp.Compare(a.at, b.at) })
	return rows
}

// harms reports whether a fault may have harmed a test's own rows.
func (m *model) harms(f fault, t *test) bool {
	return slices.ContainsFunc(f.during, func(x crossing) bool { return m.samples[x.sample].test == t && m.samples[x.sample].short > 0 })
}

// pairsHarmed counts the pairs of hosts that a fault may have harmed.
func (m *model) pairsHarmed(f fault) int {
	pairs := map[[2]route.EndID]bool{}
	for _, x := range f.during {
		if s := &m.samples[x.sample]; s.short > 0 {
			pairs[[2]route.EndID{s.Route.Src, s.Route.Dst}] = true
		}
	}
	return len(pairs)
}

// keep makes a link a suspect of the next round, unless its twins are, or another test has it.
func (t *test) keep(l *Loop, link topology.LinkID, rivals []route.Site) {
	taken := func(twin topology.LinkID) bool {
		return l.underTest(twin) && (twin == link || l.Fabric.Links[twin].From != l.Fabric.Links[link].From)
	}
	if len(t.suspects) < mostSuspects && !l.faulty[link] && !slices.ContainsFunc(l.Fabric.Twins(link), taken) {
		t.suspects = append(t.suspects, link)
		t.rivals[link] = slices.DeleteFunc(slices.Clone(rivals), func(s route.Site) bool { return s == route.LinkSite(link) })
	}
}

// keepLinks keeps the links among some sites that are each other's rivals.
func (t *test) keepLinks(l *Loop, sites []route.Site) {
	for _, s := range sites {
		if s.Kind == route.Link {
			t.keep(l, s.Link, sites)
		}
	}
}

// newTrial takes a link together with its twins, but for those that traces have told from it, as they can among parallel cables.
func (l *Loop) newTrial(link topology.LinkID, m *model, best explanation) *trial {
	f := l.Fabric
	tr := &trial{Loop: l, link: link, place: f.Twins(link), fullSize: m.samples[0].fullSize()}
	tr.place = slices.DeleteFunc(slices.Clone(tr.place), func(twin topology.LinkID) bool {
		return slices.ContainsFunc(m.samples, func(s sample) bool {
			return (f.Crosses(route.LinkSite(link), s.Route) == 0) != (f.Crosses(route.LinkSite(twin), s.Route) == 0)
		})
	})
	parallel := slices.DeleteFunc(slices.Clone(f.Parallel(link)), func(p topology.LinkID) bool { return !slices.Contains(tr.place, p) })
	tr.ways = float64(len(parallel))
	for _, c := range m.causes {
		if c.link != nil && c.site.Link == link {
			tr.causes = slices.Insert(tr.causes, 0, c)
		} else if c.link != nil && slices.Contains(tr.place, c.site.Link) {
			tr.causes = append(tr.causes, c)
		}
	}
	own, others := fault{last: m.lastStep()}, slices.Clone(best.faults)
	others = slices.DeleteFunc(others, func(g fault) bool {
		if g.link != nil && g.site.Link == link {
			own = g
		}
		return slices.Contains(tr.causes, g.cause)
	})
	// The fault may have come on after some rounds and gone off before others, but not while the link had warnings.
	from, until := l.now, api.Instant(0)
	for _, s := range m.samples {
		if s.step >= own.first && s.step <= own.last {
			from, until = min(from, s.at), max(until, s.at)
		}
	}
	for _, h := range tr.warned(from) {
		from, until = min(from, h.At), max(until, h.At.Add(-roundLength))
	}
	sortOut := func() {
		tr.others = others
		tr.witnesses, tr.controls, tr.offTime = nil, nil, nil
		for i, chance := range m.chances(others) {
			s, crosses := m.samples[i], float32(0)
			for _, p := range parallel {
				crosses += f.Crosses(route.LinkSite(p), s.Route)
			}
			switch s.baseline = chance; {
			case s.at < from || s.at > until, own.onIn(s.step) < 1:
				if crosses >= route.Certain {
					tr.offTime = append(tr.offTime, s)
				}
			case crosses >= route.Certain:
				tr.witnesses = append(tr.witnesses, s)
			case crosses == 0:
				tr.controls = append(tr.controls, s)
			}
		}
	}
	// A fault that has harmed only a pair of hosts or two may be any that picks them. Such faults may excuse a few witnesses, but not many.
	if sortOut(); 4*len(tr.plain()) < 3*len(tr.witnesses) {
		others = slices.DeleteFunc(others, func(g fault) bool { return !g.known && m.pairsHarmed(g) < leastHarmed })
		sortOut()
	}
	return tr
}

// floorOdds returns the odds for a floor fault, against a link that loses so much beyond the baseline.
// Where the controls lose more than is explained, they are believed.
func (tr *trial) floorOdds(beyond float64) (odds float64) {
	var short, due, trains float64
	for _, s := range tr.controls {
		if s.baseline < floorRate*tr.trainLength {
			short, due, trains = short+min(s.short, 2), due+s.baseline*s.trains, trains+s.trains
		}
	}
	unlearnt, fault := max(short-due-1, 0)/max(trains, 1), (floorRate-beyond)*tr.trainLength/tr.ways
	for _, s := range tr.witnesses {
		odds += s.short*math.Log1p(fault/(s.baseline+unlearnt+beyond*tr.trainLength/tr.ways)) - fault*s.trains
	}
	return odds
}

// firstLoss returns the earliest that a witness lost a probe.
func (tr *trial) firstLoss() api.Instant {
	first := tr.now
	for _, s := range tr.witnesses {
		if s.short > 0 {
			first = min(first, s.firstLoss)
		}
	}
	return first
}

// doubt says why the place cannot be named yet, or is empty.
func (tr *trial) doubt(lead float64) string {
	first := tr.firstLoss()
	routine := tr.warned(first)
	if len(routine) == 0 {
		return "no warning"
	}
	began := routine[0].At
	if tr.heavy() { // it would have given more than one warning, and that may be the baseline's
		began = routine[min(1, len(routine)-1)].At
	}
	lasts := slices.ContainsFunc(tr.witnesses, func(s sample) bool {
		return s.short > 0 && s.firstLoss.Sub(min(began, first))+time.Duration(s.short/s.trains*float64(roundLength)) > longestBurst
	})
	switch {
	case tr.tooFaint(routine[len(routine)-1].At):
		return tooFaint
	case !lasts:
		return "one burst"
	case !tr.widelySeen(routine):
		return "few witnesses"
	case !even(tr.worst(tr.plain())):
		return "uneven"
	case tr.mayPickPairs():
		return "may pick pairs"
	case lead < overRivals:
		return "rivals"
	case !tr.traced():
		return "traces may stray"
	}
	return ""
}

func (tr *trial) heavy() bool { return ownRate(tr.witnesses) >= heavyFrom*floorRate*tr.trainLength }

// plain returns the witnesses whose losses are not mostly another fault's.
func (tr *trial) plain() []sample {
	rate := ownRate(tr.witnesses)
	return slices.DeleteFunc(slices.Clone(tr.witnesses), func(s sample) bool { return s.baseline > 2*rate })
}

// ownRate returns the chance that a train of some samples was harmed by one more fault than their baselines have.
func ownRate(samples []sample) (rate float64) {
	const steps = 8
	for step := range steps {
		var own, trains float64
		for _, s := range samples {
			if trains += s.trains; step == 0 {
				own += s.short
			} else {
				own += s.short * rate / (rate + s.baseline)
			}
		}
		rate = own / max(trains, 1)
	}
	return rate
}

// widelySeen reports whether enough five-tuples were harmed that neither a few hosts nor stray traces can have faked it.
func (tr *trial) widelySeen(routine []*pool.Hit) bool {
	var covered, confirmed, harmed int
	senders, receivers := map[route.EndID]bool{}, map[route.EndID]bool{}
	for _, s := range tr.plain() {
		if s.short == 0 {
			continue
		}
		if harmed++; s.covered() {
			covered++
		}
		if s.confirmed {
			confirmed++
		}
		senders[s.Route.Src], receivers[s.Route.Dst] = true, true
	}
	// Switches answer few traces, and those of warnings may have had the answers. They show as well that the link is in use.
	// Heavy loss may be a switch's, which rows with stale paths would hide. But then harm would not go by their paths.
	believed := !tr.heavy() || tr.followed() >= FollowFrom
	for _, h := range routine {
		if believed && !h.Retest && float64(tr.Fabric.Crosses(route.LinkSite(tr.link), h.Route))*tr.ways >= route.Certain && h.Route.Traced() && h.Path.At > tr.witnesses[0].at.Add(roundLength) {
			confirmed++
		}
	}
	hostsCleared := covered >= max(leastHarmed, harmed-harmed/4) || min(len(senders), len(receivers)) >= leastHarmed
	// Many harmed five-tuples cannot all have moved the same way, unless the link is out of use.
	return harmed >= leastHarmed && (confirmed >= leastConfirmed || confirmed > 0 && harmed >= 3*leastHarmed) && hostsCleared
}

// traced reports whether traces can be believed about the place.
func (tr *trial) traced() bool {
	sure := !slices.ContainsFunc(tr.witnesses, func(s sample) bool {
		return tr.Fabric.Crosses(route.LinkSite(tr.link), s.Route.Untraced()) < route.Certain
	})
	return sure || tr.Followed() || tr.followed() >= FollowFrom
}

// followed returns the odds for traces taking their probes' paths, against their naming one at random: harm went by the traces.
// A five-tuple counts once, since its trace is the same each time.
func (tr *trial) followed() (odds float64) {
	const surest = 7 // another fault may have hit it
	var short, trains float64
	for _, s := range tr.witnesses {
		short, trains = short+s.short, trains+s.trains
	}
	harm := map[api.Tuple]float64{} // the odds that its probes cross the place
	all := slices.Concat(tr.witnesses, tr.controls)
	for _, s := range all {
		harm[s.Tuple] += s.short*math.Log1p(short/trains/s.baseline) - short/trains*s.trains
	}
	for i, s := range all {
		h, fresh := harm[s.Tuple]
		if delete(harm, s.Tuple); !fresh {
			continue
		}
		p, crossed := min(float64(tr.Fabric.Crosses(route.LinkSite(tr.link), s.Route.Untraced()))*tr.ways, 1), math.Exp(min(max(h, -surest), surest))
		if odds -= math.Log(1 - p + p*crossed); i < len(tr.witnesses) {
			odds += math.Log(crossed)
		}
	}
	return odds
}

// worst returns as many of the witnesses as should have taken the faulty one of parallel links, those that lost most.
func (tr *trial) worst(witnesses []sample) []sample {
	byLoss := slices.SortedStableFunc(slices.Values(witnesses), func(a, b sample) int { return cmp.Compare(b.short/b.trains, a.short/a.trains) })
	return byLoss[:int(math.Ceil(float64(len(byLoss))/tr.ways))]
}

// even reports whether samples lose at one rate beyond their baselines, as far as can be told.
func even(samples []sample) bool {
	rate, odds, n := ownRate(samples), 0.0, float64(len(samples))
	for _, s := range samples {
		due := (rate + s.baseline) * s.trains
		if s.short == 0 && due > sureToLose {
			return false
		}
		if odds += due - s.short; s.short > 0 {
			odds += s.short * math.Log(s.short/due)
		}
	}
	return odds < n/2+math.Sqrt(n)+unevenFrom
}

func (tr *trial) proof() Proof {
	p := Proof{Link: tr.link, Links: tr.place, Hits: tr.warned(tr.firstLoss()), Followed: tr.followed()}
	if own := slices.DeleteFunc(slices.Clone(p.Hits), func(h *pool.Hit) bool {
		return slices.ContainsFunc(tr.others, func(f fault) bool {
			return tr.Fabric.Crosses(f.site, h.Route) >= route.Certain && f.site.Kind != route.Everywhere
		})
	}); 2*len(own) >= len(p.Hits) {
		p.Hits = own
	}
	for _, s := range tr.plain() {
		c := s.count()
		p.Until, p.Tuples = max(p.Until, s.firstLoss), p.Tuples+1
		p.Trains, p.Short, p.Probes, p.Missing = p.Trains+c.Due, p.Short+c.Short, p.Probes+c.Probes+c.Missing, p.Missing+c.Missing
	}
	for _, s := range tr.controls {
		p.Controls += s.count().Probes
	}
	if tr.fullSize {
		p.Routine = min(float64(len(p.Hits))/max(float64(tr.loads[tr.link])*tr.now.Sub(p.Hits[0].At).Seconds(), 1), 1)
	}
	return p
}
