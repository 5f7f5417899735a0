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
)

func TestAHostsFileNamesItAndOutlastsARotation(t *testing.T) {
	dir, host := fleet(t), "../web 17"
	path := filepath.Join(dir, HostsDir, HostFile(host))
	if must(Issue(dir, []string{host}, false)) != 1 || must(Issue(dir, []string{host, "db1"}, false)) != 1 {
		t.Error("a file that exists was replaced, or a new one left out")
	}
	for _, step := range []func(string) error{Rotate, Retire} {
		check(step(dir))
		holder := HolderOf(must(shake(load(dir, Collector).ServerTLS(), must(LoadAs(path, Agent)).ClientTLS())))
		if !slices.Equal(holder.Names, []string{host}) || holder.Fingerprint != must(Fingerprint(path)) || time.Since(holder.Issued) > time.Minute {
			t.Errorf("seen as %+v", holder)
		}
	}
	if holder := HolderOf(must(shake(load(dir, Collector).ServerTLS(), load(dir, Agent).ClientTLS()))); !holder.Shared() {
		t.Errorf("the shared file is seen as %+v", holder)
	}
}

func TestTheOperatorsAuthorityVouchesOnlyForHosts(t *testing.T) {
	dir, caKey := fleet(t), must(newKey())
	ca := &x509.Certificate{Subject: pkix.Name{CommonName: "Example Root"}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign}
	ca = must(sign(ca, caKey.Public(), ca, caKey))
	save := func(content []byte) string {
		path := filepath.Join(t.TempDir(), "file")
		check(os.WriteFile(path, content, 0o600))
		return path
	}
	issue := func(unit Role, life time.Duration) *Credentials {
		key := must(newKey())
		leaf := must(x509.ParseCertificate(must(x509.CreateCertificate(rand.Reader, &x509.Certificate{
			Subject: pkix.Name{OrganizationalUnit: []string{string(unit)}}, DNSNames: []string{"web17.example.net"},
			NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(life),
		}, ca, key.Public(), caKey))))
		return must(LoadAs(save(append(must(encodePEM(key, []*x509.Certificate{leaf, ca})), must(os.ReadFile(filepath.Join(dir, PublicFile)))...)), Agent))
	}
	server := load(dir, Collector)
	if _, err := shake(server.ServerTLS(), issue("IT", time.Hour).ClientTLS()); !errors.Is(err, ErrForeign) {
		t.Errorf("before the authority is trusted: %v", err)
	}
	check(server.TrustHosts(save(encodeCerts([]*x509.Certificate{ca}))))
	for _, unit := range []Role{"IT", Operator, Collector} {
		state := must(shake(server.ServerTLS(), issue(unit, time.Hour).ClientTLS()))
		if role := server.PeerRole(state); role != Agent || HolderOf(state).Names[0] != "web17.example.net" {
			t.Errorf("with the unit %s: a %s, %+v", unit, role, HolderOf(state))
		}
	}
	if _, err := shake(server.ServerTLS(), issue("IT", -time.Minute).ClientTLS()); !errors.Is(err, ErrExpired) {
		t.Errorf("an expired certificate: %v", err)
	}
	for _, client := range []*Credentials{server, issue("IT", time.Hour)} {
		if _, err := shake(issue(Collector, time.Hour).ServerTLS(), client.ClientTLS()); !errors.Is(err, ErrForeign) {
			t.Errorf("a %s took the operator's authority for the fleet's: %v", client.Role(), err)
		}
	}
	must(shake(server.ServerTLS(), load(dir, Viewer).ClientTLS()))
}
