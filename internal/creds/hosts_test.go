package creds

import (
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"dropsight/internal/must"
)

func TestAHostsFileNamesItAndOutlastsARotation(t *testing.T) {
	dir, host := fleet(t), "../web 17"
	path := filepath.Join(dir, HostsDir, HostFile(host))
	if must.Get(Issue(dir, []string{host}, false)) != 1 || must.Get(Issue(dir, []string{host, "db1"}, false)) != 1 {
		t.Error("a file that exists was replaced, or a new one left out")
	}
	seen := func(c *Credentials) Holder {
		server := load(dir, Collector)
		return server.HolderOf(must.Get(shake(server.ServerTLS(), c.ClientTLS())), time.Now())
	}
	first := seen(must.Get(LoadAs(path, Agent)))
	if first.Fingerprint != must.Get(Fingerprint(path)) || time.Since(first.Issued) > time.Minute {
		t.Errorf("at first seen as %+v", first)
	}
	for _, step := range []func(string) error{Rotate, Retire} {
		must.Do(step(dir))
		holder := seen(must.Get(LoadAs(path, Agent)))
		if !slices.Equal(holder.Names, []string{host}) || holder.Original != first.Fingerprint || holder.Original != must.Get(Fingerprint(path)) || !holder.Issued.Equal(first.Issued) {
			t.Errorf("seen as %+v", holder)
		}
	}
	if holder := seen(load(dir, Agent)); !holder.Shared() {
		t.Errorf("the shared file is seen as %+v", holder)
	}
}

func TestTheOperatorsAuthorityVouchesOnlyForHosts(t *testing.T) {
	dir, caKey := fleet(t), must.Get(newKey())
	ca := &x509.Certificate{Subject: pkix.Name{CommonName: "Example Root"}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign}
	ca = must.Get(sign(ca, caKey.Public(), ca, caKey))
	save := func(content []byte) string {
		path := filepath.Join(t.TempDir(), "file")
		must.Do(os.WriteFile(path, content, 0o600))
		return path
	}
	issue := func(unit Role, life time.Duration) *Credentials {
		key := must.Get(newKey())
		leaf := must.Get(x509.ParseCertificate(must.Get(x509.CreateCertificate(rand.Reader, &x509.Certificate{
			Subject: pkix.Name{OrganizationalUnit: []string{string(unit)}}, DNSNames: []string{"web17.example.net"},
			NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(life),
		}, ca, key.Public(), caKey))))
		return must.Get(LoadAs(save(append(must.Get(encodePEM(key, []*x509.Certificate{leaf, ca})), must.Get(os.ReadFile(filepath.Join(dir, PublicFile)))...)), Agent))
	}
	server := load(dir, Collector)
	if _, err := shake(server.ServerTLS(), issue("IT", time.Hour).ClientTLS()); !errors.Is(err, ErrForeign) {
		t.Errorf("before the authority is trusted: %v", err)
	}
	must.Do(server.TrustHosts(save(encodeCerts([]*x509.Certificate{ca}))))
	for _, unit := range []Role{"IT", Operator, Collector} {
		state := must.Get(shake(server.ServerTLS(), issue(unit, time.Hour).ClientTLS()))
		if role, holder := server.PeerRole(state), server.HolderOf(state, time.Now()); role != Agent || holder.Invalid != "" || holder.Names[0] != "web17.example.net" {
			t.Errorf("with the unit %s: a %s, %+v", unit, role, holder)
		}
	}
	if holder := server.HolderOf(must.Get(shake(server.ServerTLS(), issue("IT", -time.Minute).ClientTLS())), time.Now()); holder.Invalid == "" {
		t.Errorf("an expired certificate is seen as %+v", holder)
	}
	for _, client := range []*Credentials{server, issue("IT", time.Hour)} {
		if _, err := shake(issue(Collector, time.Hour).ServerTLS(), client.ClientTLS()); !errors.Is(err, ErrForeign) {
			t.Errorf("a %s took the operator's authority for the fleet's: %v", client.Role(), err)
		}
	}
	must.Get(shake(server.ServerTLS(), load(dir, Viewer).ClientTLS()))
}
