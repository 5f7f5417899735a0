// Package identity decides which host an agent may speak for. It does no I/O.
//
// Credentials of a host's own prove its name. With the shared file, a host belongs to its first agent: see Claims.
package identity

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/creds"
	"dropsight/internal/topology"
)

// Caller is the sender of an agent's request.
type Caller struct {
	creds.Holder
	Source netip.Addr // where the request came from
	Run    RunOwner   // of the report at hand
}

// standsFor returns the host's name that a name in a certificate means: itself if any host has had it,
// and otherwise its first label.
func (d *Directory) standsFor(name string) string {
	if len(d.holders(name)) > 0 || d.ByName != nil && parsePastByName(d.ByName(name)).Left {
		return name
	}
	return firstLabel(name)
}

// HostsOf returns the hosts that the caller's credentials fit. They go on fitting a host that gains or changes
// a domain. Once another host has had the name, they do so only if the first was using them.
func (d *Directory) HostsOf(c *Caller) (hosts []topology.DeviceID) {
	exact := slices.ContainsFunc(c.Names, func(name string) bool { return len(d.holders(name)) > 0 })
	for _, borne := range c.Names {
		name := borne
		if !exact {
			name = d.standsFor(borne)
		}
		for i, t := range d.holders(name) {
			host, present := d.host(t.host)
			if !present || !sameLabel(name, d.Topology.Devices[host].Name) {
				continue
			}
			if i == 0 || !c.Issued.After(t.Until) && d.Used(t.host).includes(borne, c.Issued) {
				hosts = append(hosts, host)
			}
		}
		if len(hosts) > 0 {
			break
		}
	}
	return hosts
}

// Check returns an error if the caller's credentials are revoked.
func (d *Directory) Check(c *Caller) error {
	if len(d.Revoked) == 0 {
		return nil
	}
	if err := d.checkFile(fileOf(&c.Holder), c.Shared()); err != nil {
		return err
	}
	for _, name := range c.aliases() {
		for _, covered := range d.revokedNames[strings.ToLower(name)] {
			if err := checkCovered(c, covered); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *Directory) checkFile(f file, shared bool) error {
	if _, ok := d.Revoked[sharedKey]; ok && shared {
		return errors.New("the shared agent.pem is revoked: give this host its own credentials with `dropsight issue`")
	}
	_, revoked := d.Revoked[certificateKey(f.Fingerprint)]
	if _, original := d.Revoked[certificateKey(f.Original)]; revoked || original {
		return fmt.Errorf("%w: issue new ones", ErrRevoked)
	}
	return nil
}

// checkHost returns an error if a host's revocation keeps the caller from speaking for it, under any name.
func (d *Directory) checkHost(c *Caller, host api.StableID) error {
	r, revoked := d.revokedHosts[host]
	switch {
	case !revoked:
		return nil
	case c.Shared():
		return ErrHostRevoked
	}
	r.Spares = nil
	return checkCovered(c, ownName(r))
}

func sameLabel(a, b string) bool { return strings.EqualFold(firstLabel(a), firstLabel(b)) }

func firstLabel(name string) string {
	label, _, _ := strings.Cut(name, ".")
	return label
}

// aliases are the caller's names, and then their first labels.
func (c *Caller) aliases() []string {
	names := append([]string{}, c.Names...)
	for _, name := range c.Names {
		if short, _, dotted := strings.Cut(name, "."); dotted {
			names = append(names, short)
		}
	}
	return names
}

func (c *Caller) goesBy(name string) bool {
	for _, alias := range c.aliases() {
		if strings.EqualFold(alias, name) {
			return true
		}
	}
	return false
}

// spared reports whether the caller fits a name only as one of its namesakes.
func (c *Caller) spared(name string, namesakes []string) bool {
	bears := slices.ContainsFunc(c.Names, func(borne string) bool { return strings.EqualFold(borne, name) })
	return !bears && slices.ContainsFunc(namesakes, c.goesBy)
}

// Proves reports whether the caller's credentials are the host's own. It is an error if they are another host's,
// or if the host's revocation covers them.
func (d *Directory) Proves(c *Caller, host topology.DeviceID) (bool, error) {
	name, id := d.Topology.Devices[host].Name, d.Topology.StableDevice(host)
	if c.Shared() {
		return false, d.checkHost(c, id)
	}
	if slices.Contains(d.HostsOf(c), host) {
		return true, d.checkHost(c, id)
	}
	if _, err := netip.ParseAddr(name); d.Flat && err == nil {
		return false, nil // its name was taken when it checked in, so no credentials can have it
	}
	return false, fmt.Errorf("these credentials are for %s, not for %s", c.Names[0], name)
}
