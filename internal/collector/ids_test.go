package collector

import (
	"net/http"
	"testing"
	"time"

	"dropsight/internal/api"
)

func TestRevokingAHostSparesAnotherThatJoinedUnderTheSameName(t *testing.T) {
	t.Parallel()
	for _, files := range [][2]string{{"a.dc2", "a.dc1"}, {"a", "a"}, {"a.example.net", "a.example.net"}} {
		for revoked, want := range map[string][]string{"a.dc1": {"a.dc2", "revoked"}, "a.dc2": {"revoked", "a.dc1"}} {
			t.Run(files[0]+" "+revoked, func(t *testing.T) {
				t.Parallel()
				c := startCluster(t, 1, threeHosts)
				first := &machine{c.issue(files[0]), c, addrA, "", 1}
				expectStates(t, []*machine{first}, "a")
				c.load("a,host", "a.dc2,host")
				c.load("a,host", "a.dc2,host", "b,host", "a,host")
				second := &machine{c.issue(files[1]), c, addrB, "", 2}
				expectStates(t, []*machine{first, second}, "a.dc2", "a")
				c.load("a,host", "a.dc2,host", "b,host", "a.dc1,host")
				c.revokeOrLift(revoked, false)
				expectStates(t, []*machine{first, second}, want...)
			})
		}
	}
}

func TestASilenceFollowsItsCableThroughARenamingAndARestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	silences := func() (list []api.Mute) {
		c.must(c.viewer.Do(t.Context(), http.MethodGet, api.PathMutes, nil, &list))
		return list
	}
	c.must(c.operator.Do(t.Context(), http.MethodPost, api.PathMutes, api.Mute{Device: "a:eth0", Seconds: 600}, nil))
	c.load("a,host,eth0", "b,host,ens1", "b,host", "a,host")
	c.stop(c.nodes...)
	c.start(c.nodes...)
	_, l := c.leader()
	inUse, err := l.manager.Topology(t.Context())
	c.must(err)
	forAlerts, err := l.Mutes(t.Context())
	c.must(err)
	for host, want := range map[string]bool{"a": false, "b": true} {
		d, _ := inUse.Named(host)
		f := api.Finding{Link: new(inUse.API(inUse.Devices[d].In[0]))}
		inUse.Identify(&f)
		if f.SilencedBy(forAlerts) != want {
			t.Errorf("%s is silenced: %v", f.Link, !want)
		}
	}
	if list := silences(); len(list) != 1 || list[0].Target() != "b:ens1" {
		t.Errorf("the silences are %+v", list)
	}
	lift := api.Mute{Device: "b:ens1", Until: time.Unix(1, 0)}
	c.must(c.operator.Do(t.Context(), http.MethodPost, api.PathMutes, lift, nil))
	if list := silences(); len(list) > 0 {
		t.Errorf("the lift leaves %+v", list)
	}
}

func TestTheFindingOfAStoppedHostTakesItsNewName(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	stopped := func(host string) func() bool {
		return func() bool {
			findings := c.findings()
			return len(findings) == 1 && findings[0].State == api.Open && findings[0].Host == host
		}
	}
	c.beat(api.Heartbeat{Name: "a", Run: 1})
	c.beat(api.Heartbeat{Name: "a", Run: 1, Goodbye: true})
	c.eventually("it has a finding", stopped("a"))
	c.load("a,host", "z,host")
	c.eventually("that has the new name", stopped("z"))
}
