package creds

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"
	"unicode"

	"golang.org/x/sync/errgroup"

	"dropsight/internal/clock"
	"dropsight/internal/durable"
)

// HostsDir is where a credentials directory keeps the files of single hosts.
const HostsDir = "hosts"

// HostFile is the name under which Issue writes a host's credentials.
func HostFile(host string) string { return url.PathEscape(host) + ".pem" }

// Issue writes credentials with which an agent can speak only for its host. Unless replace is set, it keeps a file that exists.
// It returns how many it wrote.
func Issue(dir string, hosts []string, replace bool) (int, error) {
	a, err := readAuthority(dir)
	if err != nil {
		return 0, err
	}
	var wanted []grant
	for _, host := range hosts {
		if host == "" || host == commonName(Agent) || strings.ContainsFunc(host, unicode.IsControl) {
			return 0, fmt.Errorf("%q cannot be the name of a host", host)
		}
		if _, err := os.Stat(filepath.Join(dir, HostsDir, HostFile(host))); replace || err != nil {
			g := grant{host: host, issued: clock.Wall()}
			// Whatever this clock says, it must come after the one that it replaces, which may be revoked.
			if old, err := readHost(dir, host); err == nil && old.NotBefore.After(g.issued) {
				g.issued = old.NotBefore.Add(time.Second)
			}
			wanted = append(wanted, g)
		}
	}
	return len(wanted), a.writeHosts(dir, wanted)
}

func (a *authority) writeHosts(dir string, grants []grant) error {
	dir = filepath.Join(dir, HostsDir)
	if err := durable.MkdirAll(dir); err != nil {
		return err
	}
	var writers errgroup.Group
	writers.SetLimit(8 * runtime.GOMAXPROCS(0)) // most of their time goes on fsync
	for _, g := range grants {
		writers.Go(func() error {
			content, err := a.issue(Agent, g)
			if err != nil {
				return err
			}
			return writeFile(dir, HostFile(g.host), content, 0o600)
		})
	}
	return cmp.Or(writers.Wait(), durable.SyncDir(dir))
}

// hostsIn returns the hosts that have a file in dir.
func hostsIn(dir string) (hosts []string, err error) {
	files, err := os.ReadDir(filepath.Join(dir, HostsDir))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for _, file := range files {
		if host, err := url.PathUnescape(strings.TrimSuffix(file.Name(), ".pem")); err == nil && HostFile(host) == file.Name() {
			hosts = append(hosts, host)
		}
	}
	return hosts, err
}

// reissueHosts replaces every host's file in dir with one that the same revocations cover. It leaves those of other authorities.
func (a *authority) reissueHosts(dir string) error {
	hosts, err := hostsIn(dir)
	if len(hosts) == 0 || err != nil {
		return err
	}
	var grants []grant
	for _, host := range hosts {
		cert, err := readHost(dir, host)
		if err != nil {
			return fmt.Errorf("%w. Remove that file or issue it anew, and run this again", err)
		}
		if fleetIssued(cert) {
			grants = append(grants, grant{host, cert.NotBefore, cmp.Or(original(cert), fingerprint(cert))})
		}
	}
	return a.writeHosts(dir, grants)
}

func readHost(dir, host string) (*x509.Certificate, error) {
	certs, err := readCertificates(filepath.Join(dir, HostsDir, HostFile(host)))
	if err != nil {
		return nil, err
	}
	return certs[0], nil
}
