package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"go.yaml.in/yaml/v3"

	"dropsight/internal/api"
)

// BackgroundID stands for the scenario's background loss in the truth log.
const BackgroundID = "background"

// defaultLength is the least that an event which lasts to the end gets, if no duration is stated.
const defaultLength = 10

// Action is one occurrence of an event, with its own ID, At, Links and Hosts.
// An event that occurs more than once has the IDs "id#1", "id#2" and so on.
type Action struct {
	Event
	Of string // the event's ID
}

// Until returns when the action ends, which may be never.
func (a *Action) Until() Seconds {
	if a.Lasts() {
		return Seconds(math.Inf(1))
	}
	return a.At + a.For
}

// drawTimeline also extends the run to the end of its last event.
func (s *Scenario) drawTimeline() error {
	d := newDraw(s, s.Seed)
	// Agents go first, so that a port is picked only while it has a healthy witness.
	for _, target := range []Target{Agents, Collectors, Ports} {
		for _, e := range s.Events {
			if e.Target() != target {
				continue
			}
			actions, err := d.expand(e, maxActions-len(s.Timeline))
			if err != nil {
				return fmt.Errorf("event %q: %w", e.ID, err)
			}
			s.Timeline = append(s.Timeline, actions...)
		}
	}
	slices.SortStableFunc(s.Timeline, func(a, b Action) int { return cmp.Compare(a.At, b.At) })
	stated := s.Duration
	for _, a := range s.Timeline {
		switch {
		case !a.Lasts():
			s.Duration = max(s.Duration, a.At+a.For)
		case stated == 0:
			s.Duration = max(s.Duration, a.At+defaultLength)
		case a.At >= stated:
			return fmt.Errorf("event %q starts at %v s and lasts to the end, but duration is %v s", a.Of, a.At, stated)
		}
	}
	return within("the last event's end", float64(s.Duration), 0, maxSeconds)
}

// ParseEvent reads one event for a lab that is running s. Its times count from now.
func (s *Scenario) ParseEvent(text []byte, defaultID string) ([]Action, error) {
	var e Event
	var written yaml.Node
	if err := decode(text, &e, &written); err != nil {
		return nil, err
	}
	e.ID = cmp.Or(e.ID, defaultID)
	if err := e.resolve(&written, s); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(s.Events, func(own Event) bool { return own.ID == e.ID }) {
		return nil, fmt.Errorf("the scenario has an event %q", e.ID)
	}
	if e.Do == "agent_join" {
		return nil, errors.New("every agent has joined already; use agent_stop")
	}
	return newDraw(s, rand.Uint64()).expand(e, maxActions)
}

func (d *draw) expand(e Event, room int) (actions []Action, err error) {
	repeat := cmp.Or(e.Repeat, &Repeat{Times: 1})
	each := max(e.Pick, 1)
	if e.Stagger > 0 && e.Pick == 0 {
		each = len(e.Hosts)
	}
	if repeat.Times*each > room {
		return nil, fmt.Errorf("the events add up to more than %d", maxActions)
	}
	hosts, links := newDeck(d.rng, e.Hosts, func(string) int { return 0 }), newDeck(d.rng, e.Links, d.tierAndDirection)
	for round := range repeat.Times {
		for i := range each {
			a := Action{Event: e, Of: e.ID}
			a.At += Seconds(round)*repeat.Every + Seconds(i)*e.Stagger + Seconds(d.rng.Float64())*e.Jitter
			switch {
			case e.Pick > 0 && e.Target() == Ports:
				a.Links = []api.Link{links.deal(d.linkFree(&a, episode), d.linkFree(&a, breather))}
			case e.Pick > 0:
				a.Hosts = []string{hosts.deal(d.hostFree(&a))}
			case e.Stagger > 0:
				a.Hosts = e.Hosts[i : i+1]
			}
			if repeat.Times*each > 1 {
				a.ID = fmt.Sprintf("%s#%d", e.ID, len(actions)+1)
			}
			d.occupy(&a)
			actions = append(actions, a)
		}
	}
	return actions, nil
}
