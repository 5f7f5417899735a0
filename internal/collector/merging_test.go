package collector

import (
	"bytes"
	"compress/flate"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/creds"
	"dropsight/internal/known"
	"dropsight/internal/must"
)

func (c *cluster) backUp() []byte {
	var backup bytes.Buffer
	c.must(c.operator.Do(c.Context(), http.MethodGet, api.PathBackup, nil, &backup))
	return backup.Bytes()
}

// startOver replaces the only node's data with a backup, or with nothing. It returns a function that brings it back.
func (c *cluster) startOver(backup []byte) (back func()) {
	n := c.nodes[0]
	runIn := func(dir string) {
		c.stop(n)
		n.Dir = dir
		c.start(n)
		c.leader()
	}
	before, dir := n.Dir, c.TempDir()
	if backup != nil {
		c.restore(dir, bytes.NewReader(backup))
	}
	runIn(dir)
	return func() { runIn(before) }
}

// calls plays a host's agent that holds a deposit, which may be nil, and returns the one that it holds afterwards.
func (c *cluster) calls(host string, held *api.Deposit) *api.Deposit {
	c.Helper()
	hb := api.Heartbeat{Name: host, Run: uint64(host[0])}
	if held != nil {
		hb.Deposit = &api.Deposit{Revision: held.Revision}
	}
	reply := c.as(host).beat(hb)
	if reply.WantsDeposit {
		hb.Deposit = held
		if reply = c.beat(hb); reply.WantsDeposit {
			c.Error("the leader asks for the deposit again")
		}
	}
	if reply.Deposit != nil {
		return reply.Deposit
	}
	return held
}

func (c *cluster) revocations() (list []api.Revocation) {
	c.must(c.operator.Do(c.Context(), http.MethodGet, api.PathRevocations, nil, &list))
	return list
}

func (c *cluster) expectRevoked(want string) {
	c.Helper()
	var hosts []string
	for _, r := range c.revocations() {
		hosts = append(hosts, r.Host)
	}
	if slices.Sort(hosts); strings.Join(hosts, " ") != want {
		c.Errorf("%q are revoked, want %q", hosts, want)
	}
}

var hostA, hostC = api.Revocation{Host: "a"}, api.Revocation{Host: "c"}

func TestAServerFromAnotherGroupChangesNoRevocation(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"a new group", "a restored group", "one backup"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, threeHosts)
			c.revoke(false, hostC)
			backup := c.backUp()
			if kind != "a new group" {
				c.startOver(backup)
				c.calls("b", nil)
				c.revoke(false, api.Revocation{Certificate: strings.Repeat("0", 64)}) // which takes a second
				c.revoke(true, api.Revocation{Certificate: strings.Repeat("0", 64)})
			}
			if kind != "one backup" {
				backup = nil
			}
			back := c.startOver(backup)
			c.revoke(false, hostA, hostC)
			c.revoke(true, hostC)
			foreign := c.calls("b", nil)
			back()
			c.calls("b", foreign)
			c.expectRevoked("c")
		})
	}
}

func TestWhatAnOperatorDecidesAfterARestoreIsMergedWithWhatWasLost(t *testing.T) {
	t.Parallel()
	for want, decide := range map[string]func(*cluster){
		"a c": func(c *cluster) { c.revoke(false, hostA) },
		"c":   func(c *cluster) { c.revoke(false, hostA); c.revoke(true, hostA) },
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, threeHosts)
			backup := c.backUp()
			c.revoke(false, hostA, hostC)
			lost := c.calls("b", nil)
			c.startOver(backup)
			decide(c)
			merged := c.calls("b", lost)
			c.expectRevoked(want)

			c.startOver(backup) // once more, and the older copy comes last
			c.calls("b", merged)
			c.calls("b", lost)
			c.expectRevoked(want)
		})
	}
}

func TestAStartWithoutTheBackupSpoilsNoCopy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	backup := c.backUp()
	c.revoke(false, hostA)
	held := c.calls("b", nil)
	c.startOver(nil)
	held = c.calls("b", held)
	c.startOver(backup)
	c.calls("b", held)
	c.expectRevoked("a")
}

func TestALongListOfRevocationsOutlivesARestore(t *testing.T) {
	t.Parallel()
	const count = 2000
	c := startCluster(t, 1, threeHosts)
	backup := c.backUp()
	var files []api.Revocation
	for i := range count {
		files = append(files, api.Revocation{Certificate: fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, i)))})
	}
	c.revoke(false, files...)
	held := map[string]*api.Deposit{}
	for _, host := range []string{"a", "b", "c"} {
		if held[host] = c.calls(host, nil); held[host] == nil || len(held[host].Sealed) > api.MaxDeposit {
			t.Fatalf("%s has no deposit, or too long a one", host)
		}
	}
	c.startOver(backup)
	for host, deposit := range held {
		c.calls(host, deposit)
	}
	if got := len(c.revocations()); got != count {
		t.Errorf("%d of %d are back", got, count)
	}
}

func TestRevocationsOfOlderReleasesOutliveARestore(t *testing.T) {
	t.Parallel()
	list := []byte(`{"host a":{"host":"a","at":"2001-01-01T00:00:00Z"}}`)
	for name, leave := range map[string]func(*cluster) *api.Deposit{
		"a list without a revision": func(c *cluster) *api.Deposit {
			_, l := c.leader()
			c.must(l.SetNote("collector/revoked", list))
			return c.calls("b", nil)
		},
		"a copy without a group": func(c *cluster) *api.Deposit {
			var packed bytes.Buffer
			w := must.Get(flate.NewWriter(&packed, flate.DefaultCompression))
			must.Get(w.Write(list))
			c.must(w.Close())
			revision, sealer := uint64(time.Now().UnixNano()), must.Get(c.credentials(creds.Collector).Sealer("revocations"))
			sealed := sealer.Seal(nil, nil, packed.Bytes(), strconv.AppendUint(nil, revision, 10))
			return &api.Deposit{Revision: revision, Sealed: sealed}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, threeHosts)
			c.eventually("the leader has planned", func() bool { return len(c.status().Agents) == 3 })
			backup := c.backUp()
			held := leave(c)
			c.startOver(backup)
			c.revoke(false, hostC)
			c.calls("b", held)
			c.expectRevoked("a c")
		})
	}
}

func TestARestoredGroupNeverAdmitsARevokedHost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	backup := c.backUp()
	c.revoke(false, hostA)
	c.calls("b", nil)
	c.startOver(backup)
	var failure error
	if c.as("a").triesOwnRun("a") == admitted {
		failure = errors.New("it is admitted before an agent with a copy has called")
	}
	known.Expect(t, "restored-revocations", "admitted before", failure)
}
