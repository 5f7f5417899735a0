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
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// A sample is a row as the likelihood takes it.
type sample struct {
	*row
	trains, short float64
	baseline      float64 // for each train
}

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
	witnesses, controls []sample
	ways                float64 // the parallel links that share the witnesses
}

// judge returns the proof of a test's likeliest suspect, if there is one. It drops the suspects that the rows have cleared.
func (l *Loop) judge(t *test) (Proof, bool) {
	t.rows = slices.DeleteFunc(t.rows, func(r *row) bool { return !l.avoidsFaults(r.Route) })
	odds := map[topology.LinkID]float64{}
	var trials []*trial
	for _, link := range t.suspects {
		if tr := l.newTrial(link, t.rows); !l.faulty[link] {
			trials, odds[link] = append(trials, tr), tr.floorOdds(0)
		}
	}
	slices.SortStableFunc(trials, func(a, b *trial) int { return cmp.Compare(odds[b.link], odds[a.link]) })
	t.suspects = nil
	for _, tr := range trials {
		proven := tr.proven() && tr.traced()
		slog.Debug("test", "link", l.Fabric.Label(route.LinkSite(tr.link)), "round", t.rounds, "proven", proven, "odds", int(odds[tr.link]),
			"witnesses", counts(tr.witnesses), "controls", counts(tr.controls))
		if proven {
			return tr.proof(), true
		}
		if odds[tr.link] < clearedAt || len(tr.witnesses) == 0 && t.rounds > 1 {
			continue
		}
		// A link whose traffic is harmed by others gives way to those.
		if lead, rivals := tr.lead(); lead > clearedAt || odds[tr.link] < overBaseline && odds[tr.link] > odds[trials[0].link]-overBaseline {
			t.keep(l, tr.link)
		} else if odds[tr.link] >= overBaseline {
			t.keep(l, rivals...)
		}
	}
	t.heavy = t.heavy && len(trials) > 0 && odds[trials[0].link] > overBaseline
	return Proof{}, false
}

// keep makes links suspects of the next round, unless their twins are, or another test has them.
func (t *test) keep(l *Loop, links ...topology.LinkID) {
	for _, link := range links {
		taken := func(twin topology.LinkID) bool {
			return l.underTest(twin) && (twin == link || l.Fabric.Links[twin].From != l.Fabric.Links[link].From)
		}
		if len(t.suspects) < mostSuspects && !l.faulty[link] && !slices.ContainsFunc(l.Fabric.Twins(link), taken) {
			t.suspects = append(t.suspects, link)
		}
	}
}

// newTrial takes a link together with those in series that carry the same traffic, and with those parallel to it unless traces tell them apart.
func (l *Loop) newTrial(link topology.LinkID, rows []*row) *trial {
	f := l.Fabric
	tr := &trial{Loop: l, link: link, place: f.Twins(link)}
	if !slices.ContainsFunc(rows, func(r *row) bool { p := f.Crosses(route.LinkSite(link), r.Route); return p > 0 && p < route.Certain }) {
		tr.place = slices.DeleteFunc(slices.Clone(tr.place), func(twin topology.LinkID) bool { return twin != link && f.Links[twin].From == f.Links[link].From })
	}
	for _, parallel := range f.Parallel(link) {
		if slices.Contains(tr.place, parallel) {
			tr.ways++
		}
	}
	for _, r := range rows {
		s := sample{row: r, trains: float64(r.count().Due), short: float64(r.count().Short), baseline: l.Baseline(r.Route)}
		crosses := float32(0)
		for _, parallel := range f.Parallel(link) {
			if slices.Contains(tr.place, parallel) {
				crosses += f.Crosses(route.LinkSite(parallel), r.Route)
			}
		}
		if crosses >= route.Certain {
			tr.witnesses = append(tr.witnesses, s)
		} else if crosses == 0 {
			tr.controls = append(tr.controls, s)
		}
	}
	tr.discountControls()
	return tr
}

// discountControls counts a control only as far as the witnesses of its round show that the fault was on.
func (tr *trial) discountControls() {
	var short, trains [mostRounds + 1]float64 // by round, and of all at 0
	for _, s := range tr.witnesses {
		for _, i := range [...]int{0, s.round} {
			short[i], trains[i] = short[i]+s.short, trains[i]+s.trains
		}
	}
	for i := range tr.controls {
		if s := &tr.controls[i]; short[0] > 0 && s.short == 0 {
			s.trains *= min(short[s.round]/max(trains[s.round], 1)/(short[0]/trains[0]), 1)
		}
	}
}

// floorOdds returns the odds for a floor fault, against a link that loses so much beyond the baseline.
// Where the controls lose more than the baseline has learnt, they are believed.
func (tr *trial) floorOdds(beyond float64) (odds float64) {
	var short, due, trains float64
	for _, s := range tr.controls {
		short, due, trains = short+min(s.short, 2), due+s.baseline*s.trains, trains+s.trains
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

func (tr *trial) proven() bool {
	routine := tr.routine(tr.link, tr.firstLoss())
	if len(routine) == 0 || tr.floorOdds(harmlessRate) < overHarmless || tr.floorOdds(0)+min(tr.oddsAt(tr.link, routine[len(routine)-1].At), overBaseline/2) < overBaseline {
		return false
	}
	all := scaled(slices.Clone(tr.witnesses), tr.witnesses)
	lasts := slices.ContainsFunc(tr.witnesses, func(s sample) bool {
		return s.short > 0 && s.firstLoss.Sub(routine[0].At)+time.Duration(s.short/s.trains*float64(roundLength)) > longestBurst
	})
	if !lasts || !tr.widelySeen() || sparesSome(tr.worst(tr.witnesses)) || !even(tr.worst(all)) || tr.mayPickPairs() {
		return false
	}
	lead, _ := tr.lead()
	return lead >= overRivals
}

// widelySeen reports whether enough five-tuples were harmed that neither a few hosts nor stray traces can have faked it.
func (tr *trial) widelySeen() bool {
	var covered, confirmed, harmed int
	senders, receivers := map[route.EndID]bool{}, map[route.EndID]bool{}
	for _, s := range tr.witnesses {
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
	hostsCleared := covered == harmed || min(len(senders), len(receivers)) >= leastHarmed
	return harmed >= leastHarmed && confirmed >= leastConfirmed && hostsCleared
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

// scaled cuts the counts of all samples alike, so that the witnesses have at most mostCounted short trains.
func scaled(all, witnesses []sample) []sample {
	short := 0.0
	for _, s := range witnesses {
		short += s.short
	}
	for i := range all {
		by := min(mostCounted/short, 1)
		all[i].trains, all[i].short = by*all[i].trains, by*all[i].short
	}
	return all
}

// worst returns as many of the witnesses as should have taken the faulty one of parallel links, those that lost most.
func (tr *trial) worst(witnesses []sample) []sample {
	byLoss := slices.SortedStableFunc(slices.Values(witnesses), func(a, b sample) int { return cmp.Compare(b.short/b.trains, a.short/a.trains) })
	return byLoss[:int(math.Ceil(float64(len(byLoss))/tr.ways))]
}

// sparesSome reports whether a sample lost nothing, although at the others' rate it was sure to.
func sparesSome(samples []sample) bool {
	var short, trains float64
	for _, s := range samples {
		short, trains = short+s.short, trains+s.trains
	}
	return slices.ContainsFunc(samples, func(s sample) bool { return s.short == 0 && s.trains*short/trains > sureToLose })
}

// even reports whether samples lose at one rate, as far as can be told.
func even(samples []sample) bool {
	var short, trains, odds float64
	for _, s := range samples {
		short, trains = short+s.short, trains+s.trains
	}
	for _, s := range samples {
		if s.short > 0 {
			odds += s.short * math.Log(s.short/s.trains/(short/trains))
		}
	}
	return odds < float64(len(samples))/2+unevenFrom
}

func (tr *trial) proof() Proof {
	p := Proof{Link: tr.link, Links: tr.place, Hits: tr.routine(tr.link, tr.firstLoss()), Tuples: len(tr.witnesses), Followed: tr.followed()}
	for _, s := range tr.witnesses {
		c := s.count()
		p.Until = max(p.Until, s.firstLoss)
		p.Trains, p.Short, p.Probes, p.Missing = p.Trains+c.Due, p.Short+c.Short, p.Probes+c.Probes+c.Missing, p.Missing+c.Missing
	}
	for _, s := range tr.controls {
		p.Controls += s.count().Probes
	}
	return p
}
