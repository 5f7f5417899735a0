package collector

import (
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/collector/store"
	"dropsight/internal/locate/seam"
)

// silencedHosts returns the hosts of threeHosts for whose cables no alert would be sent.
func (c *cluster) silencedHosts() (hosts string) {
	_, l := c.leader()
	inUse, err := l.manager.Topology(c.Context())
	c.must(err)
	mutes, err := alertStore{l}.Mutes(c.Context())
	c.must(err)
	for _, d := range inUse.Devices {
		f := api.Finding{Link: new(inUse.API(d.In[0]))}
		inUse.Identify(&f)
		if d.Host && f.SilencedBy(mutes) {
			hosts += d.Name
		}
	}
	return hosts
}

func TestASilenceCoversOneCableWhateverBecomesOfItsPortsName(t *testing.T) {
	t.Parallel()
	for _, withIDs := range []bool{true, false} {
		c := startCluster(t, 1, threeHosts)
		step := func(m api.Mute, want string) {
			t.Helper()
			c.must(c.operator.Do(t.Context(), http.MethodPost, api.PathMutes, m, nil))
			if got := c.silencedHosts(); got != want {
				t.Errorf("with ids %v, after %+v, the cables of %q are silenced, want %q", withIDs, m, got, want)
			}
		}
		if _, l := c.leader(); withIDs {
			step(api.Mute{Device: "tor:swp1", Seconds: 600}, "a")
		} else {
			old := api.Mute{Device: "tor", Port: "swp1", Since: l.Wall().Add(-time.Minute), Until: l.Wall().Add(time.Hour)}
			c.must(l.Change(store.Change{Silence: &old}))
		}
		c.load("swp1", "swp2", "swp2", "swp1")
		step(api.Mute{Device: "tor:swp3", Seconds: 600}, "ac")
		step(api.Mute{Device: "tor:swp1", Seconds: 600}, "abc")
		step(api.Mute{Device: "tor:swp2", Until: time.Unix(1, 0)}, "bc")
		step(api.Mute{Device: "c:eth0", Until: time.Unix(1, 0)}, "b") // from the other end
	}
}

func TestALoadThatLeavesAPausedHostInDoubtIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	c.pause(api.PauseRequest{Devices: []string{"a"}})
	addresses := []string{addrA.String(), "198.18.9.2", addrB.String(), "198.18.9.4"}
	both := append([]string{"a,host", "b,host", "b,host", "a,host"}, addresses...)
	err := c.operator.Do(t.Context(), http.MethodPut, api.PathTopology, []byte(strings.NewReplacer(both...).Replace(threeHosts)), nil)
	if client.StatusOf(err) != http.StatusConflict || !strings.Contains(err.Error(), "a, which is paused, may now be b or a") {
		t.Fatalf("in one step: %v", err)
	}
	c.load(addresses...)
	c.load(both...)
	if s := c.pause(api.PauseRequest{Devices: []string{"c"}, Resume: true}); len(s.Pauses) != 1 || s.Pauses[0].Device != "b" {
		t.Errorf("in two steps: %+v", s.Pauses)
	}
}

func TestNoRealSwitchInheritsFromTheMadeUpOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, "")
	c.beat(api.Heartbeat{Hostname: "a", Addresses: []netip.Addr{addrA}, Run: 1})
	c.beat(api.Heartbeat{Hostname: "b", Addresses: []netip.Addr{addrB}, Run: 2})
	c.must(c.operator.Do(t.Context(), http.MethodPost, api.PathMutes, api.Mute{Device: "fabric", Seconds: 600}, nil))
	c.pause(api.PauseRequest{Devices: []string{"fabric"}})
	c.load()
	var s api.PauseStatus
	c.must(c.viewer.Do(t.Context(), http.MethodGet, api.PathPause, nil, &s))
	if hosts := c.silencedHosts(); hosts != "" || len(s.Pauses) != 1 || s.Pauses[0].Device != "" {
		t.Errorf("the cables of %q are silenced, and the pauses are %+v", hosts, s.Pauses)
	}
}

func TestTwoQuickLoadsDateOnlyTheCablesThatTheyChange(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	c.load()
	c.load("tor", "leaf")
	c.stop(c.nodes...)
	c.start(c.nodes...)
	_, l := c.leader()
	cabling := seam.DecodeCabling(l.manager.Scope().Cabling)
	if old, added := cabling[seam.PartOf("a", "leaf")], cabling[seam.PartOf("c", "leaf")]; old.Since != 0 || added.Since == 0 {
		t.Errorf("the old cable is %+v, and the added one %+v", old, added)
	}
}

func TestALoadThatLeavesASilencedCablesFarEndInDoubtIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	c.must(c.operator.Do(t.Context(), http.MethodPost, api.PathMutes, api.Mute{Device: "tor:swp1", Seconds: 600}, nil))
	both := strings.NewReplacer("a,host", "b,host", "b,host", "a,host", addrA.String(), "198.18.9.2", addrB.String(), "198.18.9.4")
	err := c.operator.Do(t.Context(), http.MethodPut, api.PathTopology, []byte(both.Replace(threeHosts)), nil)
	if client.StatusOf(err) != http.StatusConflict || !strings.Contains(err.Error(), "a, which has a silenced cable") {
		t.Errorf("the load gave %v", err)
	}
}

func TestSilencesUnderSeveralNamesAreLiftedTogether(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	names := []string{"t1", "t2", "t3", "t4"}
	for _, name := range names {
		c.load("tor", name)
		c.must(c.operator.Do(t.Context(), http.MethodPost, api.PathMutes, api.Mute{Device: name, Note: name, Seconds: 600}, nil))
	}
	lifted := make(chan error, 1)
	go func() {
		lifted <- c.operator.Do(t.Context(), http.MethodPost, api.PathMutes, api.Mute{Device: "t4", Until: time.Unix(1, 0)}, nil)
	}()
	_, l := c.leader()
	for over := false; !over; {
		over = len(lifted) > 0
		mutes, err := alertStore{l}.Mutes(t.Context())
		if c.must(err); len(mutes) > 0 && (over || len(mutes) < len(names)) {
			t.Fatalf("%d of %d silences are in force", len(mutes), len(names))
		}
	}
	c.must(<-lifted)
}
