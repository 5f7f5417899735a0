package creds

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"time"

	"dropsight/internal/clock"
)

const (
	// ServerName is the name in every collector's certificate, whatever its address.
	ServerName = "dropsight"

	// The file is read again when it is used, at most this often.
	recheck = 5 * time.Second
	maxFile = 1 << 20
)

// ErrNotCollector means that a server belongs to the fleet but has another role.
var ErrNotCollector = errors.New("it does not hold a collector's credentials")

// Credentials follow a file: a replacement with the same role takes effect within seconds.
// They are safe for concurrent use.
type Credentials struct {
	path  string
	role  Role
	hosts *bundle // the operator's own authorities, or nil

	mu      sync.Mutex
	bundle  *bundle
	content []byte // as last read, valid or not
	checked time.Duration
	version int
}

// Load reads a credentials file.
func Load(path string) (*Credentials, error) {
	content, err := readFile(path)
	if err != nil {
		return nil, fmt.Errorf("credentials: %w", err)
	}
	b, err := parseBundle(content)
	if err != nil {
		return nil, fmt.Errorf("credentials %s: %w", path, err)
	}
	return &Credentials{path: path, role: b.role, bundle: b, content: content, checked: clock.Mono()}, nil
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

func readFile(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.LimitReader(f, maxFile))
}

// Role returns the holder's role.
func (c *Credentials) Role() Role { return c.role }

// Version grows whenever the file is replaced. Connections made before that still rest on the old file.
func (c *Credentials) Version() int {
	_, version := c.current()
	return version
}

func (c *Credentials) current() (*bundle, int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now := clock.Mono(); now-c.checked >= recheck {
		c.checked = now
		if err := c.reload(); err != nil {
			slog.Warn("keeping the credentials in use", "file", c.path, "error", err)
		}
	}
	return c.bundle, c.version
}

// reload complains once about each content that it cannot use.
func (c *Credentials) reload() error {
	content, err := readFile(c.path)
	if bytes.Equal(content, c.content) {
		return nil
	}
	c.content = content
	if err != nil {
		return err
	}
	b, err := parseBundle(content)
	if err != nil {
		return err
	}
	if b.role != c.role {
		return fmt.Errorf("the new file has the role %s, not %s", b.role, c.role)
	}
	c.bundle = b
	c.version++
	slog.Info("loaded new credentials", "file", c.path)
	return nil
}

// PeerRole returns the role that the peer of a connection from ServerTLS has proved, or "" if it has none, or none any more.
// It is cheap enough to call on every request, which shuts out connections that outlive a rotation.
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
