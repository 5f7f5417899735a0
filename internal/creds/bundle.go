package creds

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"sync"
)

// ErrForeign means that the peer's certificate comes from no authority that this side trusts.
var ErrForeign = errors.New("its credentials are from another fleet, or from an authority that was retired")

// bundle is the content of one credentials file.
type bundle struct {
	own   tls.Certificate // the leaf, then any certificate that links it to an older authority
	roots *x509.CertPool
	// verified holds the digests of leaves that chain to roots. A fleet shares a handful of them.
	verified sync.Map
}

func parseBundle(data []byte) (*bundle, error) {
	own, certs, err := parsePEM(data)
	if err != nil {
		return nil, err
	}
	if roleOf(own.Leaf) == "" {
		return nil, errors.New("its certificate names no role; use a role's file from `dropsight init`")
	}
	b := &bundle{own: own, roots: x509.NewCertPool()}
	b.own.Certificate = [][]byte{own.Leaf.Raw}
	for _, cert := range certs[1:] {
		if selfSigned(cert) {
			b.roots.AddCert(cert)
		} else {
			b.own.Certificate = append(b.own.Certificate, cert.Raw)
		}
	}
	if b.verify(certs) != nil {
		return nil, errors.New("it lacks the authority that signed it; copy the whole file")
	}
	return b, nil
}

// parsePEM returns a file's key pair, and all its certificates with the key's own first.
func parsePEM(data []byte) (tls.Certificate, []*x509.Certificate, error) {
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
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
