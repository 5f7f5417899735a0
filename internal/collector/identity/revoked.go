package identity

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"dropsight/internal/api"
)

// maxRevoked bounds the list, which every node holds. Beyond it, a new authority is the better cure.
const maxRevoked = 10_000

// Revoked is the revocations in force, by what they revoke.
type Revoked map[string]api.Revocation

const sharedKey = "shared"

func hostKey(name string) string               { return "host " + strings.ToLower(name) }
func certificateKey(fingerprint string) string { return "certificate " + strings.ToLower(fingerprint) }

func keyOf(r api.Revocation) (string, error) {
	digest, err := hex.DecodeString(r.Certificate)
	switch {
	case r.Shared && r.Host == "" && r.Certificate == "":
		return sharedKey, nil
	case !r.Shared && r.Host != "" && r.Certificate == "":
		return hostKey(r.Host), nil
	case !r.Shared && r.Host == "" && err == nil && len(digest) == 32:
		return certificateKey(r.Certificate), nil
	}
	return "", errors.New(`a revocation has one of "host", "shared" and "certificate", which is a SHA-256 fingerprint in hex`)
}

// Apply carries out a request. After an error the map may be half changed.
func (v Revoked) Apply(request api.RevokeRequest, now time.Time) error {
	for _, r := range request.Revocations {
		key, err := keyOf(r)
		if err != nil {
			return err
		}
		if r.At = now; !request.Lift {
			v[key] = r
		} else if _, ok := v[key]; !ok {
			return fmt.Errorf("there is no revocation to lift for %.100s", key)
		} else {
			delete(v, key)
		}
	}
	if len(v) > maxRevoked {
		return fmt.Errorf("at most %d revocations are kept: lift some, or replace the authority with `dropsight init --rotate`", maxRevoked)
	}
	return nil
}

// List returns the revocations, oldest first.
func (v Revoked) List() []api.Revocation {
	list := make([]api.Revocation, 0, len(v))
	for _, r := range v {
		list = append(list, r)
	}
	slices.SortFunc(list, func(a, b api.Revocation) int {
		if order := a.At.Compare(b.At); order != 0 {
			return order
		}
		return strings.Compare(a.Host+a.Certificate, b.Host+b.Certificate)
	})
	return list
}

// Check returns an error if the caller's credentials are revoked.
func (v Revoked) Check(c *Caller) error {
	if len(v) == 0 {
		return nil
	}
	if _, ok := v[sharedKey]; ok && c.Shared() {
		return errors.New("the shared agent.pem is revoked: give this host its own credentials with `dropsight issue`")
	}
	_, revoked := v[certificateKey(c.Fingerprint)]
	for _, name := range c.aliases() {
		r, ok := v[hostKey(name)]
		revoked = revoked || ok && !c.Issued.After(r.At)
	}
	if revoked {
		return errors.New("these credentials are revoked: issue new ones")
	}
	return nil
}
