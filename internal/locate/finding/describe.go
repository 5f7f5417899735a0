package finding

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

const (
	maxRivals    = 6
	maxWitnesses = 8
	maxReaches   = 256
)

// describe makes a version of a finding.
func (t *Tracker) describe(f *finding, state api.State, p *publish.Publisher) *api.Finding {
	total, was := f.recount(), f.shown
	if state == api.Withdrawn {
		return withdrawn(f, p)
	} else if f.displaced {
		return describeDisplaced(f, state, p)
	}
	out := p.Publish(&f.Record, state, interval.Of(t.began(f), total.during.Until), fmt.Sprint(f.kind, f.links))
	out.Kind, out.Severity = f.kind, api.Warning
	if f.critical {
		out.Severity = api.Critical
	} else if f.congested {
		out.Kind = api.Congestion
	}
	out.Hits, out.Harmed, out.Pending = total.trains, total.harmed, total.pending
	out.Classes, out.Timeline = total.classList(), total.timeline(out.From)
	out.SetFlips(total.flipList())
	total.extent.Describe(&out, f.quietToClose())
	t.describeRates(&out, f, p.Now)
	if f.kind == api.Delay {
		out.DelayMS = float64(total.delay) / float64(total.trains) / float64(time.Millisecond)
	}
	t.describePlace(&out, f)
	t.describeTuples(&out, f)
	t.describeSizes(&out, f)
	if total.hole() && !out.BySize && !f.nowAndThen() && !f.brief() && !f.easedSince(f.during.From) {
		out.Unreachable = t.reaches(t.withoutBystanders(f))
	}
	if state == api.Closed {
		out.Ending = t.ending(f)
	}
	out.Witnesses, out.Rivals = t.witnesses(f, max(out.From, f.surge)), t.rivals(f)
	out.Why = t.why(&out, f)
	if was != nil {
		t.keep(&out, was, f)
	}
	for _, h := range f.hits {
		if len(out.Reports) < publish.MaxReports && !h.Pending() && !slices.Contains(out.Reports, h.Seq) {
			out.Reports = append(out.Reports, h.Seq)
		}
	}
	slices.Sort(out.Reports)
	return &out
}

// keep carries over what an earlier version said from hits that are no longer at hand.
func (t *Tracker) keep(out, was *api.Finding, f *finding) {
	out.Reports = slices.Clone(was.Reports)
	if f.past.trains == 0 {
		return
	}
	if len(was.Witnesses) > 0 && (len(out.Witnesses) == 0 || f.past.during.From <= out.From) && was.From.Sub(out.From).Abs() < interval.Grain/2 && (f.surge == 0 || was.Severity == api.Critical) {
		out.Witnesses = was.Witnesses
	}
	if len(f.links) == 0 { // the topology may have lost its links
		out.Kind, out.Link, out.Suspects, out.Device, out.Cause = was.Kind, was.Link, was.Suspects, was.Device, was.Cause
	}
	if len(out.Tuples) < len(was.Tuples) && slices.Equal(out.Links(), was.Links()) {
		out.Tuples, out.CleanTuples, out.Paths, out.Rivals, out.Why = was.Tuples, was.CleanTuples, was.Paths, was.Rivals, was.Why
		out.Sizes, out.BySize = was.Sizes, was.BySize
	}
	if len(out.Unreachable) < len(was.Unreachable) && !f.easedSince(f.during.From) {
		out.Unreachable = was.Unreachable
	}
}

// withdrawn returns the last version of a finding. It keeps its place and five-tuples, and counts nothing.
func withdrawn(f *finding, p *publish.Publisher) *api.Finding {
	out := *f.shown
	out.State, out.Through = api.Withdrawn, p.Publish(&f.Record, api.Withdrawn, interval.Of(out.From, out.Until), "").Through
	out.Hits, out.Harmed, out.Pending, out.Ending = f.total.trains, f.total.harmed, api.Pending{}, ""
	out.SetFlips(nil)
	switch out.Why = "Another finding explains the harm better."; {
	case f.kind == api.Corruption:
		out.Why = "Its flips are now counted in the finding that names their port."
	case f.recalled > 0:
		out.Why = "The probes were late, not lost: they have arrived since."
	case f.early:
		out.Why = "No loss was confirmed here: the probes came late, a host dropped them, or another finding explains them."
	}
	return &out
}

func (t *Tracker) describePlace(out *api.Finding, f *finding) {
	switch f.form {
	case unlocated:
		if out.Cause = api.Unlocated; t.Fabric != nil && !t.Fabric.OneBridge() && f.kind != api.Corruption && !f.congested {
			out.Kind = api.Unknown
		}
		return
	case oneLink:
		out.Link = new(t.Fabric.API(f.links[0]))
		for _, end := range [...]string{out.Link.FromDevice, out.Link.ToDevice} {
			if d, _ := t.Fabric.Named(end); f.kind == api.Loss && t.Hosts.Unseen(end) != "" || f.kind == api.Corruption && t.Fabric.Devices[d].Host {
				out.Host = end
			}
		}
		return
	case oneCable:
		out.Link = t.worseDirection(f, f.sites[0])
	case oneSwitch:
		out.Device = t.Fabric.Devices[f.sites[0].Device].Name
	}
	links := t.suspects(f)
	if cable, _, ok := t.soleCable(f); ok {
		out.Link, links = t.worseDirection(f, cable), t.Fabric.Members(cable)
	}
	for _, l := range links {
		link := t.Fabric.API(l)
		out.Suspects = append(out.Suspects, link)
		if out.Link != nil && f.kind == api.Loss && t.Hosts.Unseen(link.FromDevice) != "" { // a host's cable, both ways
			out.Host = link.FromDevice
		}
	}
}

// worseDirection returns the direction of a cable that most of its first hits may have taken.
func (t *Tracker) worseDirection(f *finding, cable route.Site) *api.Link {
	links := t.Fabric.Members(cable)
	if was := f.shown; was != nil && was.Link != nil && slices.ContainsFunc(links, func(l topology.LinkID) bool { return t.Fabric.API(l) == *was.Link }) {
		return was.Link
	}
	hits := func(l topology.LinkID) int {
		return count(f.hits, func(h *pool.Hit) bool {
			return h.Mapped() && t.Fabric.Crosses(route.LinkSite(l), h.Route.Untraced()) > 0
		})
	}
	return new(t.Fabric.API(slices.MaxFunc(links, func(a, b topology.LinkID) int { return hits(a) - hits(b) })))
}

// soleCable reports whether a finding that was routed around lists only a cable and a switch at its end,
// or parts of those. All of that switch's traffic then took the cable, which is the likelier to have gone down.
func (t *Tracker) soleCable(f *finding) (cable route.Site, end topology.DeviceID, ok bool) {
	i := slices.IndexFunc(f.sites, func(s route.Site) bool { return s.Kind == route.Cable })
	k := slices.IndexFunc(f.sites, func(s route.Site) bool { return s.Kind == route.Switch })
	if f.form != shortlist || f.critical || !f.total.hole() || i < 0 || k < 0 {
		return cable, 0, false
	}
	cable, end = f.sites[i], f.sites[k].Device
	link := &t.Fabric.Links[cable.Link]
	return cable, end, (link.From == end || link.To == end) && !slices.ContainsFunc(f.sites, func(s route.Site) bool {
		return s.Kind > route.Cable && s.Device != end || s.Kind <= route.Cable && !t.Fabric.Has(cable, s.Link)
	})
}

// rivals lists the other links that most of a named link's hits crossed.
func (t *Tracker) rivals(f *finding) (rivals []api.Rival) {
	if f.form != oneLink || len(f.hits) == 0 {
		return nil
	}
	counts, some := map[topology.LinkID]int{}, spread(f.hits, 256)
	for _, h := range filter(some, (*pool.Hit).Mapped) { // the topology may lack a host that was hit before it came
		t.Fabric.Each(h.Taken(), func(l topology.LinkID, p float32) {
			if p >= route.Certain && l != f.links[0] {
				counts[l]++
			}
		})
	}
	links := slices.SortedFunc(maps.Keys(counts), func(a, b topology.LinkID) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	for _, l := range links[:min(len(links), maxRivals)] {
		rivals = append(rivals, api.Rival{Link: t.Fabric.API(l), Explains: counts[l] * f.total.trains / len(some)})
	}
	return rivals
}

// nowAndThen reports whether a link loses a whole train here and there, which cuts nobody off:
// the traces on those five-tuples get through.
func (f *finding) nowAndThen() bool {
	traced := filter(f.hits, func(h *pool.Hit) bool { return h.Path != nil })
	return f.form == oneLink && 2*count(traced, func(h *pool.Hit) bool { return h.Lone && int(h.Reached) >= h.Route.Way.Switches }) > len(traced)
}

// brief reports whether a fault that routes did not move off loses everything only for moments, which cuts nobody off either.
func (f *finding) brief() bool {
	const moment = 250 * time.Millisecond
	var spell interval.Interval
	for _, h := range f.hits {
		if h.At.Sub(spell.Until) > moment {
			spell = h.During()
		}
		if spell = spell.Join(h.During()); h.Unanswered || spell.Length() > moment {
			return false
		}
	}
	return f.critical
}

// reaches says between whom whole trains were lost. A rack stands for its hosts if every one of them was hit, or if the list would be too long.
func (t *Tracker) reaches(hits []*pool.Hit) (reaches []api.Reach) {
	if t.Fabric == nil {
		return nil
	}
	f := t.Fabric
	hits = filter(hits, func(h *pool.Hit) bool { return h.Whole() && h.Mapped() })
	if sure := uncontested(hits); 2*len(sure) > len(hits) {
		hits = sure
	}
	var hit [2]map[int32]map[route.EndID]bool // as sender and as receiver, by rack
	for side := range hit {
		hit[side] = map[int32]map[route.EndID]bool{}
		for _, h := range hits {
			end := [...]route.EndID{h.Route.Src, h.Route.Dst}[side]
			if hit[side][f.Ends[end].Rack] == nil {
				hit[side][f.Ends[end].Rack] = map[route.EndID]bool{}
			}
			hit[side][f.Ends[end].Rack][end] = true
		}
	}
	for coarse := 0; coarse <= 2 && (coarse == 0 || len(reaches) > maxReaches); coarse++ {
		name := func(side int, end route.EndID) string {
			rack := &f.Racks[f.Ends[end].Rack]
			if side < coarse || len(rack.Ends) > 1 && len(hit[side][f.Ends[end].Rack]) == len(rack.Ends) {
				return f.Devices[rack.Switches[0]].Name
			}
			return f.Devices[f.Ends[end].Host].Name
		}
		set := map[api.Reach]bool{}
		for _, h := range hits {
			set[api.Reach{From: name(0, h.Route.Src), To: name(1, h.Route.Dst)}] = true
		}
		reaches = slices.SortedFunc(maps.Keys(set), func(a, b api.Reach) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To)) })
	}
	return reaches[:min(len(reaches), maxReaches)]
}

// witnesses times a finding's start on the clocks of the first agents that saw its harm.
func (t *Tracker) witnesses(f *finding, first api.Instant) (witnesses []api.Witness) {
	const drifted = 20 * time.Second // by then a poor clock is 10 ms off
	pace := f.estimate
	if f.form == unlocated && f.perSecond == 0 { // no verdict has given its rate
		pace = estimate{n: float64(f.total.trains)}
		pace.perSecond = pace.n / (f.total.during.Length() + interval.Grain).Seconds()
	}
	likely, most := pace.leadTimes()
	for _, h := range f.hits {
		between := interval.Of(first, h.At)
		if len(witnesses) == maxWitnesses || len(witnesses) > 0 && between.Length() > drifted {
			break
		}
		if h.At < first || h.Wall.Year() < 1000 || h.At > first && t.Hosts.Stepped(h.Agent, between.Widen(interval.Grain)) ||
			slices.ContainsFunc(witnesses, func(w api.Witness) bool { return w.Receiver == h.Agent }) {
			continue
		}
		loss := h.Wall.Add(first.Sub(h.At))
		witnesses = append(witnesses, api.Witness{Receiver: h.Agent, FirstLoss: loss, Onset: loss.Add(-likely), OnsetEarliest: loss.Add(-most)})
	}
	return witnesses
}

// leadTimes says how long before its first loss a fault was switched on: the best estimate, and the 99% bound.
func (e *estimate) leadTimes() (likely, most time.Duration) {
	if e.n < 2 || e.perSecond == 0 {
		return 0, 0
	}
	seconds := func(s float64) time.Duration {
		return time.Duration(min(s, publish.Memory.Seconds()) * float64(time.Second))
	}
	// Waiting times are exponential, but their rate is known only from the hits so far.
	waits := (e.n - 1) * (math.Pow(0.004, -1/(e.n-1)) - 1)
	// Background hits blur the edge: each second further back costs less evidence.
	drift := e.perSecond - e.usual*math.Log1p(e.perSecond/max(e.usual, 1e-9))
	likely = min(seconds(3/e.perSecond), 45*time.Millisecond)
	return likely, max(seconds(waits/max(drift, e.perSecond/8)), likely) + interval.Grain/2
}

// why tells people what a finding rests on, in words that need no glossary.
func (t *Tracker) why(out *api.Finding, f *finding) string {
	senders, receivers := map[[16]byte]bool{}, map[[16]byte]bool{}
	for _, h := range f.hits {
		senders[h.Tuple.Src.As16()], receivers[h.Tuple.Dst.As16()] = true, true
	}
	harm := map[api.Kind]string{api.Loss: "went missing", api.Corruption: "had bits flipped", api.Delay: "came late"}[f.kind]
	text := fmt.Sprintf("%s from %s to %s %s.", plural(out.Harmed, "probe"), plural(len(senders), "sender"), plural(len(receivers), "receiver"), harm)
	add := func(when bool, format string, args ...any) {
		if when {
			text += " " + fmt.Sprintf(format, args...)
		}
	}
	add(f.why != "", "%s", f.why)
	if f.form == oneSwitch {
		add(f.sites[0].Scope.By == route.All, "They crossed %s by many different ports, so no one link explains them.", out.Device)
		add(f.sites[0].Scope.By != route.All, "%s discards the traffic for these destinations, and forwards the rest.", out.Device)
	}
	add(f.form == oneCable, "The cable lost everything in both directions.")
	add(f.total.hole() && !f.critical && f.form != oneSwitch, "It looks like a cable that went down, and that routing has moved off.")
	add(f.total.hole() && !f.critical && f.form == oneSwitch, "It looks like a switch that went down, and that routing has moved off.")
	if _, end, ok := t.soleCable(f); ok {
		add(true, "%s carries no other traffic, so it may have gone down as a whole.", t.Fabric.Devices[end].Name)
	}
	if len(out.Rivals) > 0 {
		next := out.Rivals[0]
		add(next.Explains >= out.Hits, "They also crossed %s, but its other traffic came to no harm.", next.Link)
		add(next.Explains < out.Hits, "This link explains them all; the next best, %s, explains %d%% of the harm.", next.Link, 100*next.Explains/max(out.Hits, 1))
	}
	add(out.Kind == api.Congestion, "The probes that survived beside them were held up, so a full queue dropped them.")
	add(out.BySize, "Packet size decides which are harmed: %s.", sizesHarmed(f.hits))
	add(f.worst.known(), "The loss rate is that of %s, which it hits worst.", f.worst.Traffic)
	add(f.surge != 0, "The port had a trickle of loss or congestion before; the onset is that of the rise.")
	add(out.Host != "" && f.kind == api.Corruption, "It may as well be the memory or the NIC of %s, which nothing tells from its cable.", out.Host)
	add(out.Host != "" && f.kind != api.Corruption, "The host itself may have dropped them: it has %s, whose drops no counter shows.", t.Hosts.Unseen(out.Host))
	add(f.vetting.tested != "", "%s", f.vetting.tested)
	if out.Link != nil {
		assumption := t.Fabric.Assumption(f.links[0])
		add(assumption != "", "%s", assumption)
	} else if i := slices.IndexFunc(f.links, t.Fabric.HasUnknownPort); i >= 0 && len(out.Suspects) > 0 {
		add(true, "%s", t.Fabric.Assumption(f.links[i]))
	}
	return text
}

func plural(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}
