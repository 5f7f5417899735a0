package veto

import (
	"slices"
	"time"

	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

// A hit that another fault may have caused is no witness for this one.

// independent leaves out the witnesses that another fault may have harmed. It returns nil if the rest could be that fault's too,
// with traces that were made after routes had moved.
func (c *check) independent(all []witness, others []Claim) (own []witness) {
	rates := make([][infer.Classes]float64, len(others))
	for i := range others {
		rates[i] = others[i].rates()
	}
	mine := c.rates()
	theirs := func(w *witness, r route.Route) bool {
		chance, usual := 0.0, false
		for i := range others {
			// A claim that lists the other's place may have been given all of its later hits.
			if o := &others[i]; o.During.Widen(time.Second).Meets(w.During()) || !c.Whole && c.holds(o.Sites[0]) {
				rate, reach := rates[i][w.Class()], o.reach(c.Fabric, r)
				chance, usual = chance+rate*reach, usual || reach > 0 && rate > usualShare*min(o.Rate, 1)
			}
		}
		// After a route change the claim's own rate may be far off, so it is enough that the other often does such harm.
		return c.Rerouted && usual || chance > 0 && slack*chance >= mine[w.Class()]*c.reach(c.Fabric, r)/2
	}
	var apart int
	var round []witness // their traces lead round the others
	for i := range all {
		switch w := &all[i]; {
		case c.Whole && c.Rate >= total && !w.route.Traced() && !c.surelyTheirs(w, others):
			apart++ // dead siblings share such trains, and only the counts show that it takes both
		case theirs(w, w.route):
			continue
		case theirs(w, w.route.Untraced()):
			round = append(round, *w)
		default:
			apart++
		}
		own = append(own, all[i])
	}
	// No route change gathers a fault's hits on one host's link, so a few traces will do there, whenever they were made.
	if at := c.Sites[0]; !c.Whole && !c.Rerouted && at.Kind == route.Link && c.Fabric.HostLink(at.Link) && len(round) > faintMoments &&
		!slices.ContainsFunc(others, func(o Claim) bool { return o.Rate >= total }) {
		return own
	}
	var led moments
	stale := c.bunched(round, others)
	for i := range round {
		if !stale[round[i].Hit] {
			led.add(&round[i])
		}
	}
	if apart < len(all) && led.n < c.shadowMoments(others) && (apart < leastAvoiding || float64(apart) < avoidingShare*float64(len(all))) {
		return nil
	}
	return slices.DeleteFunc(own, func(w witness) bool { return stale[w.Hit] })
}

// shadowMoments returns how often traces must have led round some faults, for hits not to be theirs.
// A faint fault seldom has a hit in the time that a trace takes, so few route changes leave a wrong one.
func (c *check) shadowMoments(others []Claim) int {
	if c.Whole || slices.ContainsFunc(others, func(o Claim) bool { return o.Rate > faint }) {
		return heavyMoments
	}
	return faintMoments
}

// bunched returns the witnesses that came in a few bunches, each of which one route change could have given wrong traces.
// That is how a heavy fault's hits come to lead round it: all those of the moment before the change do.
// Routes that are known to move may have done so many times, so a heavy fault's bunches need not be a large share then.
func (c *check) bunched(witnesses []witness, others []Claim) map[*pool.Hit]bool {
	if c.Whole { // those are all traced in a few rounds
		return nil
	}
	stale, share := map[*pool.Hit]bool{}, bunchShare
	if c.Rerouted && slices.ContainsFunc(others, func(o Claim) bool { return o.Rate > heavy }) {
		share = 0
	}
	for range mostBunches {
		var most []*pool.Hit
		for _, w := range witnesses {
			var bunch []*pool.Hit
			for _, x := range witnesses {
				if !stale[x.Hit] && x.doubt.Widen(interval.Grain).Holds(w.doubt.Until) {
					bunch = append(bunch, x.Hit)
				}
			}
			if len(bunch) > len(most) {
				most = bunch
			}
		}
		if float64(len(most)) < max(leastBunch, share*float64(len(witnesses)-len(stale))) {
			break
		}
		for _, h := range most {
			stale[h] = true
		}
	}
	return stale
}

// accounted reports whether a partial loss may have crossed another claim that is between switches, or far heavier.
// The search takes a switch that picks hosts for faults on their links, so those account for nothing.
func (c *check) accounted(h *pool.Hit) bool {
	const far = 4
	accounts := func(o Claim) bool {
		trunk := o.Sites[0].Kind == route.Link && !c.Fabric.HostLink(o.Sites[0].Link)
		return (trunk || o.Rate > far*c.Rate) && o.During.Widen(interval.Grain).Holds(h.At) && o.reach(c.Fabric, h.Taken()) > 0
	}
	return !c.Whole && (slices.ContainsFunc(c.larger, accounts) || slices.ContainsFunc(c.peers, accounts))
}

func (c *check) surelyTheirs(w *witness, others []Claim) bool {
	return slices.ContainsFunc(others, func(o Claim) bool { return o.Whole && o.reach(c.Fabric, w.route) >= route.Certain })
}
