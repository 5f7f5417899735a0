package creds

import (
	"cmp"
	"crypto"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"dropsight/internal/durable"
)

// Besides one file per role, a credentials directory holds these.
const (
	AuthorityFile = "authority.key" // needed only to rotate, and to issue hosts' credentials
	PublicFile    = "ca.crt"        // the authority's certificate alone, for browsers
)

// Init makes a new fleet's credentials in dir. It refuses if any of the files exists, or a host's.
func Init(dir string) error {
	names := []string{AuthorityFile, PublicFile}
	for _, role := range roles {
		names = append(names, role.File())
	}
	hosts, err := hostsIn(dir)
	if err != nil {
		return err
	}
	for _, host := range hosts {
		names = append(names, filepath.Join(HostsDir, HostFile(host)))
	}
	for _, name := range names {
		path := filepath.Join(dir, name)
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s exists, and credentials are never overwritten: choose an empty directory, or use --rotate", path)
		}
	}
	if err := durable.MkdirAll(dir); err != nil {
		return err
	}
	a, err := newAuthority()
	if err != nil {
		return err
	}
	return a.write(dir)
}

// Rotate replaces dir's files with those of a new authority. The new files and the old ones accept each other.
// Until Retire, running it again issues files from that same new authority.
func Rotate(dir string) error {
	a, err := readAuthority(dir)
	if err != nil {
		return err
	}
	if !a.rotating() {
		if a, err = a.successor(); err != nil {
			return err
		}
	}
	return a.write(dir)
}

// Retire ends a rotation. It replaces dir's files with ones that accept Rotate's, but none from before.
func Retire(dir string) error {
	a, err := readAuthority(dir)
	if err != nil {
		return err
	}
	if !a.rotating() {
		return fmt.Errorf("%s has no old authority to retire: start with --rotate", dir)
	}
	a.certs = a.certs[:1]
	if err := a.writeIssued(dir); err != nil {
		return err
	}
	return a.writeOwn(dir) // last, so that an interrupted run can be repeated
}

func readAuthority(dir string) (*authority, error) {
	path := filepath.Join(dir, AuthorityFile)
	content, err := readFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is missing: this needs the one that `dropsight init` wrote", path)
	} else if err != nil {
		return nil, err
	}
	pair, certs, err := parsePEM(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if !certs[0].IsCA {
		return nil, fmt.Errorf("%s holds no authority's key", path)
	}
	return &authority{pair.PrivateKey.(crypto.Signer), certs}, nil
}

// write saves the authority before anything that depends on it.
func (a *authority) write(dir string) error {
	if err := a.writeOwn(dir); err != nil {
		return err
	}
	return a.writeIssued(dir)
}

func (a *authority) writeOwn(dir string) error {
	content, err := encodePEM(a.key, a.certs)
	if err != nil {
		return err
	}
	return cmp.Or(writeFile(dir, AuthorityFile, content, 0o600), durable.SyncDir(dir))
}

func (a *authority) writeIssued(dir string) error {
	for _, role := range roles {
		content, err := a.issue(role, grant{})
		if err != nil {
			return err
		}
		if err := writeFile(dir, role.File(), content, 0o600); err != nil {
			return err
		}
	}
	if err := a.reissueHosts(dir); err != nil {
		return err
	}
	return cmp.Or(writeFile(dir, PublicFile, encodeCerts(a.certs[:1]), 0o644), durable.SyncDir(dir))
}

// writeFile replaces a file whole. The caller syncs dir.
func writeFile(dir, name string, content []byte, mode fs.FileMode) error {
	return renameio.WriteFile(filepath.Join(dir, name), content, mode, renameio.WithTempDir(dir))
}
