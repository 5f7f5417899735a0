package locate_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/known"
	"dropsight/internal/lab/sim"
	"dropsight/internal/topology"
)

// These faults begin at cutAt, and drop everything until after the deadline, so no receiver finds a gap in time.
const cutAt, cutFor = 8 * sec, 16 * sec

func (r rig) cut(links ...string) (faults []*sim.Fault) {
	for _, link := range links {
		faults = append(faults, r.drop(link, cutAt, cutFor, 1))
	}
	return faults
}

// killToR cuts every link of a switch, each way, and returns them.
func (r rig) killToR(name string, length time.Duration) (links []topology.LinkID) {
	for _, fault := range r.FailSwitch(r.device(name), sim.Fault{At: cutAt, For: length, Rate: 1}) {
		links = append(links, fault.Link)
	}
	return links
}

// stop has trouble strike the hosts whose names begin so.
func (r rig) stop(trouble func(topology.DeviceID, time.Duration), prefix string, from, until time.Duration) {
	for id, d := range r.topo.Devices {
		if d.Host && strings.HasPrefix(d.Name, prefix) {
			r.At(from, func() { trouble(topology.DeviceID(id), until) })
		}
	}
}

// losses checks what the standing loss findings are about, in any order: a link, a switch or a "shortlist".
func (r rig) losses(want ...string) (found []api.Finding) {
	r.Helper()
	var got []string
	for _, f := range r.Findings() {
		if f.Kind != api.Loss || f.State == api.Withdrawn {
			continue
		}
		switch found = append(found, f); {
		case f.Link != nil:
			got = append(got, f.Link.FromDevice+">"+f.Link.ToDevice)
		case f.Device != "":
			got = append(got, f.Device)
		default:
			got = append(got, "shortlist")
		}
	}
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		r.Fatalf("got %q, want %q:%s", got, want, r.summary())
	}
	return found
}

// places checks that there is a finding, and that the losses are about just these.
func (r rig) places(want ...string) {
	r.Helper()
	if r.linkFindings() == 0 {
		r.Fatalf("nothing was reported:%s", r.summary())
	}
	if slices.ContainsFunc(r.losses(want...), func(f api.Finding) bool { return f.Device != "" && len(f.Tuples) == 0 }) {
		r.Errorf("the switch has no five-tuples:%s", r.summary())
	}
}

// eachCase runs each test on fleets of its own.
func eachCase(t *testing.T, cfg sim.Config, tests map[string]func(r rig)) {
	t.Parallel()
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eachSeed(t, cfg, test)
		})
	}
}

func TestSilence(t *testing.T) {
	oneWay := func(link string) func(r rig) {
		return func(r rig) {
			fault := r.cut(link)[0]
			r.run(cutAt + deadline)
			r.blamesOnly(fault.Link)
			r.pages(r.count(1)[0])
			if off := r.count(1)[0].From.Sub(origin) - cutAt; off.Abs() > 50*ms {
				r.Errorf("it begins %v off:%s", off, r.summary())
			}
			r.Failover()
			r.run(cutAt + cutFor + 20*sec)
			if r.blamesOnly(fault.Link); r.count(1)[0].State != api.Closed {
				r.Errorf("it outlasts the repair:%s", r.summary())
			}
			r.named(fault, deadline)
		}
	}
	eachCase(t, on(t, narrow), map[string]func(r rig){
		"deaf":    oneWay("tor-0-1-0>" + victim),
		"unheard": oneWay(victim + ">tor-0-1-0"),
		"a whole rack": func(r rig) {
			links := r.killToR("tor-0-2-1", cutFor)
			r.run(cutAt + deadline)
			r.blamesOnly(links...)
			r.pages(r.count(1)[0])
			r.places("tor-0-2-1")
		},
		// Its cause is in the hosts, such as a firewall rule that reached them all.
		"the whole fleet": func(r rig) {
			for _, d := range r.topo.Devices {
				if d.Host {
					r.Inject(sim.Fault{Link: d.In[0], At: cutAt, For: cutFor, Rate: 1})
				}
			}
			r.run(cutAt + deadline)
			if slices.ContainsFunc(r.Saved, func(v sim.Version) bool { return v.Link != nil || v.Device != "" || len(v.Suspects) > 0 }) {
				r.Errorf("a place was singled out:%s", r.summary())
			}
			if f := r.count(1)[0]; f.Cause != api.Unlocated || f.Severity != api.Critical {
				r.Errorf("want one page without a place:%s", r.summary())
			}
		},
		"a host that drops its own probes": func(r rig) {
			r.stop(r.Overload, victim, cutAt, cutAt+8*sec)
			r.drop("tor-0-1-0>"+victim, cutAt, 8*sec, 1)
			r.run(cutAt + deadline)
			if r.blamesOnly(); r.count(1)[0].Host != victim || r.count(1)[0].Cause != api.Overload {
				r.Errorf("want only the host's label:%s", r.summary())
			}
		},
	})
}

func TestDeadToR(t *testing.T) {
	const mate, other = "host-0-2-1-0", "host-0-2-1-1" // the whole of their rack
	dies := func(tor string, trouble func(r rig)) func(r rig) {
		return func(r rig) {
			trouble(r)
			links := r.killToR(tor, cutFor)
			r.run(cutAt + deadline)
			r.blamesOnly(links...)
			r.places(tor)
		}
	}
	eachCase(t, on(t, narrow), map[string]func(r rig){
		"two hosts are down": dies("tor-0-1-0", func(r rig) {
			r.stop(r.Kill, "host-0-1-0-0", 4*sec, time.Hour)
			r.stop(r.Kill, "host-0-1-0-1", 4*sec, time.Hour)
		}),
		"the whole rack was paused":       dies("tor-0-1-0", func(r rig) { r.stop(r.Pause, "host-0-1-0-", cutAt-sec, cutAt) }),
		"the only rack-mate returns deaf": dies("tor-0-2-1", func(r rig) { r.stop(r.Kill, mate, 4*sec, cutAt+5*sec) }),
		"a shortlist until the only rack-mate returns": func(r rig) {
			r.stop(r.Kill, mate, 4*sec, cutAt+12*sec)
			links := r.killToR("tor-0-2-1", time.Hour)
			r.run(cutAt + 12*sec)
			r.losses("shortlist")
			r.run(cutAt + 12*sec + deadline)
			r.blamesOnly(links...)
			known.Expect(r, "only-listed", `^got \["shortlist"\], want`, r.failure(func(r rig) { r.losses("tor-0-2-1") }))
		},
		"the only rack-mate returns in touch": func(r rig) {
			r.stop(r.Kill, mate, 4*sec, cutAt+8*sec)
			fault := r.cut("tor-0-2-1>" + other)[0]
			r.run(cutAt + cutFor)
			r.blamesOnly(fault.Link)
			r.places("tor-0-2-1>" + other)
		},
		"the only running host is cut off both ways": func(r rig) {
			r.stop(r.Kill, mate, 4*sec, time.Hour)
			faults := r.cut("tor-0-2-1>"+other, other+">tor-0-2-1")
			r.run(cutAt + deadline)
			r.blamesOnly(faults[0].Link, faults[1].Link)
			r.losses("shortlist")
		},
		"it is back before a visit counts as unanswered": func(r rig) {
			links := r.killToR("tor-0-1-0", 2*sec)
			r.run(cutAt + deadline)
			r.blamesOnly(links...)
			r.pages(r.losses("tor-0-1-0")[0])
		},
		"one host reports long before the others": func(r rig) {
			for i, host := range numbered("host-0-1-0-%d", 4)[1:] {
				r.stop(r.CutOff, host, cutAt, cutAt+time.Duration(7+i)*sec)
			}
			links := r.killToR("tor-0-1-0", 4500*ms)
			r.run(cutAt + 20*sec)
			if r.blamesOnly(links...); slices.ContainsFunc(r.Saved, func(v sim.Version) bool { return v.Link != nil }) {
				r.Errorf("one host's link was named:%s", r.summary())
			}
			r.places("tor-0-1-0")
		},
	})
}

func TestIsolatedRack(t *testing.T) {
	isolated := func(format string) func(r rig) {
		return func(r rig) {
			links := numbered(format, 2)
			faults := r.cut(links...)
			r.run(cutAt + deadline)
			r.blamesOnly(faults[0].Link, faults[1].Link)
			r.places(links...)
		}
	}
	withHost := func(format, own string) func(r rig) {
		return func(r rig) {
			links := append(numbered(format, 2), own)
			faults := r.cut(links...)
			r.run(cutAt + deadline)
			r.blamesOnly(faults[0].Link, faults[1].Link, faults[2].Link)
			if r.seed == 1 && strings.HasPrefix(own, victim) {
				known.Expect(r, "only-listed", `^got \["shortlist" "tor-0-1-0>agg-0-1-0" "tor-0-1-0>agg-0-1-1"\], want`, r.failure(func(r rig) { r.places(links...) }))
			}
			r.places(links...)
		}
	}
	eachCase(t, on(t, narrow), map[string]func(r rig){
		"inwards, one host deaf": withHost("agg-0-1-%d>tor-0-1-0", "tor-0-1-0>"+victim),
		"outwards, one unheard":  withHost("tor-0-1-0>agg-0-1-%d", victim+">tor-0-1-0"),
		"inwards":                isolated("agg-0-1-%d>tor-0-1-0"),
		"outwards":               isolated("tor-0-1-0>agg-0-1-%d"),
		"its whole pod is unheard": func(r rig) {
			var links []topology.LinkID
			for _, fault := range r.cut(slices.Concat(numbered("agg-0-1-0>spine-0-0-%d", 2), numbered("agg-0-1-1>spine-0-1-%d", 2))...) {
				links = append(links, fault.Link)
			}
			r.run(cutAt + deadline)
			if r.blamesOnly(links...); r.linkFindings() == 0 {
				r.Error("nothing was reported")
			}
		},
	})
}
