// Package identity decides which host an agent may speak for. It does no I/O.
//
// Credentials of a host's own prove its name. With the shared file, a name belongs to the agent that is running under it: see Claims.
package identity

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"dropsight/internal/creds"
	"dropsight/internal/topology"
)

// Caller is the sender of an agent's request.
type Caller struct {
	creds.Holder
	Source netip.Addr // where the request came from
	OwnRun bool       // the report at hand is from a run of the same agent: see RunOwner
}

// HostOf returns the host that the caller's credentials name. They go on fitting a host that gains or changes a domain.
// A full name also fits a host that goes by its first label, unless it was another host's.
func (d *Directory) HostOf(c *Caller) (topology.DeviceID, bool) {
	for _, name := range c.Names {
		if host, ok := hostNamed(d.Topology, name); ok {
			return host, true
		}
	}
	for _, name := range c.Names {
		if host, ok := hostNamed(d.Topology, d.presentName(name)); ok {
			return host, true
		}
	}
	return 0, false
}

// Check returns an error if the caller's credentials are revoked, under their names or any that their host had later.
func (d *Directory) Check(c *Caller) error {
	err := d.Revoked.Check(c)
	if err != nil || len(d.Revoked) == 0 {
		return err
	}
	for _, name := range c.aliases() {
		err = cmp.Or(err, d.Lost.check(c, name))
	}
	for _, name := range c.Names {
		later := d.laterNames(name)
		if _, exact := hostNamed(d.Topology, name); !exact && !d.formerOf(name).Left {
			later = d.laterNames(firstLabel(name))
		}
		for _, next := range later {
			err = cmp.Or(err, d.Revoked.checkIssued(c, next), d.Lost.check(c, next))
		}
	}
	if host, ok := d.HostOf(c); ok {
		err = cmp.Or(err, d.Revoked.checkIssued(c, d.Topology.Devices[host].Name))
	}
	return err
}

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
	return !slices.Contains(c.Names, name) && slices.ContainsFunc(namesakes, c.goesBy)
}

func hostNamed(t *topology.Topology, name string) (topology.DeviceID, bool) {
	if t == nil {
		return 0, false
	}
	d, ok := t.Named(name)
	return d, ok && t.Devices[d].Host
}

func hostAt(t *topology.Topology, address netip.Addr) (topology.DeviceID, bool) {
	if t == nil {
		return 0, false
	}
	d, ok := t.Owner(address.WithZone(""))
	return d, ok && t.Devices[d].Host
}

// Directory is what a node must know to check its callers. It never changes.
type Directory struct {
	Topology *topology.Topology // nil if there is none yet
	Flat     bool               // it is made up from the agents that checked in
	Revoked  Revoked
	Lost     Lost                     // of Revoked, for Check
	Former   func(host string) Former // may be nil
}

// Proves reports whether the caller's credentials are the host's own. It is an error if they are another host's,
// or the shared ones and the host is revoked.
func (d *Directory) Proves(c *Caller, host topology.DeviceID) (bool, error) {
	name := d.Topology.Devices[host].Name
	if c.Shared() {
		return false, d.Revoked.CheckHost(c, name)
	}
	if named, ok := d.HostOf(c); ok && named == host {
		return true, nil
	}
	if _, err := netip.ParseAddr(name); d.Flat && err == nil {
		return false, nil // its name was taken when it checked in, so no credentials can have it
	}
	return false, fmt.Errorf("these credentials are for %s, not for %s", c.Names[0], name)
}
