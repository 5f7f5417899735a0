package creds

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// ErrForeign means that the peer's certificate comes from no authority that this side trusts.
var ErrForeign = errors.New("its credentials are from another fleet, or from an authority that was retired")

// bundle is the content of one credentials file.
type bundle struct {
	own   tls.Certificate // the leaf, then any certificate that links it to an older authority
	role  Role
	roots *x509.CertPool
	// verified holds the digests of leaves that chain to roots. There is at most about one for each host.
	verified sync.Map
}

func parseBundle(data []byte) (*bundle, error) {
	own, certs, err := parsePEM(data)
	if err != nil {
		return nil, err
	}
	b := &bundle{own: own, role: roleOf(own.Leaf), roots: x509.NewCertPool()}
	// A host's certificate from the operator's own authority comes with the fleet's ca.crt, which alone vouches for collectors.
	foreign := !fleetIssued(own.Leaf) && slices.ContainsFunc(certs, fleetIssued)
	if foreign {
		b.role = Agent
	} else if b.role == "" {
		return nil, errors.New("its certificate names no role; use a role's file from `dropsight init`, or add ca.crt after a host's certificate from your own authority")
	}
	b.own.Certificate = [][]byte{own.Leaf.Raw}
	for _, cert := range certs[1:] {
		switch {
		case !selfSigned(cert):
			b.own.Certificate = append(b.own.Certificate, cert.Raw)
		case !foreign || fleetIssued(cert):
			b.roots.AddCert(cert)
		}
	}
	if !foreign && b.verify(certs) != nil {
		return nil, errors.New("it lacks the authority that signed it; copy the whole file")
	}
	return b, nil
}

func withoutBOM(data []byte) []byte { return bytes.TrimPrefix(data, []byte("\ufeff")) }

// parsePEM returns a file's key pair, and all its certificates with the key's own first.
func parsePEM(data []byte) (tls.Certificate, []*x509.Certificate, error) {
	data = withoutBOM(data)
	pair, err := tls.X509KeyPair(data, data)
	if err != nil {
		return pair, nil, fmt.Errorf("not a file from `dropsight init`: %w", err)
	}
	certs, err := x509.ParseCertificates(bytes.Join(pair.Certificate, nil))
	return pair, certs, err
}

func selfSigned(cert *x509.Certificate) bool { return bytes.Equal(cert.RawIssuer, cert.RawSubject) }

// verify checks that a trusted authority signed chain[0].
func (b *bundle) verify(chain []*x509.Certificate) error {
	digest := sha256.Sum256(chain[0].Raw)
	if _, ok := b.verified.Load(digest); ok {
		return nil
	}
	links := x509.NewCertPool()
	for _, cert := range chain[1:] {
		links.AddCert(cert)
	}
	if _, err := chain[0].Verify(x509.VerifyOptions{
		Roots:         b.roots,
		Intermediates: links,
		CurrentTime:   chain[0].NotBefore,
		KeyUsages:     []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}); err != nil {
		return ErrForeign
	}
	b.verified.Store(digest, true)
	return nil
}
