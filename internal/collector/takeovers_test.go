package collector

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"net/http"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/identity"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/creds"
)

// succeed gives the host a to an agent with its own credentials.
func (c *cluster) succeed(secret string, run uint64) {
	successor := &machine{c.issue("a"), c, addrA, "", run}
	successor.SetSecret(secret)
	c.eventually("the successor is admitted", func() bool { return successor.state() == "a" })
	c.awaitRun(run)
}

// awaitHolder waits until the first node finds a host by its agent's secret.
func (c *cluster) awaitHolder(secret string) {
	sum := sha256.Sum256([]byte(secret))
	c.eventually("it is known to hold a host", func() bool {
		host, _ := c.nodes[0].running.fleet.AdmittedAs(&identity.Caller{Holder: creds.Holder{Secret: binary.BigEndian.Uint64(sum[:])}})
		return host != ""
	})
}

func TestAMovedServerDeliversItsBacklogWhateverBecameOfItsHost(t *testing.T) {
	t.Parallel()
	for name, happen := range map[string]func(c *cluster, moved *machine){
		"a successor from the same image": func(c *cluster, _ *machine) { c.succeed(addrA.String(), 9) },
		"two successors":                  func(c *cluster, _ *machine) { c.succeed("one", 9); c.succeed("another", 10) },
		"a lift": func(c *cluster, _ *machine) {
			c.revokeOrLift("a", false)
			c.revokeOrLift("a", true)
			c.succeed("one", 9)
		},
		"no successor": func(c *cluster, moved *machine) {
			c.awaitHolder(addrA.String())
			_, err := moved.Heartbeat(c.Context(), &api.Heartbeat{Name: "a", Run: 1, Goodbye: true})
			c.must(err)
			moved.Client = c.issue("b")
			moved.SetSecret(addrA.String())
			_, err = moved.Heartbeat(c.Context(), &api.Heartbeat{Addresses: []netip.Addr{addrB}, Run: 9, Previous: 1})
			c.must(err)
			c.awaitRun(9)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, threeHosts)
			moved := c.settledMachines()[0]
			_, l := c.leader()
			before := l.Timeline.Now()
			happen(c, moved)
			upload := func(n uint64, at api.Instant) error {
				return moved.Upload(t.Context(), []api.Report{{ID: api.ReportID{Run: 1, N: n}, Agent: "a", At: at}})
			}
			c.must(upload(1, before))
			if upload(2, l.Timeline.Now()) == nil {
				t.Error("it speaks for a later time")
			}
		})
	}
}

func TestAFollowerThatHasNotHeardOfANewAgentLetsNobodySpeakForIt(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ successor, report string }{
		"a takeover": {"another", `{"agent":"a","id":"1-2","at":4000000000000000}`},
		"a new run":  {"first", `{"agent":"b","id":"9-1"}`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var behind atomic.Pointer[testNode]
			c := startFiltered(t, func(to *testNode, batch []byte) bool {
				return to == behind.Load() && bytes.Contains(batch, []byte("collector/run/9"))
			})
			first := &machine{c.agent, c, addrA, "", 1}
			first.SetSecret("first")
			c.eventually("the first is admitted", func() bool { return first.state() == "a" })
			c.awaitRun(1)
			leader, _ := c.leader()
			follower := c.nodes[1+slices.Index(c.nodes, leader)%2] // successors call node 0
			taken := func(report string) bool {
				status, _, _ := c.request(creds.Agent, follower, http.MethodPost, api.PathReports, []byte(`{"reports":[`+report+`]}`))
				return status == http.StatusNoContent
			}
			c.eventually("the follower takes a report", func() bool {
				return follower.running.node.Format() >= store.Format7 && taken(`{"agent":"a","id":"1-1"}`)
			})
			behind.Store(follower)
			c.succeed(test.successor, 9)
			time.Sleep(time.Second) // in which a follower may still be ignorant of a new run
			if taken(test.report) {
				t.Error("it took the report")
			}
		})
	}
}

func TestAnUploadInPartsOutlastsItsCallersFirstClaim(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	m := &machine{c.agent, c, addrA, "", 1}
	m.SetSecret("its own")
	send := func(upload uint64, n int) {
		c.must(m.UploadPart(t.Context(), api.Part{Upload: upload, N: n, Of: 2}, reportsOf(upload, 2)[n-1:n]))
	}
	send(1, 1)
	send(1, 2)
	send(2, 1)
	expectStates(t, []*machine{m}, "a")
	c.awaitHolder("its own")
	send(1, 2)
	send(2, 2)
	if saved := c.reports(); len(saved) != 4 {
		t.Errorf("saved: %+v", saved)
	}
}

func TestALiftFreesItsHostInTheSameCommit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	c.settledMachines()
	c.revokeOrLift("a", false)
	_, l := c.leader()
	seen := make(chan identity.Claim, 1)
	go func() {
		for len(seen) == 0 && clock.Sleep(t.Context(), time.Millisecond) {
			_ = l.Raft.View(func(tx *kv.Tx) error {
				if revoked, _ := identity.ParseRevoked(store.Note(tx, "collector/revoked")); len(revoked) == 0 {
					seen <- identity.ParseClaim(store.Note(tx, "collector/claim/#"+string(api.FirstID("a"))))
				}
				return nil
			})
		}
	}()
	c.revokeOrLift("a", true)
	if claim := <-seen; !claim.Released {
		t.Errorf("a next leader would have found %+v", claim)
	}
}
