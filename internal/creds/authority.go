package creds

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"strings"
	"time"
)

// authorityPrefix starts the name of every authority that Init makes.
const authorityPrefix = "dropsight authority "

// forever is RFC 5280's "no expiry".
var forever = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)

func fleetIssued(cert *x509.Certificate) bool {
	return strings.HasPrefix(cert.Issuer.CommonName, authorityPrefix)
}

// commonName is the subject of a role's shared file.
func commonName(role Role) string { return "dropsight " + string(role) }

// authority signs a fleet's credentials.
type authority struct {
	key crypto.Signer
	// certs[0] is its own certificate. During a rotation two more follow:
	// the same again but signed by the old authority, and the old authority's own.
	certs []*x509.Certificate
}

func (a *authority) rotating() bool { return len(a.certs) > 1 }

func newAuthority() (*authority, error) {
	key, err := newKey()
	if err != nil {
		return nil, err
	}
	template := authorityTemplate(authorityPrefix + rand.Text()[:8])
	cert, err := sign(template, key.Public(), template, key)
	return &authority{key, []*x509.Certificate{cert}}, err
}

// successor returns a new authority whose credentials work with a's in both directions.
func (a *authority) successor() (*authority, error) {
	next, err := newAuthority()
	if err != nil {
		return nil, err
	}
	link, err := sign(authorityTemplate(next.certs[0].Subject.CommonName), next.key.Public(), a.certs[0], a.key)
	next.certs = append(next.certs, link, a.certs[0])
	return next, err
}

// grant is what a host's certificate says, by which it can be revoked. The zero value is for a role's shared file.
type grant struct {
	host     string
	issued   time.Time // compared only with revocations
	original string    // see Holder
}

// issue returns the content of a new credentials file.
func (a *authority) issue(role Role, g grant) ([]byte, error) {
	key, err := newKey()
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: cmp.Or(g.host, commonName(role)), OrganizationalUnit: []string{string(role)}, SerialNumber: g.original},
		NotBefore:   g.issued,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if role == Collector {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		template.DNSNames = []string{ServerName, "localhost"}
		template.IPAddresses = []net.IP{net.IPv4(127, 0, 0, 1)}
	}
	cert, err := sign(template, key.Public(), a.certs[0], a.key)
	if err != nil {
		return nil, err
	}
	return encodePEM(key, append([]*x509.Certificate{cert}, a.certs...))
}

// authorityTemplate constrains names, so that a browser which trusts the authority is no worse off on other sites.
func authorityTemplate(name string) *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: name},
		IsCA:                  true,
		BasicConstraintsValid: true,
		KeyUsage:              x509.KeyUsageCertSign,
		PermittedDNSDomains:   []string{ServerName, "localhost"},
		PermittedIPRanges:     []*net.IPNet{{IP: net.IP{127, 0, 0, 1}, Mask: net.CIDRMask(32, 32)}},
	}
}

func newKey() (crypto.Signer, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }

func sign(template *x509.Certificate, key crypto.PublicKey, parent *x509.Certificate, signer crypto.Signer) (*x509.Certificate, error) {
	template.NotBefore = cmp.Or(template.NotBefore, time.Unix(0, 0))
	template.NotAfter = forever
	der, err := x509.CreateCertificate(rand.Reader, template, parent, key, signer)
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(der)
}

func encodePEM(key crypto.Signer, certs []*x509.Certificate) ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	return append(encodeCerts(certs), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})...), err
}

func encodeCerts(certs []*x509.Certificate) (out []byte) {
	for _, cert := range certs {
		out = append(out, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert.Raw})...)
	}
	return out
}
