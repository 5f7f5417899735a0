package collector

import (
	"net/http"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/creds"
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

// machine is an agent on the shared file. It keeps its name until it gets 404, as a real one does.
type machine struct {
	*client.Client
	cluster *cluster
	address netip.Addr
	name    string
	run     uint64
}

func (c *cluster) machines() (all []*machine) {
	for i, address := range []netip.Addr{addrA, addrB, addrC} {
		m := &machine{client.New([]string{c.nodes[0].Address}, c.credentials(creds.Agent)), c, address, "", uint64(i + 1)}
		m.SetSecret(address.String())
		m.state()
		all = append(all, m)
	}
	return all
}

// state returns the machine's name, and whether it is paused, or else "revoked".
func (m *machine) state() string {
	hb := &api.Heartbeat{Name: m.name, Run: m.run, Version: "v2"}
	if m.name == "" {
		hb.Addresses = []netip.Addr{m.address}
	}
	reply, err := m.Heartbeat(m.cluster.Context(), hb)
	switch status := client.StatusOf(err); {
	case status == http.StatusNotFound && m.name != "":
		m.name = ""
		return m.state()
	case status == http.StatusForbidden:
		return "revoked"
	case err != nil:
		return err.Error()
	}
	if m.name = reply.Name; reply.Assignment.Paused {
		return m.name + " paused"
	}
	return m.name
}

func expectStates(t *testing.T, machines []*machine, want ...string) {
	t.Helper()
	for range 2 {
		var got []string
		for _, m := range machines {
			got = append(got, m.state())
		}
		if !slices.Equal(got, want) {
			t.Fatalf("the machines are %q, want %q", got, want)
		}
	}
}

func TestASpareThatTakesAnotherHostsNameKeepsItsPauseAndRevocation(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	spare := c.machines()[:1]
	c.pause(api.PauseRequest{Devices: []string{"a"}})
	c.revokeOrLift("a", false)
	c.load("a,host", "c,host", "c,host,eth0,"+addrC.String()+",tor,swp3\n", "")
	spare[0].name = "c"
	expectStates(t, spare, "revoked")
	c.revokeOrLift("c", true)
	expectStates(t, spare, "c paused")
}

var (
	swapped = []string{"a,host", "b,host", "b,host", "a,host"}
	shifted = []string{"a,host", "b,host", "b,host", "c,host", "c,host", "d,host", "tor,", "leaf,"}
)

func TestAPauseFollowsAHostWhoseNameGoesToAnother(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	machines := c.machines()
	c.pause(api.PauseRequest{Devices: []string{"a"}})
	c.load(swapped...)
	expectStates(t, machines, "b paused", "a", "c")
	c.load()
	expectStates(t, machines, "a paused", "b", "c")
	c.pause(api.PauseRequest{Devices: []string{"b"}})
	c.load(shifted...)
	expectStates(t, machines, "b paused", "c paused", "d")
}

func TestALoadThatIsUndoneLiftsNoPauseOrRevocation(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	machines, spare := c.machines(), []string{"a,host", "c,host", "c,host,eth0," + addrC.String() + ",tor,swp3\n", ""}
	c.pause(api.PauseRequest{Devices: []string{"c"}})
	c.revokeOrLift("c", false)
	c.load(spare...)
	c.load()
	expectStates(t, machines, "a", "b", "revoked")
	c.revokeOrLift("c", true)
	expectStates(t, machines, "a", "b", "c paused")
}

func TestTheHeirOfARevokedNameReportsAfterItHasLeftAndReturned(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	heir := c.machines()[1]
	c.revokeOrLift("a", false)
	c.load(swapped...)
	c.load("a,host", "b,host", "b,host", "y,host", addrB.String(), "198.18.7.7")
	c.load(swapped...)
	expectStates(t, []*machine{heir}, "a")
	c.eventually("it reports", func() bool { return heir.Upload(t.Context(), reportsOf(2, 1)) == nil })
}

// works reports whether a host's file is let in.
func works(t *testing.T, file *client.Client) bool {
	t.Helper()
	err := file.Upload(t.Context(), []api.Report{})
	if err != nil && client.StatusOf(err) != http.StatusForbidden {
		t.Fatal(err)
	}
	return err == nil
}

func TestRevokingAHostCoversItsFileForANameThatAnotherHasNow(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	file := c.issue("a")
	c.load(swapped...)
	heirs := c.issue("a")
	c.revokeOrLift("b", false)
	if err := file.Upload(t.Context(), reportsOf(1, 1)); client.StatusOf(err) != http.StatusForbidden {
		t.Errorf("its file: %v", err)
	}
	c.must(heirs.Upload(t.Context(), reportsOf(2, 1)))
	expectStates(t, c.machines(), "revoked", "a", "c")
	if c.revokeOrLift("b", true); !works(t, file) {
		t.Error("the lift leaves its file revoked")
	}
}

func TestARevokedHostsFileStaysRevokedWhenItsFormerNameReturns(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, strings.ReplaceAll(threeHosts, "b,host", "a.dc2,host"))
	short, full, namesake := c.issue("a"), c.issue("a.example.net"), c.issue("a.dc2")
	c.load("a,host", "y,host", "b,host", "a.dc2,host")
	c.revokeOrLift("y", false)
	c.load("a,host", "z,host", "b,host", "a.dc2,host", "c,host", "a,host")
	if got := []bool{works(t, short), works(t, full), works(t, namesake), works(t, c.issue("a"))}; !slices.Equal(got, []bool{false, false, true, true}) {
		t.Errorf("its two files, its namesake's and its heir's work: %v", got)
	}
}

func TestAfterASwapIsUndoneARevocationCoversTheOthersFileOnlyIfItWasShared(t *testing.T) {
	t.Parallel()
	for _, shared := range []bool{false, true} {
		c := startCluster(t, 1, threeHosts)
		file := c.issue("a")
		expectStates(t, []*machine{{file, c, addrA, "", 1}}, "a")
		if c.load(swapped...); shared {
			expectStates(t, []*machine{{file, c, addrB, "", 2}}, "a")
		}
		c.load()
		if c.revokeOrLift("b", false); works(t, file) == shared {
			t.Errorf("used by the revoked machine: %v, and it works: %[1]v", shared)
		}
	}
}

func TestHostsThatSwapNamesAreNotLabelledRestarted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	machines := c.machines()
	_, l := c.leader()
	c.eventually("the runs are on record", func() bool {
		expectStates(t, machines, "a", "b", "c")
		return !slices.ContainsFunc(machines, func(m *machine) bool { note, _ := l.Note(t.Context(), "collector/run/"+m.name); return note == nil })
	})
	c.load(swapped...)
	for range 20 { // for longer than a locator outlasts its topology
		expectStates(t, machines, "b", "a", "c")
		time.Sleep(200 * time.Millisecond)
	}
	var findings []api.Finding
	c.must(c.viewer.Do(t.Context(), http.MethodGet, api.PathFindings, nil, &findings))
	if slices.ContainsFunc(findings, func(f api.Finding) bool { return f.Cause == api.Restarted }) {
		t.Errorf("the findings are %+v", findings)
	}
}

func TestARevocationFollowsAHostWhoseNameGoesToAnother(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	machines, file := c.machines(), c.issue("a")
	c.revokeOrLift("a", false)
	c.load(swapped...)
	if err := machines[0].Upload(t.Context(), reportsOf(1, 1)); err == nil {
		t.Error("the revoked machine reports under its old name")
	}
	expectStates(t, machines, "revoked", "a", "c")
	if _, err := file.Heartbeat(t.Context(), &api.Heartbeat{Name: "a"}); client.StatusOf(err) != http.StatusForbidden {
		t.Errorf("its own file: %v", err)
	}
	c.eventually("the name's heir reports", func() bool {
		return machines[1].Upload(t.Context(), []api.Report{{ID: api.ReportID{Run: 2, N: 1}, Agent: "a"}, {ID: api.ReportID{Run: 2, N: 2}, Agent: "b"}}) == nil
	})
	c.load("a,host", "b,host", "b,host", "z,host")
	expectStates(t, machines, "revoked", "z", "c")
	c.load()
	expectStates(t, machines, "revoked", "b", "c")
}

func TestHostsWhoseNamesWentToOthersDeliverTheirOldReports(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	machines := c.machines()
	c.load(shifted...)
	expectStates(t, machines, "b", "c", "d")
	var n uint64
	c.eventually("they are saved under the new name", func() bool { // until the claims are saved, the old one will do
		n += 2
		reports := append(hitAt("b", 1, addrB), api.Report{ID: api.ReportID{Run: 2, N: n}, Agent: "b"})
		if reports[0].ID = (api.ReportID{Run: 2, N: n - 1}); machines[1].Upload(t.Context(), reports) != nil {
			return false
		}
		saved := c.reports()
		return saved[len(saved)-2].Agent == "c" && saved[len(saved)-1].Agent == "c"
	})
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
	var left []api.Revocation
	c.must(c.operator.Do(t.Context(), http.MethodGet, api.PathRevocations, nil, &left))
	if len(left) > 0 {
		t.Errorf("the lift leaves %+v", left)
	}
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

func TestARevocationOutlastsTheReturnOfANameThatWasRevokedBefore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	c.revokeOrLift("a", false)
	own := c.issue("a")
	c.load("a,host", "a.dc1,host")
	c.must(own.Upload(t.Context(), reportsOf(1, 1)))
	c.revokeOrLift("a.dc1", false)
	c.load()
	if err := own.Upload(t.Context(), reportsOf(2, 1)); client.StatusOf(err) != http.StatusForbidden {
		t.Errorf("its second file: %v", err)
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

func TestRevokingARenamedHostSparesTheNamesakesOfItsFormerName(t *testing.T) {
	t.Parallel()
	for when, loads := range map[string][][]string{
		"in the same load":  {{"a,host", "y,host", "b,host", "a.dc2,host"}},
		"in a later load":   {{"a,host", "y,host"}, {"a,host", "y,host", "b,host", "a.dc2,host"}},
		"and changed again": {{"b,host", "a.dc2,host"}, {"b,host", "a.dc3,host"}, {"a,host", "y,host", "b,host", "a.dc3,host"}},
	} {
		for _, name := range []string{"a.dc1", "z", "a"} {
			t.Run(when+" as "+name, func(t *testing.T) {
				t.Parallel()
				c := startCluster(t, 1, threeHosts)
				short, full, namesake := c.issue("a"), c.issue("a.example.net"), c.issue("a.dc2")
				for _, load := range loads {
					c.load(strings.Split(strings.ReplaceAll(strings.Join(load, ";"), "y,", name+","), ";")...)
				}
				c.revokeOrLift(name, false)
				if got := []bool{works(t, short), works(t, full), works(t, namesake)}; !slices.Equal(got, []bool{false, false, true}) {
					t.Errorf("its two files and its namesake's work: %v", got)
				}
			})
		}
	}
}

func TestARevocationCoversAFileThatItsHostUsedBeforeANamesakeCame(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"a", "z"} {
		c := startCluster(t, 1, threeHosts)
		used := c.issue("a.dc2")
		expectStates(t, []*machine{{used, c, addrA, "", 1}}, "a")
		c.load("a,host", name+",host", "b,host", "a.dc2,host")
		time.Sleep(time.Second) // certificates are dated by the second
		namesake := c.issue("a.dc2")
		if c.revokeOrLift(name, false); works(t, used) || !works(t, namesake) {
			t.Errorf("as %s: its file works: %v; its namesake's: %v", name, works(t, used), works(t, namesake))
		}
	}
}

func TestARevocationSparesAFileThatTheFormerHolderOfItsNameTookAlong(t *testing.T) {
	t.Parallel()
	for name, step := range map[string]struct {
		loads  [][]string
		spared bool
	}{
		"a":     {[][]string{{"a,host", "a.dc2,host"}, {"a,host", "a.dc2,host", "b,host", "a,host"}}, true},
		"a.dc1": {[][]string{{"a,host", "a.dc2,host"}, {"a,host", "a.dc2,host", "b,host", "a,host"}, {"a,host", "a.dc3,host", "b,host", "a.dc1,host"}}, true},
		// Here it is the revoked machine that had the name first, and used the file.
		"z": {[][]string{{"a,host", "z,host"}, {"a,host", "z,host", "b,host", "a,host"}, {"a,host", "z,host", "b,host", "a.dc2,host"}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, threeHosts)
			used, short := c.issue("a.dc2"), c.issue("a")
			expectStates(t, []*machine{{used, c, addrA, "", 1}}, "a")
			for _, load := range step.loads {
				c.load(load...)
			}
			if c.revokeOrLift(name, false); works(t, used) != step.spared || works(t, short) {
				t.Errorf("the file for a.dc2 works: %v; that for a: %v", works(t, used), works(t, short))
			}
		})
	}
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

func TestTheHeirOfARevokedNameReportsAfterAnOlderLeaderHasSavedTheSettings(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	heir := c.machines()[1]
	_, l := c.leader()
	// Such a leader keeps the revocations as they are, and leaves the settings without reassigned names.
	c.must(l.SetNote("collector/revoked", []byte(`{"host b":{"host":"b","at":"2001-01-01T00:00:00Z","reassigned":5}}`)))
	c.revokeOrLift("c", false) // which every node has taken up once it returns
	c.eventually("it reports", func() bool {
		return heir.state() == "b" && heir.Upload(t.Context(), []api.Report{{ID: api.ReportID{Run: 2, N: 1}, Agent: "b"}}) == nil
	})
}
