package fleet

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/term/termtest"
	"dropsight/internal/topology"
)

func TestARestartDoesNotUndoALaterLoad(t *testing.T) {
	t.Parallel()
	m := startManager(t, twoHosts)
	version := func(host string) string { return strings.ReplaceAll(twoHosts, "b,host", host+",host") }
	restart := func(node, host string, age time.Duration, want string) {
		t.Helper()
		must(t, m.Consider(Offer{Node: node, Age: age, parsed: parse(t, version(host))}))
		if got := m.orders.Load().nameOf(m.Scope().Hosts[1]); got != want {
			t.Fatalf("%s restarted with the file of %s, and the topology is that of %s, want %s", node, host, got, want)
		}
	}
	for _, node := range []string{"n1", "n2", "n3"} {
		restart(node, "b", 0, "b")
	}
	restart("n1", "second", 0, "second")
	must(t, m.ServeLoadTopology(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPut, api.PathTopology, strings.NewReader(version("loaded")))))
	restart("n2", "second", 0, "loaded")         // written again since, but it is what the load replaced
	restart("n3", "unseen", time.Hour, "loaded") // written before the load
	restart("n2", "b", 0, "b")                   // an edit after the load, back to the first file
}

func (m *Manager) load(t *testing.T, csv string) {
	t.Helper()
	must(t, m.ServeLoadTopology(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPut, api.PathTopology, strings.NewReader(csv))))
}

func (m *Manager) markRestored(t *testing.T) {
	t.Helper()
	must(t, m.saveNotes(map[string][]byte{store.GapsNote: []byte(`[{"from": "2027-01-01T00:00:00Z", "to": "2027-01-02T00:00:00Z"}]`)}))
}

func TestOldFilesAndFlagsUndoNothing(t *testing.T) {
	t.Parallel()
	version := func(host string) string { return strings.ReplaceAll(twoHosts, "b,host", host+",host") }
	inVRF := func(csv string) string {
		return strings.Replace(strings.ReplaceAll(csv, "\n", ",prod\n"), ",prod", ",vrf", 1)
	}
	var m *Manager
	// start returns what the node's disk then holds.
	start := func(disk *Digests, csv string, mtu int, age time.Duration) *Digests {
		o := Offer{Node: "n", Last: disk, Age: age, Options: Options{MTU: mtu}, parsed: parse(t, csv)}
		o.NoteFile([]byte(csv))
		must(t, m.Consider(o))
		return new(o.Digests())
	}
	for name, story := range map[string]func() (csv string, mtu int){
		"a rollback, after a restart that followed the load": func() (string, int) {
			snapshot := start(new(Digests), twoHosts, 0, 0)
			disk := start(snapshot, version("edited"), 9000, 0)
			m.load(t, version("loaded"))
			start(disk, version("edited"), 9000, time.Hour)
			start(snapshot, twoHosts, 0, 0)
			return version("loaded"), 9000
		},
		"an old image with an empty disk": func() (string, int) {
			start(start(start(new(Digests), twoHosts, 0, 0), version("edited"), 9000, 0), version("edited"), 9000, 0)
			start(new(Digests), twoHosts, 0, 0)
			return version("edited"), 9000
		},
		"a file from before the load that was never in use": func() (string, int) {
			disk := start(new(Digests), twoHosts, 0, 0)
			m.load(t, version("loaded"))
			start(start(disk, twoHosts, 0, time.Hour), version("unseen"), 0, time.Hour)
			return version("loaded"), 0
		},
		"a file that many loads have followed": func() (string, int) {
			disk := start(new(Digests), twoHosts, 0, 0)
			for i := range 20 {
				m.load(t, version(fmt.Sprint("v", i)))
			}
			start(disk, version("v0"), 0, 0)
			return version("v19"), 0
		},
		"an upgrade to a version that reads VRFs": func() (string, int) {
			start(nil, version("former"), 0, 0) // and no load is on record
			start(new(Digests), inVRF(version("former")), 0, 0)
			return twoHosts, 0
		},
		"an upgrade to one that reads comments": func() (string, int) {
			file := "device,role,port,address,peer_device,peer_port\na,host,eth0,198.18.0.2,tor,p1 # spare\nb,host,eth0,198.18.0.4,tor,p2\ntor,switch,lo,,,\n"
			then, err := topology.ParseVerbatim([]byte(file))
			must(t, err)
			start(nil, string(then.CSV()), 0, 0)
			start(new(Digests), file, 0, 0)
			return twoHosts, 0
		},
		"a restore at another address, with later flags and the file from before the load": func() (string, int) {
			m.load(t, version("loaded"))
			must(t, m.amend(func(s *settings) { s.Offers = map[string]offered{"lost": s.Offers[termtest.Address]} }))
			start(new(Digests), twoHosts, 9000, 0)
			return version("loaded"), 9000
		},
		"a restore, of a backup from while other flags were tried": func() (string, int) {
			start(start(new(Digests), twoHosts, 0, 0), twoHosts, 9000, 0)
			m.markRestored(t)
			start(new(Digests), twoHosts, 0, 0)
			start(new(Digests), twoHosts, 9000, 0) // only the first is taken on trust
			return twoHosts, 0
		},
		"a restore on a machine that was rebuilt with its first file": func() (string, int) {
			disk := start(new(Digests), twoHosts, 0, 0)
			m.load(t, version("loaded"))
			start(disk, version("loaded"), 0, 0)
			m.markRestored(t)
			start(new(Digests), twoHosts, 0, 0)
			return version("loaded"), 0
		},
		"a node that is added to a restored group, with the flags from before an edit": func() (string, int) {
			m.markRestored(t)
			start(start(new(Digests), twoHosts, 0, 0), twoHosts, 9000, 0)
			must(t, m.Consider(Offer{Node: "added", Last: new(Digests)}))
			return twoHosts, 9000
		},
		"but VRFs are added to the topology in use": func() (string, int) {
			start(nil, twoHosts, 0, 0)
			start(new(Digests), inVRF(twoHosts), 0, 0)
			return inVRF(twoHosts), 0
		},
		"and an edit can be taken back": func() (string, int) {
			start(start(start(new(Digests), twoHosts, 0, 0), version("edited"), 9000, 0), twoHosts, 0, 0)
			return twoHosts, 0
		},
	} {
		m = startManager(t, twoHosts)
		csv, mtu := story()
		if o := m.orders.Load(); o.Topology != Digest(parse(t, csv)) || o.Options.MTU != mtu {
			t.Errorf("%s: the MTU is %d, and the topology\n%s", name, o.Options.MTU, o.topology.CSV())
		}
	}
}

func TestAnUpgradeKeepsALoadWhoseTimeIsNotOnRecord(t *testing.T) {
	t.Parallel()
	m := startManager(t, twoHosts)
	must(t, m.amend(func(s *settings) { // as 0.1.0 leaves a load
		s.setTopology(parse(t, threeHosts), false)
		s.Offers[termtest.Address] = offered{Digests: s.Offers[termtest.Address].Digests}
	}))
	edited := parse(t, strings.ReplaceAll(twoHosts, "b,host", "edited,host"))
	must(t, m.Consider(Offer{Node: termtest.Address, Last: new(Digests), Age: time.Hour, parsed: edited}))
	must(t, m.Consider(Offer{Node: termtest.Address, Last: &Digests{Topology: Digest(edited)}, Age: time.Hour, parsed: edited}))
	if m.orders.Load().Topology != Digest(parse(t, threeHosts)) {
		t.Error("the older file is in use")
	}
	later := parse(t, strings.ReplaceAll(twoHosts, "b,host", "later,host"))
	must(t, m.Consider(Offer{Node: termtest.Address, Last: &Digests{Topology: Digest(edited)}, parsed: later}))
	if m.orders.Load().Topology != Digest(later) {
		t.Error("an edit after the upgrade is not in use")
	}
}

func TestTheLostNodesStandInUntilMostMembersHaveARecord(t *testing.T) {
	lost, members := offered{Digests: Digests{Options: "trial"}}, []string{"a", "b", "c"}
	s := settings{Offers: map[string]offered{"x": lost, "y": lost, "z": lost}}
	for i, node := range members {
		if record, known := s.recordOf(node, Digests{Options: "usual"}, members); known != (i < 2) || known && record.Options != "trial" {
			t.Errorf("member %d has %+v, %v", i, record, known)
		}
		s.Offers[node] = offered{Digests: Digests{Options: "usual"}}
	}
	s.Offers = map[string]offered{"a": lost}
	if _, known := s.recordOf("b", Digests{}, members); known {
		t.Error("in a new group, one member stands in for another")
	}
}

func TestOnlyANewLeaderIsOfferedAFileThatOlderOnesReadOtherwise(t *testing.T) {
	for hidden, comment := range map[bool]string{false: "", true: " # spare"} {
		file := "device,role,port,address,peer_device,peer_port\na,host,eth0,198.18.0.2,tor,p1" + comment + "\nb,host,eth0,198.18.0.4,tor,p2\ntor,switch,lo,,,\n"
		o, err := NewOffer("n", parse(t, file), Options{})
		must(t, err)
		o.NoteFile([]byte(file))
		sent, err := api.Marshal(o)
		must(t, err)
		var older struct {
			Topology []byte `json:"topology"`
		}
		var got Offer
		must(t, errors.Join(api.Unmarshal(sent, &older), api.Unmarshal(sent, &got), got.parse()))
		if (older.Topology == nil) != hidden || got.Digests() != o.Digests() {
			t.Errorf("with the comment %q, an older leader gets %q, and a new one %+v", comment, older.Topology, got.Digests())
		}
	}
}
