package identity

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"net/netip"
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

// Moment is what a leader knows when it revokes.
type Moment struct {
	Now          time.Time // by the group's wall clock
	Corroborated bool      // several nodes' clocks agree on it
	// Newest returns the latest start of any certificate that a host has shown.
	Newest    func(host string) time.Time
	Former    func(host string) Former // may be nil
	Namesakes Namesakes                // of the topology in use
}

func (m Moment) formerOf(host string) Former { return (&Directory{Former: m.Former}).formerOf(host) }

// backdating is the most by which an authority is taken to start a certificate before it issues it.
const backdating = time.Hour

// date fixes which certificates a revocation covers: all that the host has shown or an earlier revocation covered,
// whatever any clock says, and those that start before now. See journal/revoking.md.
func (m Moment) date(r *api.Revocation, earlier api.Revocation) {
	if r.At.IsZero() || r.Host == "" || m.Corroborated && m.Now.After(r.At) {
		r.At = m.Now
	}
	if r.Backdated = (time.Time{}); r.Host != "" {
		latest := func(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare).UTC() }
		shown := m.Newest(r.Host)
		r.At, r.Backdated = latest(r.At, shown, earlier.At), latest(r.At.Add(-backdating), shown, cmp.Or(earlier.Backdated, earlier.At))
	}
}

// Apply carries out a request. After an error the map may be half changed.
func (v Revoked) Apply(request api.RevokeRequest, m Moment) error {
	before := len(v)
	for _, r := range request.Revocations {
		key, err := keyOf(r)
		if err != nil {
			return err
		}
		if !request.Lift {
			m.date(&r, v[key])
			if r.Vacated, r.Reassigned, r.Formerly, r.Spares = v[key].Vacated, 0, nil, nil; r.Host != "" {
				m.cover(&r, v[key])
			}
			v[key] = r
		} else if _, ok := v[key]; !ok {
			return fmt.Errorf("there is no revocation to lift for %.100s", key)
		} else {
			delete(v, key)
		}
	}
	if len(v) > max(maxRevoked, before) { // loads add to them too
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
	if _, original := v[certificateKey(c.Original)]; revoked || original {
		return errors.New("these credentials are revoked: issue new ones")
	}
	for _, name := range c.aliases() {
		if c.spared(name, v[hostKey(name)].Spares) {
			continue
		}
		if err := v.checkIssued(c, name); err != nil {
			return err
		}
	}
	return nil
}

// checkIssued returns an error if a host's revocation covers the caller's certificate, given that it is that host's.
func (v Revoked) checkIssued(c *Caller, host string) error {
	r, ok := v[hostKey(host)]
	if !c.Expires.IsZero() {
		r.At = cmp.Or(r.Backdated, r.At)
	}
	if ok && !c.Issued.After(r.At) {
		return fmt.Errorf("these credentials are revoked: issue new ones, which start after %s", r.At.UTC().Format(time.RFC3339))
	}
	return nil
}

// ErrHostRevoked means that a host may no longer use the shared file.
var ErrHostRevoked = errors.New("this host is revoked: give it its own credentials with `dropsight issue`, or run `dropsight revoke --lift`")

// CheckHost returns an error if a caller that passed Check may still not speak for a host.
func (v Revoked) CheckHost(c *Caller, host string) error {
	if r, ok := v[hostKey(host)]; ok && c.Shared() && r.Reassigned == 0 {
		return ErrHostRevoked
	}
	return nil
}

// Reassigned returns when a load gave a revoked name to another machine, or 0.
func (v Revoked) Reassigned(host string) api.Instant { return v[hostKey(host)].Reassigned }

// Follow extends a host's revocation to its new name, and to a new name that is the next to have one of its addresses, in this load or a later one.
// A name that passes to another machine stays revoked only for the certificates that bear it. It reports whether anything changed.
func (v Revoked) Follow(load *Load) (changed bool) {
	from, to, namesakes := load.From, load.To, NamesakesIn(load.To)
	var heirs []api.Revocation
	for _, r := range v.List() {
		addrs, vacated := slices.Clone(r.Vacated), []netip.Addr(nil)
		var became string
		if d, ok := hostNamed(from, r.Host); ok && r.Reassigned == 0 {
			addrs, became = append(addrs, from.Devices[d].Addrs...), load.Renamed[from.Devices[d].Name]
		}
		for _, a := range addrs {
			d, taken := hostAt(to, a)
			if !taken {
				vacated = append(vacated, a)
				continue
			}
			heir := r
			heir.Host, heir.Vacated, heir.Reassigned = to.Devices[d].Name, nil, 0
			if _, existed := from.Named(heir.Host); !existed || heir.Host == became || load.Reassigned[strings.ToLower(heir.Host)] || r.Reassigned != 0 && strings.EqualFold(heir.Host, r.Host) {
				heir.Spares = namesakes[strings.ToLower(heir.Host)]
				heirs = append(heirs, heir)
			}
		}
		reassigned := r.Reassigned == 0 && load.Reassigned[strings.ToLower(r.Host)]
		if reassigned {
			r.Reassigned = load.At
		}
		if vacated = latest(vacated); reassigned || !slices.Equal(vacated, r.Vacated) {
			r.Vacated = vacated
			v[hostKey(r.Host)], changed = r, true
		}
	}
	for _, heir := range heirs {
		earlier, already := v[hostKey(heir.Host)]
		formerly := joinLost(earlier.Formerly, heir.Formerly)
		if already && earlier.Reassigned == 0 && !heir.At.After(earlier.At) {
			if len(heir.Formerly) == 0 {
				continue
			}
			heir = earlier
		}
		heir.Formerly = formerly
		if heir.Vacated = earlier.Vacated; earlier.At.After(heir.At) {
			heir.At, heir.Backdated = earlier.At, earlier.Backdated
		}
		v[hostKey(heir.Host)], changed = heir, true
	}
	return changed
}
