package locate_test

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/sim"
	"dropsight/internal/locate/seam"
	"dropsight/internal/topology"
)

// recabled returns the topology with a link's cable on a spare port, or without it.
func (r rig) recabled(l topology.LinkID, remove bool) *topology.Topology {
	link, rows := r.topo.API(l), strings.Split(string(r.topo.CSV()), "\n")
	for i, row := range rows {
		own, far := link.FromDevice+",switch,"+link.FromPort+",", ","+link.FromDevice+","+link.FromPort
		switch {
		case !strings.HasPrefix(row, own) && !strings.HasSuffix(row, far):
		case remove:
			rows[i] = ""
		case strings.HasPrefix(row, own):
			rows[i] = link.FromDevice + ",switch,spare," + row[len(own):]
		default:
			rows[i] = strings.TrimSuffix(row, link.FromPort) + "spare"
		}
	}
	t := parse(r, strings.Join(rows, "\n"))
	if _, still := t.Find(link); still {
		r.Fatalf("%s is still there", link)
	}
	return t
}

func TestALoadChangesNoFindingsPlace(t *testing.T) {
	repair := func(loadAt time.Duration, remove bool) func(r rig) {
		return func(r rig) {
			fault := r.drop(tiers[2], 5*sec, 6*sec, 0.003)
			r.LinkDown(fault.Link, 11*sec, 0, time.Hour, true)
			r.At(loadAt, func() { r.Load(r.recabled(fault.Link, remove)) })
			r.At(loadAt+5*sec, r.Failover)
			r.run(loadAt + 20*sec)
			r.blamesOnly(fault.Link)
			if f := r.count(1)[0]; f.Link == nil || f.State != api.Closed || f.Kind != api.Loss || f.Harmed > fault.Probes || f.Harmed < fault.Probes*9/10 {
				r.Errorf("it is %s with %d of %d probes:%s", f.State, f.Harmed, fault.Probes, r.summary())
			}
		}
	}
	eachCase(t, on(t, narrow), map[string]func(r rig){
		"moved later":     repair(30*sec, false),
		"moved at once":   repair(11*sec, false),
		"removed later":   repair(30*sec, true),
		"removed at once": repair(11*sec, true),
		"a fault elsewhere is still named": func(r rig) {
			fault := r.drop(tiers[0], 10*sec, 2*sec, 2*floor)
			r.At(11*sec, func() { r.Load(r.recabled(r.link(tiers[4]), false)) })
			r.run(30 * sec)
			r.exactly(deadline, fault)
		},
		"its hits over the changed cable count too": func(r rig) {
			fault := r.drop(tiers[2], 10*sec, 2*sec, 2*floor)
			r.At(12*sec, func() { r.Load(r.recabled(r.link("agg-0-2-1>spine-0-1-0"), false)) })
			r.run(30 * sec)
			if r.exactly(deadline, fault); r.named(fault, deadline).Harmed < fault.Probes*9/10 {
				r.Errorf("want %d probes:%s", fault.Probes, r.summary())
			}
		},
		"a host is dropped beside a fault": func(r rig) {
			fault := r.drop(tiers[2], 5*sec, time.Hour, 0.01)
			rows := slices.DeleteFunc(strings.Split(string(r.topo.CSV()), "\n"), func(row string) bool { return strings.Contains(row, "host-0-2-1-1,") })
			r.At(10*sec, func() { r.Load(parse(r, strings.Join(rows, "\n"))) })
			r.run(18 * sec)
			r.exactly(6*sec, fault)
		},
		"late reports blame no new port": func(r rig) {
			fault := r.drop(tiers[2], 5*sec, 4*sec, 0.003)
			r.At(sec, func() { r.cutOffAll(20 * sec) })
			r.At(15*sec, func() { r.Load(r.recabled(fault.Link, false)) })
			r.run(35 * sec)
			r.blamesOnly(fault.Link)
			if r.fabricFindings() != 1 {
				r.Errorf("want one:%s", r.summary())
			}
		},
	})
}

func TestADrainAndALoadBesideAFaultOpenNoOtherFinding(t *testing.T) {
	beside := func(link string, rate float64, drained string) func(r rig) {
		return func(r rig) {
			fault, cable := r.drop(link, 5*sec, time.Hour, rate), r.link(drained)
			r.LinkDown(cable, 12*sec, 0, time.Hour, false)
			r.At(12300*ms, func() { r.Load(r.recabled(cable, true)) })
			r.run(20 * sec)
			// Simulated switches go on answering from the addresses that the load has removed.
			if slices.ContainsFunc(r.Saved, func(v sim.Version) bool { return v.ID != r.Saved[0].ID && v.Cause != api.StaleTopology }) {
				r.Errorf("want one:%s", r.summary())
			}
			r.blamesOnly(fault.Link)
		}
	}
	eachCase(t, on(t, narrow), map[string]func(r rig){
		"the cable led to a black hole": beside(tiers[4], 1, "tor-0-0-0>agg-0-0-1"),
		"the cable led to a lossy link": beside(tiers[4], 0.01, "tor-0-0-0>agg-0-0-1"),
	})
}

// without returns the topology less the rows that have some text, and with others.
func (r rig) without(text, more string) *topology.Topology {
	rows := slices.DeleteFunc(strings.Split(string(r.topo.CSV()), "\n"), func(row string) bool { return strings.Contains(row, text) })
	return parse(r, strings.Join(rows, "\n")+more)
}

func TestAFindingClosesOnceALoadLeavesNoPathAcrossItsPlace(t *testing.T) {
	closes := func(r rig, loaded *topology.Topology) {
		r.At(12*sec, func() { r.Load(loaded) })
		if r.run(11 * sec); r.fabricFindings() != 1 {
			r.Fatalf("want one:%s", r.summary())
		}
		if r.run(35 * sec); r.Findings()[0].State != api.Closed || r.Findings()[0].Ending == api.UnderTraffic {
			r.Errorf("it ended %q:%s", r.Findings()[0].Ending, r.summary())
		}
	}
	eachCase(t, on(t, twoTiers), map[string]func(r rig){
		"its rack has no hosts": func(r rig) {
			r.drop("tor-0-0-1>agg-0-0-1", 5*sec, 6*sec, 0.003)
			r.stop(r.Kill, "host-0-0-1", 12*sec, time.Hour)
			closes(r, r.without("host-0-0-1", ""))
		},
		"its switch has no cables": func(r rig) {
			for _, fault := range r.FailSwitch(r.device("agg-0-0-1"), sim.Fault{At: 5 * sec, For: 6 * sec, Rate: 0.001}) {
				r.LinkDown(fault.Link, 11*sec, 0, time.Hour, true)
			}
			closes(r, r.without("agg-0-0-1", "agg-0-0-1,switch,lo,198.19.200.1,,\n"))
		},
	})
}

func TestRenamingASwitchKeepsTheFindingOfItsLink(t *testing.T) {
	renamed := func(name string) func(r rig) {
		return func(r rig) {
			fault := r.drop("agg-0-0-1>tor-0-0-1", 5*sec, time.Hour, 0.001)
			loaded := parse(r, strings.ReplaceAll(string(r.topo.CSV()), name, "renamed"))
			r.At(10*sec, func() { r.Load(loaded) })
			r.run(30 * sec)
			want := strings.ReplaceAll(r.topo.API(fault.Link).String(), name, "renamed")
			if f := r.count(1)[0]; f.Link == nil || f.Link.String() != want {
				r.Errorf("its harm goes on, so it should name %s:%s", want, r.summary())
			}
			if slices.ContainsFunc(r.Saved, func(v sim.Version) bool { return v.State != api.Open }) {
				r.Errorf("want one that stays open:%s", r.summary())
			}
		}
	}
	eachCase(t, on(t, twoTiers), map[string]func(r rig){"far": renamed("tor-0-0-1"), "near": renamed("agg-0-0-1")})
}

func TestRenamingAPortKeepsTheFindingOfItsLink(t *testing.T) {
	eachSeed(t, on(t, twoTiers), func(r rig) {
		fault := r.drop("agg-0-0-1>tor-0-0-1", 5*sec, time.Hour, 0.001)
		r.At(10*sec, func() { r.Load(r.recabled(r.topo.Links[fault.Link].Reverse, false)) })
		r.run(20 * sec)
		r.count(1)
	})
}

func TestAFindingContinuesThatOfALinkWhichALoadRenamed(t *testing.T) {
	const link = "agg-0-0-1>tor-0-0-1"
	renamed := func(text, later string, from time.Duration, rate float64, continues bool) func(r rig) {
		return func(r rig) {
			fault := r.drop(link, 5*sec, 5*sec, rate)
			r.drop(later, from, time.Hour, rate)
			loaded := r.recabled(r.topo.Links[fault.Link].Reverse, false)
			if text != "" {
				loaded = parse(r, regexp.MustCompile(text).ReplaceAllString(string(r.topo.CSV()), "new-$0"))
			}
			r.At(10*sec, func() { r.Replace(loaded) })
			r.run(from + 10*sec)
			findings := r.count(2)
			for _, v := range r.Saved {
				if v.ID == findings[1].ID && v.Kind != api.Harm && (v.Continues == findings[0].ID) != continues {
					r.Fatalf("at %v it continues %q:%s", v.At, v.Continues, r.summary())
				}
			}
		}
	}
	cfg := on(t, twoTiers)
	cfg.Tests = true
	eachCase(t, cfg, map[string]func(r rig){
		"its port":                             renamed("", link, 10*sec, 0.001, true),
		"its switch":                           renamed("agg-0-0-1", link, 10*sec, 0.001, true),
		"the far switch":                       renamed("tor-0-0-1", link, 10*sec, 0.001, true),
		"every switch":                         renamed("(agg|tor)-", link, 10*sec, 0.001, true),
		"every switch, and a fault on another": renamed("(agg|tor)-", "agg-0-0-0>tor-0-0-1", 10*sec, 0.001, false),
		"every switch, and the way back":       renamed("(agg|tor)-", "tor-0-0-1>agg-0-0-1", 10*sec, 0.001, false),
		"a fault after a break":                renamed("agg-0-0-1", link, 25*sec, 0.001, false),
		"a fault on the way back":              renamed("agg-0-0-1", "tor-0-0-1>agg-0-0-1", 10*sec, 0.001, false),
		"a fault on another port":              renamed("agg-0-0-1", "agg-0-0-1>tor-0-0-0", 10*sec, 0.001, false),
	})
}

// Like ports of other pods have the same names.
func TestAfterEverySwitchIsRenamedAFaultOnLikePortsContinuesNothing(t *testing.T) {
	eachSeed(t, on(t, narrow), func(r rig) {
		first := r.drop("agg-0-0-0>tor-0-0-0", 5*sec, 5*sec, 0.001)
		second := r.drop("agg-0-1-0>tor-0-1-0", 10*sec, time.Hour, 0.001)
		if a, b := r.topo.API(first.Link), r.topo.API(second.Link); a.FromPort != b.FromPort || a.ToPort != b.ToPort {
			r.Fatalf("%s and %s are not alike", a, b)
		}
		loaded := parse(r, regexp.MustCompile("(agg|tor)-").ReplaceAllString(string(r.topo.CSV()), "new-$0"))
		r.At(10*sec, func() { r.Replace(loaded) })
		if r.run(20 * sec); r.count(2)[1].Continues != "" {
			r.Errorf("it continues the first:%s", r.summary())
		}
	})
}

func TestALoadMakesNoFindingOfTheBackground(t *testing.T) {
	cfg := on(t, narrow)
	cfg.Background = 3e-5
	eachSeed(t, cfg, func(r rig) {
		r.At(35*sec, func() { r.Load(r.recabled(r.link(tiers[2]), false)) })
		if r.run(50 * sec); r.fabricFindings() != 0 {
			r.Errorf("want none:%s", r.summary())
		}
	})
}

func TestARenamedHostIsNotMissed(t *testing.T) {
	d := newDesk(t, build(t, narrow))
	d.report(victim, api.Report{})
	d.topo = parse(t, strings.ReplaceAll(string(d.topo.CSV()), victim, "renamed"))
	d.beats["renamed"] = d.beats[victim]
	delete(d.beats, victim)
	d.failover()
	d.wait(30 * sec)
	d.expect()
}

func TestCablingIsStoredWhole(t *testing.T) {
	r := newRig(t, on(t, narrow))
	first, _ := seam.Cabling{}.After(r.topo, at(0))
	second, changed := first.After(r.recabled(r.link(tiers[2]), true), at(sec))
	if !changed || !maps.Equal(seam.DecodeCabling(second.Encode()), second) {
		t.Errorf("changed: %v, and it is read back as %v", changed, seam.DecodeCabling(second.Encode()))
	}
	if slices.ContainsFunc(slices.Collect(maps.Values(first)), func(p seam.Part) bool { return p.Since != 0 }) {
		t.Error("the first topology has not always held")
	}
}

// load does what the collector does for a new topology.
func (d *desk) load(oldnew ...string) {
	d.topo = parse(d.T, strings.NewReplacer(oldnew...).Replace(string(d.topo.CSV()))).After(d.topo)
	for i := range d.findings {
		d.topo.Relabel(&d.findings[i])
	}
	delete(d.beats, victim)
	d.failover()
}

func TestRenamingAHostKeepsItsFinding(t *testing.T) {
	for _, name := range []string{victim + ".dc1", "renamed"} {
		d := newDesk(t, build(t, narrow))
		d.down[victim] = true
		d.wait(15 * sec)
		d.expect(label(api.Open, api.Silent))
		d.load(victim, name)
		d.locator.Expect(name)
		d.down[name] = true
		d.wait(15 * sec)
		d.failover()
		d.wait(70 * sec)
		d.expect(strings.ReplaceAll(label(api.Open, api.Silent), victim, name))
	}
}

func TestANamesakeDoesNotContinueTheFindingOfAHostThatLeft(t *testing.T) {
	d := newDesk(t, build(t, narrow))
	d.down[victim] = true
	d.wait(15 * sec)
	namesake := victim + ".dc2"
	host, _ := d.topo.Named(victim)
	d.load(victim, namesake, d.topo.Devices[host].Addrs[0].String()+",", "198.18.250.250,")
	d.locator.Expect(namesake)
	d.down[namesake] = true
	d.wait(15 * sec)
	last := d.findings[len(d.findings)-1]
	if last.Host != namesake || last.Continues != "" || last.ID == d.findings[0].ID {
		t.Errorf("the finding of %s is %s, and continues %q", last.Host, last.ID, last.Continues)
	}
}

func TestARenamedHostThatReturnsAndDiesAgainHasAnOpenFinding(t *testing.T) {
	const name = "renamed"
	d := newDesk(t, build(t, narrow))
	d.down[victim] = true
	d.wait(15 * sec)
	d.expect(label(api.Open, api.Silent))
	d.beats[name] = d.beats[victim]
	d.load(victim, name)
	d.locator.Expect(name)
	d.wait(20 * sec)
	d.down[name] = true
	d.wait(15 * sec)
	d.failover()
	d.wait(70 * sec)
	if last := d.findings[len(d.findings)-1]; last.State != api.Open || last.Host != name {
		t.Errorf("the last finding is %+v", last)
	}
}
