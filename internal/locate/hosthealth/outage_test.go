package hosthealth

import (
	"maps"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/publish"
)

// outage is what befalls a rack, by the second. Zero means never.
type outage struct {
	restart, hostsOff, switchOff, back int
	answersEvery                       int // seconds, if its switch limits its answers
}

// playOutages returns the critical findings as they were last saved. Rack a has the hosts a1 and a2, on leaf-a.
func playOutages(racks map[string]outage, failover int) []api.Finding {
	newLeader := func() *Hosts {
		return &Hosts{
			Mates:    func(host string) []string { return []string{host[:1] + "1", host[:1] + "2"} },
			Switches: func(host string) []string { return []string{"leaf-" + host[:1]} },
		}
	}
	hs, saved, publisher := newLeader(), map[string]api.Finding{}, &publish.Publisher{}
	for second := 1; second < 200; second++ {
		now := api.Instant(1e9).Add(time.Duration(second) * time.Second)
		past := func(event int) bool { return event != 0 && second >= event }
		if second == failover {
			hs = newLeader()
			for _, id := range slices.Sorted(maps.Keys(saved)) {
				hs.Restore(new(saved[id]))
			}
		}
		hs.Heartbeat("elsewhere", &api.Heartbeat{Run: 1}, now)
		for _, rack := range slices.Sorted(maps.Keys(racks)) {
			o, run := racks[rack], uint64(1)
			if past(o.restart) || past(o.back) {
				run++
			}
			for _, host := range hs.Mates(rack) {
				if past(o.hostsOff) && !past(o.back) {
					hs.Traced(host, !past(o.switchOff) && second%max(1, o.answersEvery) == 0, now)
				} else {
					hs.Heartbeat(host, &api.Heartbeat{Run: run}, now)
				}
			}
		}
		publisher.Now = now
		for _, f := range hs.Due(publisher) {
			saved[f.ID] = f
		}
	}
	return slices.DeleteFunc(slices.Collect(maps.Values(saved)), func(f api.Finding) bool {
		return f.Severity != api.Critical
	})
}

func TestADarkRackPagesOnceUnlessItIsSilencedItself(t *testing.T) {
	type racks = map[string]outage
	off := func(second int) outage { return outage{hostsOff: second, switchOff: second} }
	two := racks{"a": off(40), "b": off(45)}
	for name, c := range map[string]struct {
		racks    racks
		silenced []string
		pages    int
	}{
		"two racks":              {two, nil, 1},
		"the first is silenced":  {two, []string{"a1", "a2", "leaf-a"}, 1},
		"the second is silenced": {two, []string{"b1", "b2", "leaf-b"}, 1},
		"both are silenced":      {two, []string{"a1", "a2", "leaf-b"}, 0},
		"one host is silenced":   {racks{"a": off(40)}, []string{"a1"}, 1},
		"its leaf is silenced":   {racks{"a": off(40)}, []string{"leaf-a"}, 0},
		"the silenced one is back first": {
			racks{"a": {hostsOff: 40, switchOff: 40, back: 63}, "b": off(55)}, []string{"a1", "a2"}, 1,
		},
		"its switch dies last":      {racks{"a": {hostsOff: 40, switchOff: 48}}, nil, 1},
		"its switch seldom answers": {racks{"a": {hostsOff: 40, answersEvery: 9}}, nil, 0},
		"such a switch dies":        {racks{"a": {hostsOff: 40, switchOff: 80, answersEvery: 9}}, nil, 1},
		"just after a restart":      {racks{"a": {restart: 20, hostsOff: 40, switchOff: 40}}, nil, 1},
	} {
		var mutes []api.Mute
		for _, device := range c.silenced {
			mutes = append(mutes, api.Mute{Device: device})
		}
		for _, failover := range []int{0, 130} {
			pages := slices.DeleteFunc(playOutages(c.racks, failover), func(f api.Finding) bool {
				return f.SilencedBy(mutes)
			})
			if len(pages) != c.pages {
				t.Errorf("%s, failover at %d: %d pages, want %d", name, failover, len(pages), c.pages)
			} else if c.pages > 0 && pages[0].Cause != api.Silent {
				t.Errorf("%s, failover at %d: it pages as %s", name, failover, pages[0].Cause)
			}
		}
	}
}

func TestASwitchThatSkipsManyTracesIsNotTakenForDead(t *testing.T) {
	if pages := playOutages(map[string]outage{"a": {hostsOff: 40, answersEvery: 25}}, 0); len(pages) > 0 {
		t.Errorf("it pages: %s", pages[0].Why)
	}
}
