package loop

import (
	"slices"

	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// A link that feeds just two others, of which one is faulty, loses exactly as a fault on the second would.
// No control tells those apart. Only a time does, in which one fault is on without the other.

// nestedRounds is how many rounds a test may wait for such a time.
const nestedRounds = 2 * mostRounds

// keepNested makes a suspect of a link's last rival, if all traffic over that crosses the link too, and another fault
// is on the link's way. As a suspect the rival gets controls, and those measure the other fault.
func (t *test) keepNested(l *Loop, tr *trial, rivals []route.Site) {
	site := route.LinkSite(tr.link)
	if len(rivals) != 1 || rivals[0].Kind != route.Link || l.separable(rivals[0], site) {
		return
	}
	if slices.ContainsFunc(tr.others, func(f fault) bool { return l.forks(f, rivals[0].Link) }) {
		t.keep(l, rivals[0].Link, []route.Site{site})
		t.nested = true
	}
}

// forks reports whether a fault is on another link that leaves the same switch as a given one, or enters it.
func (l *Loop) forks(f fault, link topology.LinkID) bool {
	other := &l.Fabric.Links[link]
	return f.link != nil && (f.link.From == other.From || f.link.To == other.To)
}

// hasRoundsLeft reports whether a test may have another round.
func (t *test) hasRoundsLeft() bool {
	most := t.stretched(mostRounds)
	return t.rounds < most || t.nearly && t.rounds < most+extraRounds || t.nested && t.rounds < nestedRounds
}
