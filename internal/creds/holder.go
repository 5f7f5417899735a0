package creds

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"time"

	"dropsight/internal/clock"
)

// ErrExpired means that a certificate from the operator's own authority is past its end.
var ErrExpired = errors.New("its certificate has expired")

// Holder is what a certificate says about an agent.
type Holder struct {
	Names       []string  `cbor:",omitempty"` // of its host; none in the shared agent.pem
	Fingerprint string    `cbor:",omitempty"` // SHA-256, in hex
	Issued      time.Time `cbor:",omitempty"`
}

// Shared reports whether the credentials name no host.
func (h *Holder) Shared() bool { return len(h.Names) == 0 }

// HolderOf describes the peer of a connection that Credentials.PeerRole has accepted.
func HolderOf(state *tls.ConnectionState) Holder {
	leaf := state.PeerCertificates[0]
	if names := hostNames(leaf); len(names) > 0 {
		return Holder{names, fingerprint(leaf), leaf.NotBefore}
	}
	return Holder{Fingerprint: fingerprint(leaf)}
}

func hostNames(leaf *x509.Certificate) []string {
	names := append([]string{leaf.Subject.CommonName}, leaf.DNSNames...)
	return slices.DeleteFunc(names, func(name string) bool { return name == "" || name == commonName(Agent) })
}

func fingerprint(cert *x509.Certificate) string {
	digest := sha256.Sum256(cert.Raw)
	return hex.EncodeToString(digest[:])
}

// Fingerprint returns that of the agent's certificate in a PEM file, which need not hold its key.
func Fingerprint(path string) (string, error) {
	certs, err := readCertificates(path)
	if err != nil {
		return "", err
	}
	if role := roleOf(certs[0]); certs[0].IsCA || fleetIssued(certs[0]) && role != Agent {
		return "", fmt.Errorf("%s is not an agent's; only `dropsight init --rotate` shuts out the other roles", path)
	}
	return fingerprint(certs[0]), nil
}

// readCertificates returns at least one.
func readCertificates(path string) (certs []*x509.Certificate, err error) {
	content, err := readFile(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(withoutBOM(content)); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != "CERTIFICATE" {
			continue
		}
		cert, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		certs = append(certs, cert)
	}
	if len(certs) == 0 {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return certs, nil
}

// TrustHosts also admits the certificates of the authorities in a PEM file. They can only be agents, each for the host that it names.
// It must be called before the credentials are used.
func (c *Credentials) TrustHosts(path string) error {
	certs, err := readCertificates(path)
	if err != nil {
		return err
	}
	c.hosts = &bundle{roots: x509.NewCertPool()}
	for _, cert := range certs {
		if !cert.IsCA {
			return fmt.Errorf("%s: %q is not an authority's certificate", path, cert.Subject)
		}
		c.hosts.roots.AddCert(cert)
	}
	return nil
}

// admit returns the role that a peer's certificates prove.
func (c *Credentials) admit(chain []*x509.Certificate) (Role, error) {
	leaf := chain[0]
	if c.hosts == nil || fleetIssued(leaf) || len(hostNames(leaf)) == 0 || c.hosts.verify(chain) != nil {
		b, _ := c.current()
		return roleOf(leaf), b.verify(chain)
	}
	if clock.Wall().After(leaf.NotAfter) {
		return "", ErrExpired
	}
	return Agent, nil
}
