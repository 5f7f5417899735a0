package locate

import (
	"cmp"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/exposure"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

// Surveys come in heartbeats, which are not saved, and a baseline rests on more reports than a new leader reads.
// So a leader saves what it has learnt from them now and then. Tallies need no saving: every heartbeat repeats them.

const (
	keptSurveys, keptDetours, keptOdds = 1024, 4096, 64
	// What has been learnt is saved at up to savedPerSecond bytes, and seldom while there is no harm and no route changes.
	savedPerSecond          = 32 << 10
	leastSaveGap, quietSave = time.Second, time.Minute
)

// learnt is stored, so a field whose meaning changes needs a new name.
type learnt struct {
	Numbering uint64
	At        api.Instant
	Shares    []exposure.Share
	Baselines map[api.Kind]*pool.Learnt // they alone do not outlast a load
	// Detours are the traces that have changed the routes. The latest Surveys show how switches answer, and which links worked.
	Detours, Surveys []api.Survey
	// Agreed and Tested are as in following.
	Agreed, Tested []siteOdds
}

// siteOdds is what one site's faults have shown. It goes by its id, and without one by names.
type siteOdds struct {
	Kind   route.Kind
	Link   api.Link // of a link or cable
	Device string   // of any other site
	ID     api.StableID
	Odds   float64
}

// nameOdds returns the most telling of the odds.
func (l *Locator) nameOdds(shown map[route.Site]float64) (named []siteOdds) {
	for s, odds := range shown {
		switch {
		case s.Scope.By != route.All:
		case s.Kind <= route.Cable:
			named = append(named, siteOdds{Kind: s.Kind, Link: l.fabric.API(s.Link), ID: l.fabric.StableLink(s.Link), Odds: odds})
		default:
			name, id := l.fabric.Devices[s.Device].Name, l.fabric.StableDevice(s.Device)
			named = append(named, siteOdds{Kind: s.Kind, Device: name, ID: id, Odds: odds})
		}
	}
	slices.SortFunc(named, func(a, b siteOdds) int {
		return cmp.Or(cmp.Compare(math.Abs(b.Odds), math.Abs(a.Odds)), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Link.String()+a.Device, b.Link.String()+b.Device))
	})
	return named[:min(len(named), keptOdds)]
}

// inheritOdds takes in those of the sites that the topology still has. A fault that is weighed again counts once.
func (l *Locator) inheritOdds(shown *map[route.Site]float64, named []siteOdds) {
	for _, n := range named {
		link, found := l.fabric.LinkByStable(n.ID)
		if !found {
			link, found = l.fabric.Find(n.Link)
		}
		if found && n.Kind == route.Link {
			agree(shown, route.LinkSite(link), n.Odds)
		} else if found && n.Kind == route.Cable {
			agree(shown, l.fabric.CableSite(link), n.Odds)
		} else if d, found := l.fabric.Named(l.fabric.NameOf(n.ID, n.Device)); found {
			agree(shown, route.Site{Kind: n.Kind, Device: d}, n.Odds)
		}
	}
}

// lessons is a Locator's side of that.
type lessons struct {
	detours, surveys []api.Survey
	inherited        *learnt // until the first step

	saved   api.Instant
	size    int
	version int  // of the fabric's routes then
	harmed  bool // there has been a hit since
}

func keepLatest(list []api.Survey, s api.Survey, most int) []api.Survey {
	return append(list[max(0, len(list)+1-most):], s)
}

// Learnt returns what the next leader should Inherit, if it is time to save that, and otherwise nil.
func (l *Locator) Learnt() []byte {
	s := &l.lessons
	if l.fabric == nil || l.tidied == 0 {
		return nil
	}
	gap := max(leastSaveGap, time.Duration(s.size)*time.Second/savedPerSecond)
	if !s.harmed && s.version == l.fabric.Version() {
		gap = max(gap, min(l.now.Sub(l.began)/8, quietSave))
	}
	if l.now.Sub(s.saved) < gap {
		return nil
	}
	all := learnt{
		l.findings.Numbering, l.now, l.meter.Shares(l.now), map[api.Kind]*pool.Learnt{}, s.detours, s.surveys,
		l.nameOdds(l.traces.following.agreed), l.nameOdds(l.traces.following.tested),
	}
	for _, w := range l.pools {
		all.Baselines[w.Kind] = w.Learnt()
	}
	data, _ := api.Marshal(all) // it holds only numbers, names and addresses
	s.saved, s.size, s.version, s.harmed = l.now, len(data), l.fabric.Version(), false
	return data
}

// Inherit gives a new Locator what a former one has Learnt, before any report.
func (l *Locator) Inherit(data []byte) {
	var was learnt
	if l.fabric == nil || api.Unmarshal(data, &was) != nil {
		return
	}
	l.inheritOdds(&l.traces.following.agreed, was.Agreed)
	if l.inheritOdds(&l.traces.following.tested, was.Tested); was.Numbering != l.findings.Numbering {
		was.Shares, was.Baselines = l.meter.Renumbered(was.Shares), nil
	}
	for _, w := range l.pools {
		if b := was.Baselines[w.Kind]; b != nil {
			w.Inherit(b)
		}
	}
	for _, s := range slices.Concat(was.Detours, was.Surveys) {
		l.now = min(s.Path.At, was.At)
		l.survey(&s)
	}
	l.now, l.lessons.inherited = 0, &was
}

// inheritShares comes after the old reports.
func (l *Locator) inheritShares() {
	if was := l.lessons.inherited; was != nil {
		l.meter.Inherit(was.Shares, was.At)
		l.lessons.inherited = nil
	}
}
