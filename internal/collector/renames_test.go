package collector

import (
	"errors"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/creds"
	"dropsight/internal/known"
)

func (c *cluster) revokeOrLift(host string, lift bool) {
	c.Helper()
	c.must(c.operator.Do(c.Context(), http.MethodPost, api.PathRevocations, api.RevokeRequest{Revocations: []api.Revocation{{Host: host}}, Lift: lift}, nil))
}

// load loads threeHosts with some of its text replaced.
func (c *cluster) load(oldnew ...string) {
	c.Helper()
	c.must(c.operator.Do(c.Context(), http.MethodPut, api.PathTopology, []byte(strings.NewReplacer(oldnew...).Replace(threeHosts)), nil))
}

func (c *cluster) issue(host string) *client.Client {
	_, err := creds.Issue(c.dir, []string{host}, true)
	c.must(err)
	own, err := creds.Load(filepath.Join(c.dir, creds.HostsDir, creds.HostFile(host)))
	c.must(err)
	return client.New([]string{c.nodes[0].Address}, own)
}

func TestAHostDeliversItsReportsAfterItsNameOrAddressHasMoved(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	c.load("a,host", "z,host")
	c.load("a,host", "z,host", addrA.String(), addrB.String(), addrB.String(), addrA.String(), "c,host", "a,host")
	own := c.issue("z")
	c.must(own.Upload(t.Context(), append(reportsOf(2, 1), hitAt("a", 1, addrA)...)))
	if saved := c.reports(); len(saved) != 2 || saved[0].Agent != "z" || saved[1].Agent != "z" || len(saved[1].Hits) != 1 {
		t.Errorf("saved: %+v", saved)
	}
	for what, reports := range map[string][]api.Report{"a name": {{ID: api.ReportID{Run: 3, N: 1}, Agent: "y"}}, "an address": hitAt("z", 2, addrC)} {
		if err := own.Upload(t.Context(), reports); client.StatusOf(err) != http.StatusUnprocessableEntity {
			t.Errorf("%s that it never had: %v", what, err)
		}
	}
}

func TestAHostThatReturnsToTheTopologyDeliversItsOldReports(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	c.load("a,host", "y,host", addrA.String(), "198.18.7.7")
	c.load(addrA.String(), "198.18.7.7", addrB.String(), addrA.String())
	c.must(c.issue("a").Upload(t.Context(), hitAt("a", 1, addrA)))
}

func TestARenamedHostThatIsCutOffIsStillWaitedFor(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"z", "A"} {
		c := startCluster(t, 1, threeHosts)
		c.play("a", "v2").checkIn()
		c.load("a,host", name+",host")
		c.must(c.operator.Do(t.Context(), http.MethodPost, api.PathKey, nil, nil))
		var key api.KeyStatus
		if c.must(c.operator.Do(t.Context(), http.MethodGet, api.PathKey, nil, &key)); !slices.Equal(key.Waiting, []string{name}) {
			t.Errorf("the rotation is at %+v", key)
		}
	}
}

func TestASpareThatTakesAnotherHostsNameKeepsItsPauseAndRevocation(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	c.pause(api.PauseRequest{Devices: []string{"a"}})
	c.revokeOrLift("a", false)
	c.load("a,host", "c,host", "c,host,eth0,"+addrC.String()+",tor,swp3\n", "")
	if _, err := c.agent.Heartbeat(t.Context(), &api.Heartbeat{Name: "c"}); client.StatusOf(err) != http.StatusForbidden {
		t.Errorf("its new name: %v", err)
	}
	if c.revokeOrLift("c", true); !c.play("c", "v2").checkIn().Paused {
		t.Errorf("the pauses are %+v", c.status().Pauses)
	}
}

func TestAPauseFollowsAHostWhoseNameGoesToAnother(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	c.pause(api.PauseRequest{Devices: []string{"a"}})
	c.load("a,host", "b,host", "b,host", "a,host")
	var failure error
	if !c.play("b", "v2").checkIn().Paused {
		failure = errors.New("the machine probes again")
	}
	known.Expect(t, "swapped-names", "probes again", failure)
}

func TestARevocationAndAPauseOutlastAHostsName(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	expect := func(what string, err error, want int) {
		t.Helper()
		if client.StatusOf(err) != want {
			t.Errorf("%s: %v, want %d", what, err, want)
		}
	}
	c.revokeOrLift("a", false)
	c.pause(api.PauseRequest{Devices: []string{"tor"}})
	c.pause(api.PauseRequest{Devices: []string{"b"}, Resume: true})
	c.load("a,host", "z,host", "b,host", "y,host", "tor,", "leaf,")
	_, err := c.agent.Heartbeat(t.Context(), &api.Heartbeat{Name: "z"})
	expect("its new name", err, http.StatusForbidden)
	expect("its old name, which has left the topology", c.agent.Upload(t.Context(), reportsOf(1, 1)), http.StatusForbidden)
	if y, other := c.play("y", "v2").checkIn(), c.play("c", "v2").checkIn(); y.Paused || !other.Paused {
		t.Errorf("the pauses are %+v", c.status().Pauses)
	}
	c.revokeOrLift("z", true)
	expect("the old name, after the lift", c.agent.Upload(t.Context(), reportsOf(1, 1)), http.StatusForbidden)
	running := client.New([]string{c.nodes[0].Address}, c.credentials(creds.Agent))
	running.SetSecret("z's")
	_, err = running.Heartbeat(t.Context(), &api.Heartbeat{Name: "z", Run: 9})
	c.must(err)
	c.eventually("the running agent delivers its old report", func() bool { return running.Upload(t.Context(), reportsOf(1, 1)) == nil })
	if saved := c.reports(); len(saved) != 1 || saved[0].Agent != "z" {
		t.Errorf("saved: %+v", saved)
	}
}

func TestARevocationFollowsItsAddressIntoALaterLoad(t *testing.T) {
	t.Parallel()
	const elsewhere = "198.18.7.7"
	for name, meanwhile := range map[string][]string{
		"the host has left":  {"a,host", "y,host", addrA.String(), elsewhere},
		"the host has moved": {addrA.String(), elsewhere},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, threeHosts)
			c.revokeOrLift("a", false)
			c.load(meanwhile...)
			for _, want := range []int{http.StatusForbidden, 0} {
				c.load(slices.Concat(meanwhile, []string{"b,host", "z,host", addrB.String(), addrA.String()})...)
				if _, err := c.agent.Heartbeat(t.Context(), &api.Heartbeat{Name: "z"}); client.StatusOf(err) != want {
					t.Fatalf("the new name: %v, want %d", err, want)
				}
				if want != 0 {
					c.revokeOrLift("z", true)
				}
			}
		})
	}
}

func TestRevokingAHostSparesItsNamesakeInAnotherDomain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, strings.ReplaceAll(threeHosts, "b,host", "a.dc2,host"))
	full, namesake := c.issue("a.example.net"), c.issue("a.dc2")
	c.revokeOrLift("a", false)
	if _, err := full.Heartbeat(t.Context(), &api.Heartbeat{Name: "a"}); client.StatusOf(err) != http.StatusForbidden {
		t.Errorf("the host: %v", err)
	}
	_, err := namesake.Heartbeat(t.Context(), &api.Heartbeat{Name: "a.dc2"})
	c.must(err)
}

func TestAHostsFileFollowsItsDomainAndFitsNoOtherHost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, strings.ReplaceAll(threeHosts, "c,host", "a.dc2,host"))
	own, namesake := c.issue("b"), c.issue("a.dc2")
	c.load("b,host", "b.example.net,host")
	expect := func(from *client.Client, name string, want int) {
		t.Helper()
		if _, err := from.Heartbeat(t.Context(), &api.Heartbeat{Name: name}); client.StatusOf(err) != want {
			t.Errorf("as %s: %v, want %d", name, err, want)
		}
	}
	expect(namesake, "a", http.StatusForbidden)
	expect(namesake, "c", http.StatusForbidden) // which has taken over its address
	expect(own, "b.example.net", 0)
	c.revokeOrLift("b.example.net", false)
	expect(own, "b.example.net", http.StatusForbidden)
}

func TestRevokingAHostCoversItsEarlierNamesAfterItHasLeft(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	callers := map[string]*client.Client{"its file": c.issue("c"), "a full name": c.issue("c.example.net"), "the shared file": c.agent}
	c.load("c,host", "c.dc1,host")
	c.revokeOrLift("c.dc1", false)
	c.must(c.operator.Do(t.Context(), http.MethodPut, api.PathTopology, []byte(twoHosts), nil))
	for what, from := range callers {
		if err := from.Upload(t.Context(), []api.Report{{ID: api.ReportID{Run: 1, N: 1}, Agent: "c"}}); client.StatusOf(err) != http.StatusForbidden {
			t.Errorf("%s: %v", what, err)
		}
	}
}
