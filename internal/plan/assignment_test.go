package plan_test

import (
	"reflect"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

func TestVersionsFollowContent(t *testing.T) {
	topo := build(t, clos.Spec{Hosts: [][][]int{{{4, 3}, {5}, {2, 2}}}, Family: "dual"})
	elsewhere, err := topology.Parse(topo.CSV()) // as another collector holds it
	if err != nil {
		t.Fatal(err)
	}
	hosts := hostsOf(topo)
	base := mustPlan(t, topo, plan.Options{Absent: []topology.DeviceID{hosts[1], hosts[5]}})
	absent := []topology.DeviceID{hosts[5], hosts[1], hosts[5]}
	for _, c := range []struct {
		o    plan.Options
		same bool
	}{
		{plan.Options{Absent: absent, Background: 1e-8, Classes: []int{0, 0}}, true},
		{plan.Options{Absent: absent, Background: 1e-5}, false},
		{plan.Options{Absent: absent, Classes: []int{0, 46}}, false},
		{plan.Options{Absent: absent, Train: 16}, false},
		{plan.Options{Absent: hosts[:2]}, false},
		{plan.Options{Absent: hosts}, false},
	} {
		p := mustPlan(t, elsewhere, c.o)
		if !reflect.DeepEqual(p.Roster(), base.Roster()) {
			t.Errorf("%+v changed the roster", c.o)
		}
		if same := p.Version(hosts[0]) == base.Version(hosts[0]); same != c.same {
			t.Errorf("%+v: the version is the same: %v", c.o, same)
		}
		for _, h := range hosts {
			a, b := base.Assignment(h), p.Assignment(h)
			sameVersion := a.Version == b.Version
			if a.Version, b.Version = "", ""; reflect.DeepEqual(a, b) != sameVersion {
				t.Errorf("%+v: the version is the same: %v, for\n%+v\n%+v", c.o, sameVersion, a, b)
			}
		}
	}
}

func TestAbsentHostSendsNothing(t *testing.T) {
	topo := build(t, clos.Spec{Hosts: [][][]int{{{2, 2}}}})
	host := hostsOf(topo)[0]
	a := mustPlan(t, topo, plan.Options{Absent: []topology.DeviceID{host}}).Assignment(host)
	if len(a.Sources) != 1 || a.Sources[0].Addr != topo.Devices[host].Addrs[0] || len(a.Sources[0].Shares) != 0 || a.Inbound != 0 {
		t.Errorf("got %+v", a)
	}
}

// traceLoad returns the replies/s of the busiest switch, and each link's surveys in a round and in a second.
func traceLoad(t *testing.T, topo *topology.Topology, p *plan.Plan) (busiest float64, surveys, perSecond []float64) {
	racks := p.Roster().Racks
	replies := map[topology.DeviceID]float64{} // if every agent spends all that its surveys leave on key hops
	surveys, perSecond = make([]float64, len(topo.Links)), make([]float64, len(topo.Links))
	for _, h := range hostsOf(topo) {
		a := p.Assignment(h)
		for _, share := range a.Sources[0].Shares {
			peers := racks[share.Rack]
			if share.Hops == 1 {
				continue
			}
			if share.KeyHops != 1<<(share.Hops/2) {
				t.Fatalf("%+v: want the top hop alone", share)
			}
			part := share.Rate * float64(len(peers)) / p.Sends(h)
			for hop, stage := range topo.Stages(a.Sources[0].Addr, peers[0]) {
				for _, c := range stage {
					surveys[c.Link] += float64(a.Survey) * part * c.Share
					perSecond[c.Link] += a.SurveyRate * part * c.Share
					if to := topo.Links[c.Link].To; !topo.Devices[to].Host {
						replies[to] += a.SurveyRate * part * c.Share
					}
					if hop == share.Hops/2 {
						replies[topo.Links[c.Link].To] += (a.TraceRate - 5*a.SurveyRate) * part * c.Share
					}
				}
			}
		}
	}
	for _, n := range replies {
		busiest = max(busiest, n)
	}
	return busiest, surveys, perSecond
}

func TestBudgetsFollowTheTraceRate(t *testing.T) {
	topo := build(t, clos.Spec{Hosts: racks(1, 16, 3, 40), ECMP: 16})
	var before api.Assignment
	for _, rate := range []float64{10, 50, 5000} {
		p := mustPlan(t, topo, plan.Options{TraceRate: rate})
		if busiest, _, _ := traceLoad(t, topo, p); busiest > 0.81*rate || busiest < rate/10 {
			t.Errorf("the busiest switch gives %.0f of its %g replies/s", busiest, rate)
		}
		a := p.Assignment(hostsOf(topo)[0])
		if a.TraceRate <= before.TraceRate || a.SurveyRate <= before.SurveyRate || a.TraceBurst < max(15, before.TraceBurst) || a.Version == before.Version {
			t.Errorf("at %g replies/s: %g and %g a second, %d at once; before: %g and %g", rate, a.TraceRate, a.SurveyRate, a.TraceBurst, before.TraceRate, before.SurveyRate)
		}
		before = a
	}
}

func TestTracing(t *testing.T) {
	topo := build(t, clos.Spec{Hosts: racks(1, 16, 3, 40), ECMP: 16})
	busiest, surveys, perSecond := traceLoad(t, topo, mustPlan(t, topo, plan.Options{}))
	if busiest > 401 || busiest < 50 {
		t.Errorf("the busiest switch gives %.0f replies/s", busiest)
	}
	for l := range topology.LinkID(len(surveys)) {
		if !topo.HostLink(l) && (surveys[l] < 7 || perSecond[l] < 0.95) {
			t.Fatalf("%v expects only %.1f surveys of a round, and %.2f a second", topo.API(l), surveys[l], perSecond[l])
		}
	}
}

func TestSurveysLeaveHalfOfWhatALinuxRouterAnswersAHost(t *testing.T) {
	for _, ecmp := range []int{1, 2, 4} {
		topo := build(t, clos.Spec{Hosts: [][][]int{{{2, 2, 2}}}, ECMP: ecmp})
		rate := mustPlan(t, topo, plan.Options{}).Assignment(hostsOf(topo)[0]).SurveyRate
		if each := rate / float64(ecmp); each > 0.5 || each < 0.4 {
			t.Errorf("each of %d switches answers a host's surveys %g times a second", ecmp, each)
		}
	}
}

// An agent traces as many hops as its assignment says, and measures them only if that says none.
func TestAnUnmappedFleetGetsNoDistances(t *testing.T) {
	topo := build(t, clos.Spec{Hosts: [][][]int{{{6}}}})
	host := hostsOf(topo)[0]
	mapped := mustPlan(t, topo, plan.Options{}).Assignment(host)
	a := mustPlan(t, topo, plan.Options{Unmapped: true}).Assignment(host)
	if share := a.Sources[0].Shares[0]; share.Hops != 0 || share.KeyHops != 0 || share.Rate != mapped.Sources[0].Shares[0].Rate {
		t.Errorf("the share is %+v", share)
	}
	if a.TraceRate == 0 || a.TraceBurst < 7 || a.Version == mapped.Version {
		t.Errorf("the assignment is %+v", a)
	}
}

const twoRacks = `device,role,port,address,peer_device,peer_port
a,host,eth0,10.0.0.1,tor1,p1
b,host,eth0,10.0.0.2,tor2,p1
tor1,switch,p2,,spine,p1
tor2,switch,p2,,spine,p2
spine,switch,lo,10.1.0.1,,
`

func parse(t *testing.T, text string) *topology.Topology {
	t.Helper()
	topo, err := topology.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return topo
}

func TestTheHopThatNamesAParallelCableIsAKeyHop(t *testing.T) {
	for more, want := range map[string]uint16{
		"tor2,switch,p3,,spine,p3\n":         0,
		"tor2,switch,p3,10.2.0.1,spine,p3\n": 0b100,
		"tor2,switch,p1,10.2.0.1,b,eth0\n":   0,
	} {
		topo := parse(t, twoRacks+more)
		if got := mustPlan(t, topo, plan.Options{}).Assignment(hostsOf(topo)[0]).Sources[0].Shares[0]; got.KeyHops != want {
			t.Errorf("with %q the share is %+v, want key hops %b", more, got, want)
		}
	}
}

func TestSummarySaysWhyAHostIsLeftOut(t *testing.T) {
	topo := parse(t, twoRacks+"c,host,eth0,,tor1,p5\nd,host,eth0,10.0.0.4,,\ne,host,eth0,fd00::1,tor1,p6\nf,host,eth0,10.0.0.6,tor3,p1\ntor3,switch,lo,,,\n")
	want := map[string]string{
		"c": "it has no address", "d": "it has no cable", "e": "no other host has an address of its family",
		"f": "no path leads to another host of its address family",
	}
	if got := mustPlan(t, topo, plan.Options{}).Summary().WhyUnprobed; !reflect.DeepEqual(got, want) {
		t.Errorf("got %v", got)
	}
}
