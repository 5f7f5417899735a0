package identity

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// maxRevoked bounds the list, which every node holds. Beyond it, a new authority is the better cure.
const maxRevoked = 10_000

// The refusals of a revoked host's own credentials, and of the shared file.
var (
	ErrRevoked     = errors.New("these credentials are revoked")
	ErrHostRevoked = errors.New(
		"this host is revoked: give it its own credentials with `dropsight issue`, or run `dropsight revoke --lift`")
)

// Revoked is the revocations in force, by what an operator calls them. That of a host holds on to its HostID.
type Revoked map[string]api.Revocation

// ParseRevoked reads the saved form, which may be nil. It gives ids to the hosts that an older release revoked.
func ParseRevoked(note []byte) (Revoked, error) {
	v := Revoked{}
	if note == nil {
		return v, nil
	}
	err := json.Unmarshal(note, &v)
	for key, r := range v {
		if r.Host != "" && r.HostID == "" && r.Reassigned == 0 {
			r.HostID = api.FirstID(r.Host)
			v[key] = r
		}
	}
	return v, err
}

const (
	sharedKey  = "shared"
	nextInLine = "\n" // lengthens a key that is taken; no name has it
)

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
	*Directory
}

// date fixes which certificates a revocation covers: all that the host has shown or an earlier revocation covered,
// whatever any clock says, and those that start before now. See journal/revoking.md.
func (m Moment) date(r *api.Revocation, earlier api.Revocation) {
	if r.At.IsZero() || r.Host == "" || m.Corroborated && m.Now.After(r.At) {
		r.At = m.Now
	}
	if r.Backdated = (time.Time{}); r.Host != "" {
		shown := m.Used(r.HostID).Newest
		r.Backdated = latestOf(r.At.Add(-backdating), shown, cmp.Or(earlier.Backdated, earlier.At))
		r.At = latestOf(r.At, shown, earlier.At)
	}
}

// Apply carries out a request, whose hosts must be in the topology unless it lifts.
// After an error the map may be half changed.
func (v Revoked) Apply(request api.RevokeRequest, m Moment) error {
	before, others := len(v), m.namesakes()
	for _, r := range request.Revocations {
		key, err := keyOf(r)
		if err != nil {
			return err
		}
		if !request.Lift && v[key].Reassigned != 0 { // that is of another machine, which had the name before
			v.putHost(m.revoke(r, api.Revocation{}, others))
		} else if !request.Lift {
			v[key] = m.revoke(r, v[key], others)
		} else if _, ok := v[key]; !ok {
			return fmt.Errorf("there is no revocation to lift for %.100s", key)
		} else {
			v.lift(key)
		}
	}
	if len(v) > max(maxRevoked, before) { // loads add to them too
		return fmt.Errorf("at most %d revocations are kept: lift some, or replace the authority with `dropsight init --rotate`", maxRevoked)
	}
	return nil
}

// revoke completes what an operator asked for. earlier is the revocation that it replaces, if there is one.
func (m Moment) revoke(r, earlier api.Revocation, others namesakes) api.Revocation {
	r.HostID, r.Vacated, r.Reassigned, r.Formerly, r.Spares = "", earlier.Vacated, 0, nil, nil
	if r.Host != "" {
		r.HostID = m.Topology.StableNamed(r.Host)
	}
	m.date(&r, earlier)
	if r.Host != "" {
		r.Spares = others.spares(r.HostID, r.Host)
		r.Formerly = joinCovered(earlier.Formerly, m.formerlyCovered(r, others))
	}
	return r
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

// After returns the revocations under the names that a load gives to their hosts. A host that joins with an address
// which a revoked one has lost, in this load or an earlier one, may be the same machine and is revoked too.
func (v Revoked) After(load *Load, history History) Revoked {
	next, others := Revoked{}, (&Directory{Topology: load.To, History: history}).namesakes()
	var heirs []api.Revocation
	for key, r := range v {
		if r.Host == "" {
			next[key] = r
			continue
		}
		var newcomers []topology.DeviceID
		r.Vacated, newcomers = followAddresses(r, load)
		for _, d := range newcomers {
			heir := api.Revocation{By: r.By, Note: r.Note, At: r.At, Backdated: r.Backdated}
			heir.Host, heir.HostID = load.To.Devices[d].Name, load.To.StableDevice(d)
			heir.Spares = others.spares(heir.HostID, heir.Host)
			heirs = append(heirs, heir)
		}
		next.putHost(relabel(r, load, others))
	}
	for _, heir := range heirs {
		if next[hostKey(heir.Host)].HostID != heir.HostID {
			next.putHost(heir)
		}
	}
	return next
}

// followAddresses returns the addresses of a revoked host that no host has after a load, and the new hosts with others.
func followAddresses(r api.Revocation, load *Load) (vacated []netip.Addr, newcomers []topology.DeviceID) {
	addrs := r.Vacated
	if d, present := load.From.DeviceByStable(r.HostID); present {
		addrs = slices.Concat(addrs, load.From.Devices[d].Addrs)
	}
	for _, a := range addrs {
		d, taken := hostAt(load.To, a)
		if !taken {
			vacated = append(vacated, a)
		} else if _, known := load.From.DeviceByStable(load.To.StableDevice(d)); !known {
			newcomers = append(newcomers, d)
		}
	}
	return latest(vacated), newcomers
}

func relabel(r api.Revocation, load *Load, others namesakes) api.Revocation {
	d, present := load.To.DeviceByStable(r.HostID)
	if !present {
		if _, taken := hostNamed(load.To, r.Host); taken {
			r.Reassigned = cmp.Or(r.Reassigned, load.At)
		}
		return r
	}
	name := load.To.Devices[d].Name
	if !strings.EqualFold(name, r.Host) {
		r.Formerly, r.Spares = joinCovered(r.Formerly, []api.LostName{ownName(r)}), others.spares(r.HostID, name)
	}
	r.Host, r.Reassigned = name, 0
	return r
}

// putHost files a revocation under its host's name. Those of hosts that left under the same name wait behind it.
func (v Revoked) putHost(r api.Revocation) {
	for key := hostKey(r.Host); ; key += nextInLine {
		other, taken := v[key]
		if !taken {
			v[key] = r
			return
		}
		if r.Reassigned < other.Reassigned {
			v[key], r = r, other
		}
	}
}

// lift removes a revocation, and moves up those that wait behind it.
func (v Revoked) lift(key string) {
	delete(v, key)
	if next, waits := v[key+nextInLine]; waits {
		v[key] = next
		v.lift(key + nextInLine)
	}
}
