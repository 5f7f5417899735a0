package sim

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

const (
	// ColdStart is how long collectors have to page the faults that were there before them.
	// It counts from when all agents have started.
	ColdStart = time.Minute
	// A standing fault must page from plan.PromisedLoss on, and must not up to harmlessLoss.
	harmlessLoss = critical / 2
	// forever outlasts any run.
	forever = 1000 * time.Hour
)

// Standing describes links that are faulty throughout. Their losses go from Least to Most in equal ratios.
type Standing struct {
	Links int     `json:"links"`
	Least float64 `json:"least"`
	Most  float64 `json:"most"`
	// Levels, if set, is how many different losses there are. Otherwise each link has its own.
	Levels int `json:"levels,omitempty"`
}

// Loss returns what the fault with an index loses.
func (s Standing) Loss(i int) float64 {
	levels := cmp.Or(s.Levels, s.Links)
	return s.Least * math.Pow(s.Most/s.Least, float64(i*levels/max(s.Links, 1))/float64(max(levels-1, 1)))
}

// Check refuses faults that cannot be played on a fabric with room for so many.
func (s Standing) Check(room int) error {
	switch {
	case s.Links < 0 || s.Links > room:
		return fmt.Errorf("the topology has room for 0 to %d standing faults", room)
	case s.Links > 0 && !(s.Least > 0 && s.Least <= s.Most && s.Most <= 0.1):
		return fmt.Errorf("standing losses must rise from above 0 to at most 0.1, and not from %g to %g", s.Least, s.Most)
	}
	return nil
}

// LiveIn gives the fleet what one that has been in use for years has, in proportion to its hosts.
// It keeps a background, an unevenness and standing faults that are set already.
func (c *Campaign) LiveIn() {
	const fullSize, mostStanding = 4000, 500
	hosts := 0
	for _, d := range c.Topology.Devices {
		if d.Host {
			hosts++
		}
	}
	scale := float64(hosts) / fullSize
	c.Background, c.Uneven = cmp.Or(c.Background, 1e-5), cmp.Or(c.Uneven, 1.15)
	if c.Settles = true; c.Standing.Links == 0 {
		c.Standing = Standing{Links: min(int(200*scale), mostStanding), Least: 1e-5, Most: 1e-2}
		if c.ByTier {
			c.Standing.Levels = 7 // as in scenarios/large/4000-agents.yaml
		}
	}
	onHosts, onCables := 0.1*scale/4, 0.1*scale/2 // each once in 10 s, in all its kinds together
	c.Trouble = Trouble{
		Pauses: onHosts, Kills: onHosts, CutOffs: onHosts, Overloads: onHosts,
		Drains: onCables, CableDowns: onCables, Bursts: 5 * scale,
	}
}

// stand injects the standing faults. It draws from a source of its own.
func (f *Fleet) stand(s Standing) error {
	if err := s.Check(len(f.faults) / 4); err != nil {
		return err
	}
	random := newRandom(f.cfg.Seed, 4)
	order := random.Perm(len(f.faults))
	if f.cfg.ByTier {
		order = tiersOf(f.cfg.Topology).deal(random)
	}
	for i, l := range order[:s.Links] {
		f.standing = append(f.standing, f.Inject(Fault{Link: topology.LinkID(l), For: forever, Rate: s.Loss(i)}))
	}
	return nil
}

// standsOn reports whether either direction of a cable has a standing fault.
func (f *Fleet) standsOn(l topology.LinkID) bool {
	back := f.network.Links[l].Reverse
	return slices.ContainsFunc(f.standing, func(fault *Fault) bool { return fault.Link == l || fault.Link == back })
}

// judgeStanding counts how a standing fault was paged.
func (s *scorer) judgeStanding(fault *Fault) {
	pages, first := map[string]bool{}, forever
	for _, v := range s.named[fault] {
		if v.Graded() == api.Critical {
			pages[v.ID], first = true, min(first, v.At)
		}
	}
	wrong := func(count Count) {
		s.Counts[count]++
		s.note("%s: %s, which loses %.2g", count, s.network.API(fault.Link), fault.Rate)
	}
	if fault.Rate+s.background.loss[fault.Link] <= harmlessLoss && len(pages) > 0 {
		wrong(HarmlessPaged)
	}
	if fault.Rate < plan.PromisedLoss {
		return
	}
	s.Counts[StandingDue]++
	if first > s.cfg.StartOver+ColdStart {
		wrong(StandingLate)
	}
	if len(pages) > 1 {
		wrong(StandingPagedAgain)
	}
	if slices.ContainsFunc(s.named[fault], func(v *Version) bool { return s.ended[v.ID] && pages[v.ID] }) {
		wrong(StandingClosed)
	}
}
