package creds

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
)

// ServerName is the name in every collector's certificate, whatever its address.
const ServerName = "dropsight"

// ErrNotCollector means that a server belongs to the fleet but has another role.
var ErrNotCollector = errors.New("it does not hold a collector's credentials")

// Credentials follow a file: a replacement with the same role takes effect within seconds.
// They are safe for concurrent use.
type Credentials struct {
	*followed[*bundle]
	role  Role
	hosts *followed[*site] // nil unless TrustHosts was called
}

// Load reads a credentials file.
func Load(path string) (_ *Credentials, err error) {
	c := &Credentials{}
	if c.followed, err = follow(path, c.parse); err != nil {
		return nil, fmt.Errorf("credentials: %w", err)
	}
	c.role = c.value.role
	return c, nil
}

func (c *Credentials) parse(content []byte) (*bundle, error) {
	b, err := parseBundle(content)
	if err == nil && c.role != "" && b.role != c.role {
		return nil, fmt.Errorf("the new file has the role %s, not %s", b.role, c.role)
	}
	return b, err
}

// LoadAs is Load for a file that must be able to act as need.
func LoadAs(path string, need Role) (*Credentials, error) {
	c, err := Load(path)
	if err != nil {
		return nil, err
	}
	if !c.role.Can(need) {
		return nil, fmt.Errorf("credentials %s have the role %s, but this needs %s: use %s", path, c.role, need, need.File())
	}
	return c, nil
}

// Role returns the holder's role.
func (c *Credentials) Role() Role { return c.role }

// Version grows whenever the file is replaced. Connections made before that still rest on the old file.
func (c *Credentials) Version() int {
	_, version := c.current()
	return version
}

// PeerRole returns the role that the peer of a connection from ServerTLS has proved, or "" if it has none, or none any more.
// It is cheap enough to call on every request, which shuts out connections that outlive a rotation.
// An agent must pass a further check: see Holder.Invalid.
func (c *Credentials) PeerRole(state *tls.ConnectionState) Role {
	if state == nil || len(state.PeerCertificates) == 0 {
		return ""
	}
	role, err := c.admit(state.PeerCertificates)
	if err != nil {
		return ""
	}
	return role
}

// admit returns the role that a peer's certificates prove.
func (c *Credentials) admit(shown []*x509.Certificate) (Role, error) {
	if c.siteChains(shown) != nil {
		return Agent, nil
	}
	b, _ := c.current()
	return roleOf(shown[0]), b.verify(shown)
}

func (c *Credentials) certificate() (*tls.Certificate, error) {
	b, _ := c.current()
	return &b.own, nil
}

// ServerTLS returns a new configuration that admits any role of the fleet.
// A caller may lower ClientAuth to tls.RequestClientCert: a certificate that is shown is still verified.
func (c *Credentials) ServerTLS() *tls.Config {
	config := baseTLS()
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.certificate() }
	config.ClientAuth = tls.RequireAnyClientCert
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) == 0 {
			return nil
		}
		_, err := c.admit(state.PeerCertificates)
		return err
	}
	return config
}

// ClientTLS returns a new configuration that talks only to the fleet's collectors.
func (c *Credentials) ClientTLS() *tls.Config {
	config := baseTLS()
	config.ServerName = ServerName
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.certificate() }
	config.InsecureSkipVerify = true // RootCAs cannot follow a rotation, so VerifyConnection does the work
	config.VerifyConnection = func(state tls.ConnectionState) error {
		b, _ := c.current()
		if err := b.verify(state.PeerCertificates); err != nil {
			return err
		}
		if roleOf(state.PeerCertificates[0]) != Collector {
			return ErrNotCollector
		}
		return nil
	}
	return config
}

func baseTLS() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		CurvePreferences:       []tls.CurveID{tls.X25519, tls.CurveP256},
		SessionTicketsDisabled: true,
	}
}
