package locate

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

const (
	maxSuspects = 512
	maxRivals   = 6
	maxReports  = 32
)

// describe makes e's finding.
func (l *Locator) describe(e *episode, state api.State) api.Finding {
	w := e.window()
	f := l.publish(&e.record, state, w, fmt.Sprint(e.kind, e.sites))
	f.Pending = e.pending
	f.Kind, f.Hits, f.Harmed = e.kind, max(e.trains, 0)+f.Pending.Hits, max(e.harmed, 0)+f.Pending.Harmed
	f.Classes, f.Flips, f.Timeline = e.classList(), e.flipList(), e.timeline(w.from)
	f.Witnesses, f.LossRate = l.witnesses(e), l.lossRate(e)
	if e.kind == api.Delay && e.trains > 0 {
		f.DelayMS = float64(e.delay) / float64(e.trains) / float64(time.Millisecond)
	}
	l.describePlace(&f, e)
	l.describeTuples(&f, e)
	if e.named && f.Link != nil {
		f.Rivals = l.rivals(e, f.Hits)
	}
	f.Why = l.why(&f, e)
	if b := e.before; b != nil {
		f.Reports = slices.Clone(b.Reports)
		if len(f.Tuples) < len(b.Tuples) && state != api.Withdrawn && (b.Link != nil || f.Link == nil) {
			f.Tuples, f.CleanTuples, f.Paths, f.Rivals, f.Why = b.Tuples, b.CleanTuples, b.Paths, b.Rivals, b.Why
		}
		if len(e.sites) == 0 { // the topology has lost its links
			f.Link, f.Suspects, f.Device, f.Cause = b.Link, b.Suspects, b.Device, b.Cause
		}
	}
	for _, h := range e.hits {
		if len(f.Reports) < maxReports && !h.warning && !slices.Contains(f.Reports, h.seq) {
			f.Reports = append(f.Reports, h.seq)
		}
	}
	for _, s := range e.silent {
		if s.seq != 0 && !slices.Contains(f.Reports, s.seq) {
			f.Reports = append(f.Reports, s.seq)
		}
	}
	slices.Sort(f.Reports)
	return f
}

func (l *Locator) describePlace(f *api.Finding, e *episode) {
	switch {
	case e.clouded && e.kind != api.Corruption:
		f.Kind, f.Cause = api.Unknown, api.Unlocated
		return
	case e.clouded || len(e.sites) == 0:
		f.Cause = api.Unlocated
		return
	case e.named && !l.fabric.isSwitch(e.sites[0]):
		link := l.fabric.API(topology.LinkID(e.sites[0]))
		f.Link = &link
		return
	case e.named:
		f.Device = l.fabric.name(e.sites[0])
	}
	var links []topology.LinkID
	onlySwitches := l.fabric.isSwitch(e.sites[0])
	for _, s := range e.sites {
		for _, link := range l.fabric.links(s) {
			// A switch that is merely a rival of some link stands for those of its links that were hit.
			if onlySwitches || !l.fabric.isSwitch(s) || slices.ContainsFunc(e.hits, func(h *hit) bool { return h.likely.weight(site(link)) > 0 }) {
				links = append(links, link)
			}
		}
	}
	slices.Sort(links)
	links = slices.Compact(links)
	for _, link := range links[:min(len(links), maxSuspects)] {
		f.Suspects = append(f.Suspects, l.fabric.API(link))
	}
}

// rivals lists the other links that most of e's hits crossed.
func (l *Locator) rivals(e *episode, trains int) (rivals []api.Rival) {
	counts := map[site]int{}
	for _, h := range e.hits {
		for _, c := range h.likely {
			if c.weight >= certain && c.site != e.sites[0] && !l.fabric.isSwitch(c.site) && !h.merged() {
				counts[c.site]++
			}
		}
	}
	sites := slices.SortedFunc(maps.Keys(counts), func(a, b site) int { return cmp.Or(counts[b]-counts[a], int(a-b)) })
	sample := len(filter(e.hits, func(h *hit) bool { return !h.merged() }))
	for _, s := range sites[:min(len(sites), maxRivals)] {
		// The kept hits are a sample of a heavy fault's.
		rivals = append(rivals, api.Rival{Link: l.fabric.API(topology.LinkID(s)), Explains: counts[s] * max(trains, sample) / sample})
	}
	return rivals
}

// why tells people what the finding rests on.
func (l *Locator) why(f *api.Finding, e *episode) string {
	senders, receivers := map[string]bool{}, map[string]bool{}
	for _, h := range e.hits {
		senders[h.Tuple.Src.String()], receivers[h.receiver] = true, true
	}
	harm := map[api.Kind]string{api.Loss: "lost probes", api.Corruption: "had bits flipped", api.Delay: "came late"}[e.kind]
	text := fmt.Sprintf("%s from %s to %s %s.", plural(f.Hits, "train"), plural(len(senders), "sender"), plural(len(receivers), "receiver"), harm)
	switch {
	case f.State == api.Withdrawn && e.kind == api.Corruption:
		return "Its flips are now counted in the finding that names their port."
	case f.State == api.Withdrawn && e.recalled == 0:
		return "Another finding explains its hits better."
	case f.State == api.Withdrawn:
		return "The probes were late, not lost: they have arrived since."
	case f.Hits == 0:
		return e.reason
	case e.clouded:
		text += " The topology is out of date where they went, so they convict nobody."
	case len(e.sites) == 0:
		text += " No topology accounts for them, so only their five-tuples and hops are known."
	case e.path:
		text += " That shows their path, but is too little to name a port on it."
	case f.Device != "":
		text += fmt.Sprintf(" They crossed %s by many different ports, so no one link explains them.", f.Device)
	case f.Link == nil && len(f.Suspects) > 1:
		text += " Each of the suspects would explain them about as well."
	case len(f.Rivals) > 0 && f.Rivals[0].Explains >= f.Hits:
		text += fmt.Sprintf(" They also crossed %s, but its other traffic came to no harm.", f.Rivals[0].Link)
	case len(f.Rivals) > 0:
		text += fmt.Sprintf(" This link explains them all; the next best, %s, explains %d.", f.Rivals[0].Link, f.Rivals[0].Explains)
	}
	if e.reason != "" {
		text += " " + e.reason
	}
	return text
}

func plural(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}
