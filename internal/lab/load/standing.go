package load

import (
	"fmt"

	"dropsight/internal/api"
	"dropsight/internal/lab/sim"
)

// A standing fault must page from floorLoss on, and must not up to harmlessLoss.
const harmlessLoss = 5e-5

// Standing describes the standing faults. Without Config.LivedIn, they are on links between switches.
type Standing = sim.Standing

// StandingFaults is what became of the standing faults.
type StandingFaults struct {
	Played int `json:"played"`
	Paged  int `json:"paged"`
	// Wrong lists those that paged or failed to against the promise, and those that had to page and whose findings all ended.
	Wrong []string `json:"wrong"`
}

// stand adds the standing faults. No floor fault strikes their links.
func (h *harm) stand(s Standing) error {
	rest := len(h.targets) - s.Links
	if err := s.Check(len(h.targets)); err != nil {
		return err
	}
	h.targets, h.standing, h.spread = h.targets[:rest], h.targets[rest:], s
	for i, link := range h.standing {
		h.loss[link] += s.Loss(i)
	}
	return nil
}

// stands reports whether a link, which may be nil, has a standing fault.
func (h *harm) stands(link *api.Link) bool {
	for _, id := range h.standing {
		if link != nil && h.API(id) == *link {
			return true
		}
	}
	return false
}

// judgeStanding compares the sightings with the standing faults.
func (h *harm) judgeStanding(seen []sighting) StandingFaults {
	paged, open, latest := map[api.Link]bool{}, map[api.Link]bool{}, map[string]sighting{}
	for _, s := range seen {
		latest[s.ID] = s
		if s.Link != nil && s.Graded() == api.Critical {
			paged[*s.Link] = true
		}
	}
	for _, s := range latest {
		if s.Link != nil && s.State == api.Open {
			open[*s.Link] = true
		}
	}
	result := StandingFaults{Played: len(h.standing), Wrong: []string{}}
	for i, id := range h.standing {
		link, loss := h.API(id), h.spread.Loss(i)
		wrong := func(how string) { result.Wrong = append(result.Wrong, fmt.Sprintf("%v at %.2g %s", link, loss, how)) }
		if paged[link] {
			result.Paged++
		}
		switch {
		case loss >= floorLoss && !paged[link]:
			wrong("never paged")
		case loss >= floorLoss && !open[link]:
			wrong("was closed")
		case loss <= harmlessLoss && paged[link]:
			wrong("paged")
		}
	}
	return result
}
