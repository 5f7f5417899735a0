package locate

import (
	"slices"
	"time"

	"dropsight/internal/api"
)

const (
	// A port with a recent finding may fall this far short of the thresholds.
	repeatOdds = 7
	// patience is how long, from its first hit's arrival, a verdict waits for evidence that singles out one site.
	// Partial losses get longer: a shortlist takes hits that may be other faults', so those should be decided first.
	patience, partialPatience = 3 * time.Second, 4500 * time.Millisecond
	retry                     = 200 * time.Millisecond
	// maxEffort bounds the trials of one Step, in hits and candidates looked at.
	maxEffort = 40_000
	// delayLeads is how many leads about delay are looked into, four times a second.
	delayLeads = 3
)

// investigate follows up the pool's leads, and opens or resumes an episode for each that holds.
func (l *Locator) investigate(p *pool) {
	l.effort = 0
	tried := map[*hit]bool{}
	leads := p.screen(l.now)
	if p.channel == delayed { // busy hosts can make a flood of these, and loss must not wait for it
		leads = leads[:min(len(leads), delayLeads)]
	}
	for _, ld := range leads {
		x := p.assess(ld.site, p.clues(ld))
		p.hold(ld.site, x, l.now)
		bar := 0.0
		if l.episodes.lately(ld.site, p.channel.kind(), ld.window) {
			bar = -repeatOdds
		}
		fresh := 2*len(filter(x.hits(), func(h *hit) bool { return tried[h] })) <= len(x.clues)
		// A heavy fault's lead has only its traced hits, and the others seem to fall elsewhere. Its trial has them all.
		worthy := (x.surplus >= bar || dense(x.hits()) && x.standing > float64(len(x.clues))) && fresh && x.vouched() && !l.awaitsBacklogs(p.channel, &x)
		if worthy && l.effort > maxEffort {
			return
		}
		if ld.due = l.now.Add(max(retry, l.now.Sub(ld.fresh)/4)); worthy {
			for _, c := range l.try(p, ld, x, bar) {
				tried[c.hit] = true
			}
		}
	}
}

// try holds a trial for x, the excess of ld, and acts on its verdict. It returns the verdict's clues.
func (l *Locator) try(p *pool, ld *lead, x excess, bar float64) []clue {
	own := setOf(x.hits())
	focus := func(h *hit) bool { return own[h] }
	hits := p.gather(ld, x)
	if same := alike(x.hits()); same != nil {
		hits = filter(hits, same)
	}
	v := l.judge(p, hits, focus)
	if v != nil && !l.provesLoss(v) { // the reports may be enough by themselves
		if p.assess(ld.site, confirmed(p.clues(ld))).surplus < bar {
			return v.clues
		}
		v = l.judge(p, filter(hits, func(h *hit) bool { return !h.warning }), focus)
	}
	if v == nil {
		return nil
	}
	if !l.decide(p, v) && p.channel != flipped {
		for _, w := range v.bursts {
			l.setAside(p, hits, setOf(v.all), w)
		}
	}
	return v.clues
}

// decide acts on a verdict, or leaves its hits in the pool to wait for more and returns false.
func (l *Locator) decide(p *pool, v *verdict) bool {
	wait := patience
	if p.channel == partial {
		wait = partialPatience
	}
	plenty := len(v.clues) >= 64 && v.length() >= 500*time.Millisecond
	due := plenty || l.now.Sub(v.clues[0].arrived) >= max(wait, v.length()/2)
	l.widenToSwitch(p.channel, v)
	if e, clues, sure := l.resumedBy(p.channel, v); e != nil {
		if !sure && !due && (p.channel == partial || !l.settled(v)) || len(v.bursts) > 1 {
			return false
		}
		l.adopt(p, e, v, clues)
		return true
	}
	if v.surplus < 0 || !v.lasting || l.awaitsWitnesses(p.channel, v) {
		return false
	}
	if !v.clear && !due && (!l.settled(v) || !l.fabric.onePlace(v.suspects)) {
		return false
	}
	l.convict(p, v)
	return true
}

// settled reports whether v's evidence has stopped arriving.
func (l *Locator) settled(v *verdict) bool {
	var arrived api.Instant
	for _, c := range v.clues {
		arrived = max(arrived, c.arrived)
	}
	gap := v.length() / time.Duration(len(v.clues))
	return l.now.Sub(arrived) > min(max(4*gap, 600*time.Millisecond), 10*time.Second)
}

// widenToSwitch settles a shortlist of a switch and some of its links, if v shows like harm on its other links meanwhile.
func (l *Locator) widenToSwitch(c channel, v *verdict) {
	const alike = 4
	if !v.lasting || !dense(v.hits()) || l.fabric.isSwitch(v.leader) {
		return
	}
	for _, d := range l.fabric.ends(v.leader) {
		whole := l.fabric.switchSite(d)
		for _, e := range slices.Clone(l.episodes.bySite[whole]) {
			sp := e.spanNear(c, v.window, time.Second)
			if e.convicted && !e.named && sp != nil && !slices.Contains(e.sites, v.leader) && alike*min(sp.rate(), v.rate) > max(sp.rate(), v.rate) &&
				10*len(filter(v.clues, func(k clue) bool { return e.weight(l.evidence(k.hit)) > 0 })) < len(v.clues) {
				l.episodes.place(e, []site{whole})
			}
		}
	}
}
