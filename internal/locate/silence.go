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
	judged  api.Instant // the Until that owner knows of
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
		if s.owner == nil && s.lasting() && l.now.Sub(s.judged) > retry {
			s.judged = l.now
			if sites, reason := l.silenced(s); sites != nil {
				l.convictSilence(s, sites, reason)
			}
		}
		if e := s.owner; e != nil && s.Until > s.judged && len(e.sites) > 0 {
			s.judged, e.changed, e.grew = s.Until, true, l.now
			e.addSpan(span{window: s.window(), channel: hole, load: l.meanLoad(e.sites, s.At), usual: cleanRate, least: 0.01})
		}
	}
}

func (l *Locator) convictSilence(s *silence, sites []site, reason string) {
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
	e.silent = appendBounded(e.silent, s, maxWitnesses)
	s.owner, s.judged = e, 0
}

// silenced returns the sites that could have caused s, or nil if it is too early to say or the fabric is not to blame.
func (l *Locator) silenced(s *silence) (sites []site, reason string) {
	uplinks := l.fabric.Uplinks(s.Addr)
	if len(uplinks) == 0 || l.hosts.troubled(s.agent, s.window(), "") {
		return nil, ""
	}
	self, tor := l.fabric.Links[uplinks[0]].From, l.fabric.Links[uplinks[0]].To
	hearing := filter(l.hosts.all, func(h *host) bool { return l.hears(h, s) })
	if l.stale.misplaced(self) || len(hearing) < 2 || 2*len(filter(l.silences, s.during)) > len(l.hosts.all)+1 {
		return nil, ""
	}
	var mates, matesHearing, matesSilent int
	for _, down := range l.fabric.Devices[tor].Out {
		mate := l.hosts.byName[l.fabric.Devices[l.fabric.Links[down].To].Name]
		if mate == nil || mate.name == s.agent {
			continue
		}
		mates++
		if slices.Contains(hearing, mate) {
			matesHearing++
		} else if slices.ContainsFunc(l.silences, func(o *silence) bool { return o.agent == mate.name && s.during(o) }) {
			matesSilent++
		}
	}
	for _, up := range uplinks {
		if s.Deaf {
			up = l.fabric.Links[up].Reverse
		}
		sites = append(sites, site(up))
	}
	slices.Sort(sites)
	waited := l.now.Sub(s.arrived) > closeAfter
	switch {
	case matesHearing > 0 && s.Deaf:
		return sites, "The agent is running but hears nobody, while others in its rack do."
	case matesHearing > 0:
		return sites, "The agent hears its peers but none hears it, while others in its rack are heard."
	case matesSilent > 0 && (matesSilent == mates || waited):
		return []site{l.fabric.switchSite(tor)}, "Every running agent under this switch has lost touch with its peers."
	case mates == 0 && !s.Deaf && len(l.fabric.Trunks(tor)) > 1:
		return sites, "The agent hears its peers but none hears it, by any of its ToR's uplinks."
	case mates == 0 || waited:
		return l.withUplinks(sites, tor, s.Deaf), "The agent has lost touch with its peers, and no other in its rack can tell its link from its ToR's."
	}
	return nil, ""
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

// hears reports whether h was in touch with its peers during s. It has had time to say otherwise, and has not.
func (l *Locator) hears(h *host, s *silence) bool {
	return h.hearing > s.At.Add(time.Second) && h.caughtUp > s.arrived.Add(time.Second) &&
		!l.hosts.troubled(h.name, s.window(), "") &&
		!slices.ContainsFunc(l.silences, func(o *silence) bool { return o.agent == h.name && s.during(o) })
}

// silentTuples returns five-tuples that crossed the link of a silent agent.
func (l *Locator) silentTuples(e *episode) (tuples []api.Tuple) {
	for _, s := range e.silent {
		tuples = append(tuples, s.Tuples...)
	}
	if len(tuples) == 0 { // a deaf agent cannot know what it missed, but its peers have traced some
		for _, s := range l.seen.clean[e.sites[0]] {
			tuples = append(tuples, s.Tuple)
		}
	}
	return tuples[:min(len(tuples), maxTuples)]
}
