package creds

import (
	"cmp"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"time"
)

// Holder is what a certificate says about an agent.
type Holder struct {
	Names       []string  `cbor:",omitempty"` // of its host; none in the shared agent.pem
	Fingerprint string    `cbor:",omitempty"` // SHA-256, in hex
	Original    string    `cbor:",omitempty"` // if a rotation wrote it, the Fingerprint of the one that Issue wrote
	Issued      time.Time `cbor:",omitempty"` // when that starts

	// Only certificates from the operator's own authority have these.
	Expires time.Time `cbor:",omitzero"`
	// Invalid says why it must be refused at present. Such a certificate passes the handshake, so that both sides learn the reason.
	Invalid string `cbor:",omitempty"`

	// Secret is not from the certificate: it is a digest of api.SecretHeader.
	Secret uint64 `cbor:",omitempty"`
}

// Shared reports whether the credentials name no host.
func (h *Holder) Shared() bool { return len(h.Names) == 0 }

// HolderOf describes the peer of a connection that PeerRole has accepted.
func (c *Credentials) HolderOf(state *tls.ConnectionState, now time.Time) Holder {
	leaf := state.PeerCertificates[0]
	h := Holder{Fingerprint: fingerprint(leaf)}
	if names := hostNames(leaf); len(names) > 0 {
		h.Names, h.Issued, h.Original = names, leaf.NotBefore, original(leaf)
	}
	if chains := c.siteChains(state.PeerCertificates); chains != nil {
		h.Expires, h.Invalid = judge(chains, now)
	}
	return h
}

func original(leaf *x509.Certificate) string {
	if fleetIssued(leaf) {
		return leaf.Subject.SerialNumber
	}
	return ""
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
// For a host's file that a rotation wrote, it is that of the original, so that it stands for them all.
func Fingerprint(path string) (string, error) {
	certs, err := readCertificates(path)
	if err != nil {
		return "", err
	}
	if role := roleOf(certs[0]); certs[0].IsCA || fleetIssued(certs[0]) && role != Agent {
		return "", fmt.Errorf("%s is not an agent's; only `dropsight init --rotate` shuts out the other roles", path)
	}
	return cmp.Or(original(certs[0]), fingerprint(certs[0])), nil
}

func readCertificates(path string) ([]*x509.Certificate, error) {
	content, err := readFile(path)
	if err != nil {
		return nil, err
	}
	certs, err := parseCertificates(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return certs, nil
}

// parseCertificates returns at least one.
func parseCertificates(content []byte) (certs []*x509.Certificate, err error) {
	for block, rest := pem.Decode(withoutBOM(content)); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != "CERTIFICATE" {
			continue
		}
		cert, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, err
		}
		certs = append(certs, cert)
	}
	if len(certs) == 0 {
		return nil, errors.New("it holds no PEM certificate")
	}
	return certs, nil
}
