package collector

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/creds"
	"dropsight/internal/must"
)

// tries returns the statuses of a heartbeat and an upload for a host, 0 being success.
func (c *cluster) tries(from *client.Client, name string) [2]int {
	_, err := from.Heartbeat(c.Context(), &api.Heartbeat{Name: name, Run: 1})
	return [2]int{client.StatusOf(err), client.StatusOf(from.Upload(c.Context(), []api.Report{{ID: api.ReportID{Run: 1, N: 1}, Agent: name}}))}
}

func (c *cluster) revoke(lift bool, revocations ...api.Revocation) {
	c.Helper()
	c.must(c.operator.Do(c.Context(), http.MethodPost, api.PathRevocations, api.RevokeRequest{Revocations: revocations, Lift: lift}, nil))
}

var admitted, forbidden = [2]int{}, [2]int{http.StatusForbidden, http.StatusForbidden}

func TestRevokingAHostCoversItsUseOfTheSharedFile(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	c.revoke(false, api.Revocation{Host: "a"})
	if a, b := c.tries(c.agent, "a"), c.tries(c.agent, "b"); a != forbidden || b != admitted {
		t.Errorf("the revoked host gets %v, and the other %v", a, b)
	}
	if c.revoke(true, api.Revocation{Host: "a"}); c.tries(c.agent, "a") != admitted {
		t.Error("it is refused after the lift")
	}
}

func TestRevocationsOutlastARotation(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	path := func(host string) string { return filepath.Join(c.dir, creds.HostsDir, creds.HostFile(host)) }
	must.Get(creds.Issue(c.dir, []string{"a", "b", "c"}, true))
	c.revoke(false, api.Revocation{Host: "a"}, api.Revocation{Certificate: must.Get(creds.Fingerprint(path("b")))})
	for range 2 {
		c.must(creds.Rotate(c.dir))
		for host, want := range map[string][2]int{"a": forbidden, "b": forbidden, "c": admitted} {
			if got := c.tries(client.New(c.nodes[0].Peers, must.Get(creds.Load(path(host)))), host); got != want {
				t.Errorf("%s gets %v", host, got)
			}
		}
	}
}

func TestOnlyItsSecretPassesForARunningAgent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	for _, step := range []struct {
		secret string
		run    uint64
		want   int
	}{{"mine", 1, 0}, {"", 1, http.StatusConflict}, {"a guess", 1, http.StatusConflict}, {"mine", 2, 0}} {
		c.agent.SetSecret(step.secret)
		if _, err := c.agent.Heartbeat(t.Context(), &api.Heartbeat{Name: "a", Run: step.run}); client.StatusOf(err) != step.want {
			t.Errorf("with the secret %q: %v", step.secret, err)
		}
	}
}

func TestNobodyElseCanUseUpAnAgentsIDs(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	as := func(secret, name string) {
		c.agent.SetSecret(secret)
		_, err := c.agent.Heartbeat(t.Context(), &api.Heartbeat{Name: name, Run: 5})
		c.must(err)
	}
	n := uint64(0)
	upload := func(name string) int {
		n++
		return client.StatusOf(c.agent.Upload(t.Context(), []api.Report{{ID: api.ReportID{Run: 5, N: n}, Agent: name}}))
	}
	as("a's", "a")
	c.agent.SetSecret("b's")
	c.eventually("the run is a's", func() bool { return upload("b") == http.StatusUnprocessableEntity })
	as("b's", "b")
	_, l := c.leader()
	c.eventually("b's claim is saved", func() bool { return must.Get(l.Note(t.Context(), "collector/claim/#"+string(api.FirstID("b")))) != nil })
	if b, other := upload("b"), upload("not-a-host"); b != http.StatusUnprocessableEntity || other != b {
		t.Errorf("under its own name b gets %d, and under another %d", b, other)
	}
	if c.agent.SetSecret("a's"); upload("a") != 0 || upload("was-a") != 0 {
		t.Error("a cannot use its run")
	}
}

func TestStatusTellsOfACertificatesEnd(t *testing.T) {
	t.Parallel()
	c, key := newCluster(t, 3, twoHosts), must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	root := &x509.Certificate{Subject: pkix.Name{CommonName: "site"}, IsCA: true, BasicConstraintsValid: true, NotAfter: time.Now().AddDate(9, 0, 0)}
	save := func(cert *x509.Certificate, more ...[]byte) string {
		path, der := filepath.Join(t.TempDir(), "file"), must.Get(x509.CreateCertificate(rand.Reader, cert, root, key.Public(), key))
		c.must(os.WriteFile(path, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), slices.Concat(more...)...), 0o600))
		return path
	}
	for _, n := range c.nodes {
		c.must(n.Credentials.TrustHosts(save(root)))
	}
	c.start(c.nodes...)
	leader, _ := c.leader()
	follower := c.nodes[(slices.Index(c.nodes, leader)+1)%3]
	for i, left := range []time.Duration{time.Hour, -time.Hour} {
		host := "ab"[i : i+1]
		path := save(&x509.Certificate{Subject: pkix.Name{CommonName: host}, NotBefore: time.Now().AddDate(0, -3, 0), NotAfter: time.Now().Add(left)},
			pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must.Get(x509.MarshalPKCS8PrivateKey(key))}), must.Get(os.ReadFile(filepath.Join(c.dir, creds.PublicFile))))
		want := map[string][2]int{"b": {http.StatusUnauthorized, http.StatusUnauthorized}}[host]
		if got := c.tries(client.New([]string{follower.Address}, must.Get(creds.Load(path))), host); got != want {
			t.Errorf("%s gets %v", host, got)
		}
	}
	s := c.status()
	if !strings.Contains(strings.Join(s.Notices, ""), "expire soon or have expired: 1, first that of a") || time.Until(s.Agents[0].CertificateExpires).Round(time.Hour) != time.Hour {
		t.Errorf("the notices are %q, and a is %+v", s.Notices, s.Agents[0])
	}
	if len(s.Strangers) != 1 || !strings.Contains(s.Strangers[0].Reason, "expired") {
		t.Errorf("the refused agents are %+v", s.Strangers)
	}
}
