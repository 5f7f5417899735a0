package creds

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"unicode"

	"golang.org/x/sync/errgroup"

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
	var wanted []string
	for _, host := range hosts {
		if host == "" || host == commonName(Agent) || strings.ContainsFunc(host, unicode.IsControl) {
			return 0, fmt.Errorf("%q cannot be the name of a host", host)
		}
		if _, err := os.Stat(filepath.Join(dir, HostsDir, HostFile(host))); replace || err != nil {
			wanted = append(wanted, host)
		}
	}
	return len(wanted), a.writeHosts(dir, wanted)
}

func (a *authority) writeHosts(dir string, hosts []string) error {
	dir = filepath.Join(dir, HostsDir)
	if err := durable.MkdirAll(dir); err != nil {
		return err
	}
	var writers errgroup.Group
	writers.SetLimit(8 * runtime.GOMAXPROCS(0)) // most of their time goes on fsync
	for _, host := range hosts {
		writers.Go(func() error {
			content, err := a.issue(Agent, host)
			if err != nil {
				return err
			}
			return writeFile(dir, HostFile(host), content, 0o600)
		})
	}
	return cmp.Or(writers.Wait(), durable.SyncDir(dir))
}

// reissueHosts replaces every host's file in dir.
func (a *authority) reissueHosts(dir string) error {
	files, err := os.ReadDir(filepath.Join(dir, HostsDir))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var hosts []string
	for _, file := range files {
		if host, err := url.PathUnescape(strings.TrimSuffix(file.Name(), ".pem")); err == nil && HostFile(host) == file.Name() {
			hosts = append(hosts, host)
		}
	}
	return a.writeHosts(dir, hosts)
}
