package identity

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/creds"
	"dropsight/internal/must"
	"dropsight/internal/topology"
)

var home, management, elsewhere = netip.MustParseAddr("198.18.0.2"), netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.9")

func TestWhoMayTakeAName(t *testing.T) {
	shared, own := Claim{Run: 1, Source: management}, Claim{Run: 1, Source: management, Own: true}
	stopped := Claim{Run: 1, Source: management, Secret: 7, Stopped: true}
	secret := Claim{Run: 1, Source: management, Secret: 7}
	for name, c := range map[string]struct {
		held  Claim
		next  Claimant
		quiet time.Duration
		want  bool
	}{
		"an impostor":                           {shared, Claimant{Claim: Claim{Run: 2, Source: elsewhere}}, 20 * time.Second, false},
		"one behind the same address":           {shared, Claimant{Claim: Claim{Run: 2, Source: management}}, time.Second, false},
		"one that says goodbye":                 {shared, Claimant{Claim: Claim{Run: 2, Source: elsewhere, Stopped: true}}, 0, false},
		"the agent, by another interface":       {secret, Claimant{Claim: Claim{Run: 1, Source: elsewhere, Secret: 7}}, 0, true},
		"a viewer, knowing the run":             {secret, Claimant{Claim: Claim{Run: 1, Source: elsewhere}, Previous: 1}, 20 * time.Second, false},
		"one that knows an older agent's run":   {shared, Claimant{Claim: Claim{Run: 1, Source: elsewhere}, Previous: 1}, time.Second, false},
		"the same, while that agent is cut off": {shared, Claimant{Claim: Claim{Run: 1, Source: elsewhere}, Probing: true}, 3 * time.Second, false},
		"that agent, upgraded":                  {shared, Claimant{Claim: Claim{Run: 2, Source: management, Secret: 7}, Previous: 1}, 0, true},
		"a restart":                             {secret, Claimant{Claim: Claim{Run: 2, Source: elsewhere, Secret: 7}, Previous: 1}, 0, true},
		"a reimaged host":                       {shared, Claimant{Claim: Claim{Run: 2, Source: management}}, 3 * time.Second, true},
		"one with a new address":                {own, Claimant{Claim: Claim{Run: 2, Source: elsewhere}, Proven: true}, time.Minute, true},
		"an impostor, while the host is down":   {secret, Claimant{Claim: Claim{Run: 2, Source: elsewhere}}, time.Hour, false},
		"an impostor, after a goodbye":          {stopped, Claimant{Claim: Claim{Run: 1, Source: elsewhere}}, time.Hour, false},
		"a reimaged host, after a goodbye":      {stopped, Claimant{Claim: Claim{Run: 2, Source: management}}, 0, true},
		"the host, from its own address":        {shared, Claimant{Claim: Claim{Run: 2, Source: home}}, 0, true},
		"one while the agent is cut off":        {shared, Claimant{Claim: Claim{Run: 2, Source: elsewhere}, Probing: true}, time.Hour, false},
		"the host, with its own credentials":    {shared, Claimant{Claim: Claim{Run: 2, Source: elsewhere, Own: true}}, 0, true},
		"the shared file, knowing the run":      {own, Claimant{Claim: Claim{Run: 1, Source: elsewhere}}, 0, false},
	} {
		var claims Claims
		c.next.Owns = func(a netip.Addr) bool { return a == home }
		_, err := claims.Admit("a", c.next, func() Claim { return c.held }, Patience{2 * time.Second, 30 * time.Second, time.Hour}, time.Hour+c.quiet)
		if (err == nil) != c.want {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestWhoMayUploadAReport(t *testing.T) {
	topo, err := topology.Parse([]byte("device,role,port,address,peer_device,peer_port\n" +
		"a,host,eth0,198.18.0.2,tor,p1\na.dc2,host,eth0,198.18.0.3,tor,p2\ntor,switch,lo,198.19.0.1,,\n"))
	if err != nil {
		t.Fatal(err)
	}
	d, neighbour := Directory{Topology: topo}, home.Next()
	named := func(name string) Caller { return Caller{Holder: creds.Holder{Names: []string{name}}} }
	flipped := api.Hit{Kind: api.Corruption, Tuple: api.Tuple{Dst: neighbour}, Flips: []api.Flip{{Layer: "ip", Offset: 19}}}
	for name, c := range map[string]struct {
		caller Caller
		report api.Report
		want   bool
	}{
		"an earlier run's spool":     {Caller{Source: management}, api.Report{ID: api.ReportID{Run: 9}}, true},
		"from another address":       {Caller{Holder: creds.Holder{Secret: 7}, Source: elsewhere}, api.Report{ID: api.ReportID{Run: 1}}, true},
		"a viewer, knowing the run":  {Caller{Source: elsewhere}, api.Report{ID: api.ReportID{Run: 1}}, false},
		"an impostor":                {Caller{Source: elsewhere}, api.Report{ID: api.ReportID{Run: 9}}, false},
		"an address that has gone":   {named("A.example.net"), api.Report{Surveys: []api.Survey{{Tuple: api.Tuple{Src: elsewhere}}}}, true},
		"another's trace":            {named("a"), api.Report{Surveys: []api.Survey{{Tuple: api.Tuple{Src: neighbour}}}}, false},
		"another's tally":            {named("a"), api.Report{Tallies: []api.Tally{{Addr: neighbour}}}, false},
		"a probe that a flip misled": {named("a"), api.Report{Hits: []api.Hit{flipped}}, true},
		"a host with a longer name":  {named("a.dc2"), api.Report{}, false},
	} {
		c.report.Agent = "a"
		if err := d.CheckReport(&c.caller, &c.report, func(api.StableID) Claim { return Claim{Run: 1, Source: management, Secret: 7} }); (err == nil) != c.want {
			t.Errorf("%s: %v", name, err)
		}
	}
	older := func(api.StableID) Claim { return Claim{Run: 1, Source: management} }
	if err := d.CheckReport(&Caller{Source: elsewhere}, &api.Report{Agent: "a", ID: api.ReportID{Run: 1}}, older); err == nil {
		t.Errorf("the run of an agent without a secret, from another address: %v", err)
	}
	hb := api.Heartbeat{Warnings: []api.Hit{{Tuple: api.Tuple{Dst: neighbour}}, {Tuple: api.Tuple{Dst: home}}}}
	host, _ := topo.Named("a")
	Confine(&hb, topo, host)
	if len(hb.Warnings) != 1 || hb.Warnings[0].Tuple.Dst != home {
		t.Errorf("the heartbeat keeps %+v", hb.Warnings)
	}
}

func TestAFullNameGoesOnFittingAHostThatGainsAnotherDomain(t *testing.T) {
	topo, err := topology.Parse([]byte("device,role,port,address,peer_device,peer_port\n" +
		"a.dc1,host,eth0,198.18.0.2,tor,p1\nc,host,eth0,198.18.0.3,tor,p2\ntor,switch,lo,198.19.0.1,,\n"))
	if err != nil {
		t.Fatal(err)
	}
	first := must.Get(topology.Parse([]byte(strings.NewReplacer("a.dc1,", "a,", "\nc,", "\nb,", ",c,", ",b,").Replace(string(topo.CSV())))))
	topo = topo.After(first)
	d := directory(topo, History{}.After(&Load{From: first, To: topo}), nil, Used{})
	for name, want := range map[string]bool{"a.corp.example": true, "b.corp.example": false, "d.corp.example": false} {
		if fits := len(d.HostsOf(&Caller{Holder: creds.Holder{Names: []string{name}}})) > 0; fits != want {
			t.Errorf("%s: want %t", name, want)
		}
	}
}
