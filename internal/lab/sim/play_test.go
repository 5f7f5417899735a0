package sim

import (
	"context"
	"testing"
	"time"

	realagent "dropsight/internal/agent"
	"dropsight/internal/agent/uplink"
	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// countingLink stands for collectors that only count the final losses.
type countingLink struct {
	orders       uplink.Orders
	hits, traced int
}

func (l *countingLink) Orders() *uplink.Orders             { return &l.orders }
func (l *countingLink) Interrupt(api.Cause, time.Duration) {}

func (l *countingLink) Step(s realagent.Source) { l.count(s.Evidence().Hits) }

func (l *countingLink) count(hits []api.Hit) {
	for _, h := range hits {
		if l.hits++; h.Path != nil {
			l.traced++
		}
	}
}

func TestShardsFindWhatOneSimulatedFleetDoes(t *testing.T) {
	const length = 4 * time.Second
	c := Campaign{
		Config:   Config{Topology: build(t, small), Seed: 1, Background: 1e-4},
		Standing: Standing{Links: 4, Least: 1e-4, Most: 1e-3}, Quiet: length - Deadline,
	}
	simulated, want := bareFleet(t, c.Config), &countingLink{}
	if err := simulated.stand(c.Standing); err != nil {
		t.Fatal(err)
	}
	stage := Stage{Links: map[topology.DeviceID]Link{}, Shards: 3, Watch: func(context.Context) []Version { return nil }}
	for _, a := range simulated.hosts {
		stage.Links[a.id] = &countingLink{orders: uplink.Orders{Roster: new(simulated.Plan().Roster()), Assignment: a.plan}}
		a.carrier = &source{agent: a, link: want}
	}
	run(t, simulated, length)
	if _, err := c.Play(t.Context(), stage); err != nil {
		t.Fatal(err)
	}
	var hits, traced int
	for _, link := range stage.Links {
		hits, traced = hits+link.(*countingLink).hits, traced+link.(*countingLink).traced
	}
	if want.traced < 300 || !within(float64(hits), float64(want.hits), 0.2) || !within(float64(traced), float64(want.traced), 0.2) {
		t.Errorf("%d hits, %d of them traced; want about %d and %d", hits, traced, want.hits, want.traced)
	}
}

func TestStandingFaultsAreJudged(t *testing.T) {
	topo := build(t, small)
	type version struct {
		id     string
		fault  int // 0 is harmless, and 1 must page
		state  api.State
		second time.Duration
	}
	for name, c := range map[string]struct {
		saved []version
		want  Count
	}{
		"right":    {[]version{{"a", 1, api.Open, 50}, {"a", 1, api.Open, 90}}, ""},
		"never":    {nil, StandingLate},
		"late":     {[]version{{"a", 1, api.Open, 61}}, StandingLate},
		"again":    {[]version{{"a", 1, api.Open, 5}, {"b", 1, api.Open, 90}}, StandingPagedAgain},
		"closed":   {[]version{{"a", 1, api.Open, 5}, {"a", 1, api.Closed, 70}, {"a", 1, api.Open, 90}}, StandingClosed},
		"taken":    {[]version{{"a", 1, api.Open, 5}, {"a", 1, api.Withdrawn, 70}}, StandingClosed},
		"harmless": {[]version{{"a", 1, api.Open, 5}, {"b", 0, api.Open, 9}}, HarmlessPaged},
	} {
		f := bareFleet(t, Config{Topology: topo})
		if err := f.stand(Standing{Links: 2, Least: 1e-5, Most: 1e-3}); err != nil {
			t.Fatal(err)
		}
		for _, v := range c.saved {
			f.Saved = append(f.Saved, Version{At: v.second * time.Second, Finding: api.Finding{
				ID: v.id, Kind: api.Loss, State: v.state, Severity: api.Critical,
				Link: new(topo.API(f.standing[v.fault].Link)), From: origin, Until: origin.Add(v.second * time.Second),
			}})
		}
		counts := score(f, nil).Counts
		for _, wrong := range StandingWrongs {
			if counts[StandingDue] != 1 || (counts[wrong] == 1) != (wrong == c.want) {
				t.Errorf("%s: %v, want only %q", name, counts, c.want)
				break
			}
		}
	}
}
