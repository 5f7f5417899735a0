package creds

import (
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"sync"
	"time"
)

// site is the operator's own authorities, which vouch only for hosts. Unlike the fleet's, their certificates have dates.
type site struct {
	roots *x509.CertPool // without their dates
	// verified holds a []validity by the digest of all that a peer showed. Each renewal adds one.
	verified sync.Map
}

// validity is the time in which all the certificates of one chain are valid.
type validity struct{ from, until time.Time }

// undated returns a copy that is valid at any time, so that a chain can be found first and its dates judged later.
func undated(cert *x509.Certificate) *x509.Certificate {
	c := *cert
	c.NotBefore, c.NotAfter = time.Time{}, forever
	return &c
}

func parseSite(content []byte) (*site, error) {
	certs, err := parseCertificates(content)
	if err != nil {
		return nil, err
	}
	s := &site{roots: x509.NewCertPool()}
	for _, cert := range certs {
		if !cert.IsCA {
			return nil, fmt.Errorf("%q is not an authority's certificate", cert.Subject)
		}
		s.roots.AddCert(undated(cert))
	}
	return s, nil
}

// TrustHosts also admits the certificates of the authorities in a PEM file, which it follows like its own.
// They can only be agents, each for the host that it names. It must be called before the credentials are used.
func (c *Credentials) TrustHosts(path string) (err error) {
	c.hosts, err = follow(path, parseSite)
	return err
}

// siteChains returns the validity of each chain from a host's certificate to the operator's authorities.
func (c *Credentials) siteChains(shown []*x509.Certificate) (chains []validity) {
	if c.hosts == nil || fleetIssued(shown[0]) || len(hostNames(shown[0])) == 0 {
		return nil
	}
	s, _ := c.hosts.current()
	hash := sha256.New()
	for _, cert := range shown {
		hash.Write(cert.Raw)
	}
	digest := [sha256.Size]byte(hash.Sum(nil))
	if known, ok := s.verified.Load(digest); ok {
		return known.([]validity)
	}
	links := x509.NewCertPool()
	for _, cert := range shown[1:] {
		links.AddCert(undated(cert))
	}
	found, err := undated(shown[0]).Verify(x509.VerifyOptions{Roots: s.roots, Intermediates: links, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	if err != nil {
		return nil
	}
	for _, chain := range found {
		chains = append(chains, validityOf(chain))
	}
	s.verified.Store(digest, chains)
	return chains
}

func validityOf(chain []*x509.Certificate) validity {
	v := validity{until: forever}
	for _, cert := range chain {
		dated, err := x509.ParseCertificate(cert.Raw)
		if err != nil {
			return validity{} // it has been parsed before
		}
		if dated.NotBefore.After(v.from) {
			v.from = dated.NotBefore
		}
		if dated.NotAfter.Before(v.until) {
			v.until = dated.NotAfter
		}
	}
	return v
}

// judge returns when the last of some chains ends, and unless one of them is valid now, why not.
func judge(chains []validity, now time.Time) (expires time.Time, invalid string) {
	last, valid := chains[0], false
	for _, v := range chains {
		if valid = valid || !now.Before(v.from) && !now.After(v.until); v.until.After(last.until) {
			last = v
		}
	}
	switch {
	case valid:
	case now.After(last.until):
		invalid = "its certificate, or one that vouches for it, expired at " + last.until.UTC().Format(time.RFC3339)
	default:
		invalid = "its certificate, or one that vouches for it, is not valid until " + last.from.UTC().Format(time.RFC3339)
	}
	return last.until, invalid
}
