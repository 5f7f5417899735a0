package locate

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// A silence is an agent's word that it hears nobody, or that nobody hears it.
// A lasting total loss on a host's link leaves no other trace.
type silence struct {
	api.Silence
	agent   string
	seq     uint64
	arrived api.Instant
	owner   *episode
	tried   api.Instant
	told    api.Instant // the Until that owner knows of
}

type silences []*silence

func (s *silence) window() window { return window{s.At, s.Until} }

func (all *silences) note(r *api.SavedReport, reported api.Silence) {
	reported.Until = min(max(reported.At, reported.Until), r.Saved)
	for _, s := range *all {
		if s.Addr == reported.Addr && s.Deaf == reported.Deaf && s.window().widen(time.Second).meets(window{reported.At, reported.Until}) {
			s.Until = max(s.Until, reported.Until)
			return
		}
	}
	*all = append(*all, &silence{Silence: reported, agent: r.Agent, seq: r.Seq, arrived: r.Saved})
}

// lasting reports whether s is longer than delay could make it: 2 s one way, and twice that for an acknowledgement.
func (s *silence) lasting() bool {
	return s.window().length() > 4500*time.Millisecond || s.Deaf && s.window().length() > 2500*time.Millisecond
}

// judgeSilences convicts the links, or the ToRs, of agents whose silence nothing else explains.
func (l *Locator) judgeSilences() {
	l.silences = slices.DeleteFunc(l.silences, func(s *silence) bool {
		return l.now.Sub(max(s.Until, s.arrived)) > episodeGap
	})
	for _, s := range l.silences {
		// A shortlist may narrow when a rack-mate comes back.
		if (s.owner == nil || !s.owner.named && s.Until > s.tried.Add(-closeAfter)) && s.lasting() && l.now.Sub(s.tried) > retry {
			s.tried = l.now
			if sites, reason := l.silenced(s); sites != nil {
				l.convictSilence(s, sites, reason)
			}
		}
		if e := s.owner; e != nil && s.Until > s.told && len(e.sites) > 0 {
			s.told = s.Until
			e.goesOn(s.window(), l.meanLoad(e.sites, s.At), l.now)
		}
	}
}

// goesOn notes that e's fault, which has that load, lost everything during w although no hits show it.
func (e *episode) goesOn(w window, load float64, now api.Instant) {
	e.changed, e.grew = true, now
	e.addSpan(span{window: w, channel: hole, load: load, usual: cleanRate, least: 0.01})
}

func (l *Locator) convictSilence(s *silence, sites []site, reason string) {
	if s.owner != nil && len(sites) > 1 {
		return
	}
	v := &verdict{excess: excess{window: s.window()}, leader: sites[0], suspects: sites, tied: sites, lasting: true}
	e := l.continuedBy(hole, v)
	if e == nil {
		e = l.episodes.open(api.Loss, l.now)
	}
	if !e.named {
		l.episodes.place(e, sites)
		e.convicted, e.channel, e.reason = true, hole, reason
		l.name(e)
	}
	if s.owner == e {
		return
	}
	if uplinks := l.fabric.Uplinks(s.Addr); s.Deaf { // it cannot know what it missed, but its peers have traced some
		s.Tuples = l.seen.tuples(l.fabric.Links[uplinks[0]].Reverse)
	}
	e.silent = appendBounded(e.silent, s, maxWitnesses)
	s.owner, s.told = e, 0
}

// silenced returns the sites that could have caused s, or nil if it is too early to say or the fabric is not to blame.
func (l *Locator) silenced(s *silence) (sites []site, reason string) {
	uplinks := l.fabric.Uplinks(s.Addr)
	if len(uplinks) == 0 || !l.hosts.outlasts(s.agent, s.window()) {
		return nil, ""
	}
	self, tor := l.fabric.Links[uplinks[0]].From, l.fabric.Links[uplinks[0]].To
	whole := []site{l.fabric.switchSite(tor)}
	if slices.ContainsFunc(l.episodes.bySite[whole[0]], func(e *episode) bool { return e.named && e.lostTrainsThroughout(s.window()) }) {
		return whole, ""
	}
	hearing := filter(l.hosts.all, func(h *host) bool { return l.hears(h, s) })
	if l.stale.misplaced(self) || len(hearing) < 2 || 2*len(filter(l.silences, s.during)) > len(l.hosts.all)+1 {
		return nil, ""
	}
	rackwide, undecided := l.rackwide(s, tor)
	if undecided {
		return nil, ""
	}
	mates := l.mates(self, tor)
	var matesHearing, matesSilent, matesAwaited int
	for _, mate := range mates {
		switch {
		case slices.Contains(hearing, mate) && !rackwide:
			matesHearing++
		case l.silences.shared(mate, s) || slices.Contains(hearing, mate):
			matesSilent++
		case l.mayHear(mate, s) && l.now.Sub(s.arrived) <= closeAfter:
			matesAwaited++
		}
	}
	for _, up := range uplinks {
		if s.Deaf {
			up = l.fabric.Links[up].Reverse
		}
		sites = append(sites, site(up))
	}
	slices.Sort(sites)
	switch {
	case matesHearing > 0 && s.Deaf:
		return sites, "The agent is running but hears nobody, while others in its rack do."
	case matesHearing > 0:
		return sites, "The agent hears its peers but none hears it, while others in its rack are heard."
	case matesAwaited > 0:
		return nil, ""
	case matesSilent > 0:
		return whole, "Every running agent under this switch has lost touch with its peers."
	case len(mates) == 0 && !s.Deaf && len(l.fabric.Trunks(tor)) > 1:
		return sites, "The agent hears its peers but none hears it, by any of its ToR's uplinks."
	}
	return l.withUplinks(append(sites, whole...), tor, s.Deaf), aloneInRack
}

const aloneInRack = "The agent has lost touch with its peers, and no other in its rack can tell its link from its ToR's."

// lostTrainsThroughout reports whether a black hole of e covers most of w.
func (e *episode) lostTrainsThroughout(w window) bool {
	return slices.ContainsFunc(e.spans, func(sp *span) bool { return sp.channel == hole && sp.shareOf(w) > 0.5 })
}

// mates returns the hosts under tor that have ever been heard of, other than self.
func (l *Locator) mates(self, tor topology.DeviceID) (mates []*host) {
	for _, down := range l.fabric.Devices[tor].Out {
		id := l.fabric.Links[down].To
		if h := l.hosts.byName[l.fabric.Devices[id].Name]; h != nil && id != self {
			mates = append(mates, h)
		}
	}
	return mates
}

func (l *Locator) withUplinks(sites []site, tor topology.DeviceID, inbound bool) []site {
	for _, up := range l.fabric.Trunks(tor) {
		if inbound {
			up = l.fabric.Links[up].Reverse
		}
		sites = append(sites, site(up))
	}
	return union(sites, nil)
}

func (s *silence) during(other *silence) bool { return s.window().meets(other.window()) }

// shared reports whether h was silent during s too.
func (all silences) shared(h *host, s *silence) bool {
	return slices.ContainsFunc(all, func(o *silence) bool { return o.agent == h.name && s.during(o) })
}

// hears reports whether h was in touch with its peers during s. It has had time to say otherwise, and has not.
func (l *Locator) hears(h *host, s *silence) bool {
	from := h.back(s.window())
	return h.hearing > from.Add(time.Second) && h.caughtUp > max(s.arrived.Add(time.Second), from.Add(noticed)) &&
		l.hosts.outlasts(h.name, s.window()) && !l.silences.shared(h, s)
}

// mayHear reports whether h, which has not said either way, may yet turn out to have been in touch during s.
// A host that is down or in trouble is no witness, and is not waited for unless its probes are seen to get through.
func (l *Locator) mayHear(h *host, s *silence) bool {
	if h.through() < l.current() { // it may be on its way back from the same outage of the collectors
		return l.now.Sub(s.arrived) < trickle
	}
	inTouch := h.glimpsed
	if s.Deaf {
		inTouch = h.hearing
	}
	return !l.hosts.troubled(h.name, s.window(), "") || inTouch > max(h.back(s.window()), s.Until.Add(-l.hosts.interval-time.Second))
}

// noticed is how long a silence takes to be reported by every agent that shares it. A shorter one may reach only the first.
const noticed = 5500 * time.Millisecond

// outlasts reports whether w went on for long enough to be noticed while the named host ran without trouble.
func (hs *hosts) outlasts(name string, w window) bool {
	w.from = hs.byName[name].back(w)
	return w.until.Sub(w.from) >= noticed && !hs.troubled(name, w, "")
}

// silentTuples returns five-tuples that crossed the link of a silent agent.
func (l *Locator) silentTuples(e *episode) (tuples []api.Tuple) {
	for _, s := range e.silent {
		tuples = append(tuples, s.Tuples...)
	}
	return tuples[:min(len(tuples), maxTuples)]
}
