// Package clienttest stands in for collectors in tests: any handler, behind real mutual TLS on loopback.
package clienttest

import (
	"io"
	"log"
	"net"
	"net/http"
	"path/filepath"
	"testing"

	"dropsight/internal/creds"
)

// Fleet is a fresh set of credentials.
type Fleet struct {
	Dir string
	t   testing.TB
}

// NewFleet makes credentials that last as long as the test.
func NewFleet(t testing.TB) Fleet {
	f := Fleet{t.TempDir(), t}
	f.check(creds.Init(f.Dir))
	return f
}

// Path returns the path of a role's file.
func (f Fleet) Path(role creds.Role) string { return filepath.Join(f.Dir, role.File()) }

// Load returns a role's credentials.
func (f Fleet) Load(role creds.Role) *creds.Credentials {
	c, err := creds.Load(f.Path(role))
	f.check(err)
	return c
}

// Serve starts a collector with the given handler, and returns its address.
func (f Fleet) Serve(handler http.HandlerFunc) string {
	l := f.Listen()
	server := &http.Server{Handler: handler, TLSConfig: f.Load(creds.Collector).ServerTLS(), ErrorLog: log.New(io.Discard, "", 0)}
	go func() { _ = server.ServeTLS(l, "", "") }()
	f.t.Cleanup(func() { server.Close() })
	return l.Addr().String()
}

// Listen returns a port that takes connections and says nothing, like a stopped process.
func (f Fleet) Listen() net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	f.check(err)
	f.t.Cleanup(func() { l.Close() })
	return l
}

// Dead returns the address of a collector that drops every connection.
func (f Fleet) Dead() string {
	return f.Serve(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		panic(http.ErrAbortHandler)
	})
}

func (f Fleet) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}
