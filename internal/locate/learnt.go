package locate

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/exposure"
	"dropsight/internal/locate/pool"
)

// Surveys come in heartbeats, which are not saved, and a baseline rests on more reports than a new leader reads.
// So a leader saves what it has learnt from them now and then. Tallies need no saving: every heartbeat repeats them.

const (
	keptSurveys, keptDetours = 1024, 4096
	// What has been learnt is saved at up to savedPerSecond bytes, and seldom while there is no harm and no route changes.
	savedPerSecond          = 32 << 10
	leastSaveGap, quietSave = time.Second, time.Minute
)

// learnt is stored, so a field whose meaning changes needs a new name.
type learnt struct {
	Numbering uint64
	At        api.Instant
	Shares    []exposure.Share
	Baselines map[api.Kind]*pool.Learnt
	// Detours are the traces that have changed the routes. The latest Surveys show how switches answer, and which links worked.
	Detours, Surveys []api.Survey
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
	all := learnt{l.findings.Numbering, l.now, l.meter.Shares(l.now), map[api.Kind]*pool.Learnt{}, s.detours, s.surveys}
	for _, w := range l.pools {
		all.Baselines[w.Kind] = w.Learnt()
	}
	data, _ := api.Marshal(all) // it holds only numbers and addresses
	s.saved, s.size, s.version, s.harmed = l.now, len(data), l.fabric.Version(), false
	return data
}

// Inherit gives a new Locator what a former one has Learnt, before any report. That of another topology is of no use.
func (l *Locator) Inherit(data []byte) {
	var was learnt
	if l.fabric == nil || api.Unmarshal(data, &was) != nil || was.Numbering != l.findings.Numbering {
		return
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
