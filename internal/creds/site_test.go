package creds

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"dropsight/internal/must"
)

// siteAuthority makes certificates whose dates are in days from now. Those of one name share a key.
type siteAuthority map[string]crypto.Signer

func (a siteAuthority) cert(name, issuer string, from, until float64) *x509.Certificate {
	if a[name] == nil {
		a[name] = must.Get(newKey())
	}
	days := func(n float64) time.Time { return time.Now().Add(time.Duration(n * float64(24*time.Hour))) }
	template := &x509.Certificate{Subject: pkix.Name{CommonName: name}, NotBefore: days(from), NotAfter: days(until), BasicConstraintsValid: true, IsCA: name != "host"}
	parent := &x509.Certificate{Subject: pkix.Name{CommonName: issuer}}
	return must.Get(x509.ParseCertificate(must.Get(x509.CreateCertificate(rand.Reader, template, parent, a[name].Public(), a[issuer]))))
}

func trusting(t *testing.T, roots ...*x509.Certificate) *Credentials {
	server, path := load(fleet(t), Collector), filepath.Join(t.TempDir(), "ca")
	must.Do(os.WriteFile(path, encodeCerts(roots), 0o600))
	must.Do(server.TrustHosts(path))
	return server
}

func TestEveryCertificateOfAChainMustBeValidNow(t *testing.T) {
	a := siteAuthority{}
	root, middle := a.cert("root", "root", -900, 900), a.cert("middle", "root", -400, 400)
	host, lapsed := a.cert("host", "middle", -30, 300), a.cert("middle", "root", -400, -10)
	server := trusting(t, root)
	for name, c := range map[string]struct {
		server *Credentials
		shown  []*x509.Certificate
		want   string
	}{
		"plain":                        {server, []*x509.Certificate{host, middle}, ""},
		"under a renewed intermediate": {server, []*x509.Certificate{host, a.cert("middle", "root", -1, 400)}, ""},
		"with the old one beside it":   {server, []*x509.Certificate{host, lapsed, middle}, ""},
		"under an expired one":         {server, []*x509.Certificate{host, lapsed}, "expired"},
		"expired":                      {server, []*x509.Certificate{a.cert("host", "middle", -30, -0.01), middle}, "expired"},
		"not yet valid":                {server, []*x509.Certificate{a.cert("host", "middle", 30, 300), middle}, "not valid until"},
		"under an expired root":        {trusting(t, a.cert("root", "root", -900, -1)), []*x509.Certificate{host, middle}, "expired"},
	} {
		state := &tls.ConnectionState{PeerCertificates: c.shown}
		h := c.server.HolderOf(state, time.Now())
		if c.server.PeerRole(state) != Agent || !strings.Contains(h.Invalid, c.want) || (h.Invalid == "") != (c.want == "") || c.want == "" && !h.Expires.Equal(host.NotAfter) {
			t.Errorf("%s: %+v", name, h)
		}
	}
	if role := server.PeerRole(&tls.ConnectionState{PeerCertificates: []*x509.Certificate{host}}); role != "" {
		t.Errorf("without its intermediate it is a %s", role)
	}
}

func TestTheOperatorsAuthoritiesAreReadAgain(t *testing.T) {
	a := siteAuthority{}
	old, next := a.cert("old", "old", -1, 1), a.cert("next", "next", -1, 1)
	server := trusting(t, old)
	admits := func(issuer string) bool {
		return server.PeerRole(&tls.ConnectionState{PeerCertificates: []*x509.Certificate{a.cert("host", issuer, -1, 1)}}) == Agent
	}
	if !admits("old") || admits("next") {
		t.Error("at first it does not go by the file")
	}
	for _, content := range [][]byte{encodeCerts([]*x509.Certificate{next}), []byte("half a file")} {
		must.Do(os.WriteFile(server.hosts.path, content, 0o600))
		if server.hosts.checked -= recheck; admits("old") || !admits("next") {
			t.Errorf("after %.12q it does not go by the new authority", content)
		}
	}
}

func TestFilesOfAnotherAuthorityAreNeverOverwritten(t *testing.T) {
	a := siteAuthority{}
	a.cert("root", "root", -1, 1)
	content := encodeCerts([]*x509.Certificate{a.cert("host", "root", -1, 1)})
	place := func(dir string) (untouched func() bool) {
		path := filepath.Join(dir, HostsDir, "host.pem")
		must.Do(os.MkdirAll(filepath.Dir(path), 0o700))
		must.Do(os.WriteFile(path, content, 0o600))
		return func() bool { return string(must.Get(os.ReadFile(path))) == string(content) }
	}
	dir := t.TempDir()
	if untouched := place(dir); Init(dir) == nil || !untouched() {
		t.Error("init went ahead")
	}
	dir = fleet(t)
	if untouched := place(dir); Rotate(dir) != nil || Retire(dir) != nil || !untouched() {
		t.Error("a rotation failed, or replaced the file")
	}
}
