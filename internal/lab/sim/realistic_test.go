package sim

import (
	"testing"
	"time"

	"dropsight/internal/api"
)

// listener notes when it first heard each agent, and how many losses looked as if they had met a queue.
type listener struct {
	noLocator
	first        map[string]api.Instant
	losses, held int
	hostEvents   int
}

func (l *listener) Heartbeat(agent string, _ *api.Heartbeat, now api.Instant) {
	if l.first[agent] == 0 {
		l.first[agent] = now
	}
}

func (l *listener) Report(r *api.SavedReport) {
	l.hostEvents += len(r.Host)
	for _, h := range r.Hits {
		if h.Queue == nil {
			continue
		}
		l.losses++
		if h.Queue.Wait > api.Held(h.Queue.Quiet) {
			l.held++
		}
	}
}

func TestARealisticFleetStartsSlowlyJittersAndHasFaultsInEveryTier(t *testing.T) {
	const start = 6 * time.Second
	c := Campaign{Config: Config{Topology: build(t, small), Seed: 1}}
	c.MakeRealistic(start)
	f, heard := fleet(t, c.Config), &listener{first: map[string]api.Instant{}}
	f.locator = heard
	if err := f.stand(Standing{Links: 12, Least: 1e-3, Most: 1e-2, Levels: 2}); err != nil {
		t.Fatal(err)
	}
	run(t, f, start+4*time.Second)

	starts, late := c.Starts(), 0
	for _, a := range f.hosts {
		at := f.since(heard.first[a.name])
		if at < starts[a.id] || at > starts[a.id]+time.Second+2*tick {
			t.Errorf("%s starts at %v, and was first heard at %v", a.name, starts[a.id], at)
		}
		if at > start/2 {
			late++
		}
	}
	if late < len(f.hosts)/4 || heard.hostEvents > 0 {
		t.Errorf("%d of %d hosts started late, and they reported %d events", late, len(f.hosts), heard.hostEvents)
	}
	if heard.losses < 1000 || !within(float64(heard.held), 0.26*float64(heard.losses), 0.4) {
		t.Errorf("%d of %d losses were held up, want about a quarter", heard.held, heard.losses)
	}
	type kind struct {
		from, to int
		loss     float64
	}
	kinds, topo := map[kind]bool{}, c.Topology
	for _, fault := range f.standing {
		l := topo.Links[fault.Link]
		kinds[kind{topo.Devices[l.From].Tier, topo.Devices[l.To].Tier, fault.Rate}] = true
	}
	if len(kinds) != 12 {
		t.Errorf("want both losses in each of the six tiers and directions, and got %v", kinds)
	}
}
