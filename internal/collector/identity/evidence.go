package identity

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// end is the reporting agent's end of a five-tuple.
type end struct {
	address netip.Addr
	flipped netip.Addr // what a corrupt probe carried instead, which may have sent it to another host
}

// ownEnds returns every address that a report treats as its agent's.
func ownEnds(r *api.Report) (ends []end) {
	add := func(e end) {
		if len(ends) == 0 || ends[len(ends)-1] != e {
			ends = append(ends, e)
		}
	}
	for i := range r.Hits {
		add(end{r.Hits[i].Tuple.Dst, flippedDst(&r.Hits[i])})
	}
	for _, recall := range r.Recalls {
		add(end{address: recall.Tuple.Dst})
	}
	for _, loss := range r.TestLosses {
		add(end{address: loss.Tuple.Dst})
	}
	for _, silence := range r.Silences {
		add(end{address: silence.Addr})
		for _, tuple := range silence.Tuples {
			add(end{address: tuple.Src})
		}
	}
	for _, survey := range r.Surveys {
		add(end{address: survey.Tuple.Src})
	}
	for _, visit := range r.Unanswered {
		add(end{address: visit.Tuple.Src})
	}
	for _, unheard := range r.Unheard {
		add(end{address: unheard.Dst})
	}
	for _, tally := range r.Tallies {
		add(end{address: tally.Addr})
	}
	return ends
}

// flippedDst returns the destination that a corrupt probe arrived with, if that was hit.
func flippedDst(h *api.Hit) (address netip.Addr) {
	if h.Kind != api.Corruption {
		return address
	}
	dst, start := h.Tuple.Dst.AsSlice(), 24
	if h.Tuple.Dst.Is4() {
		start = 16
	}
	for _, flip := range h.Flips {
		if i := flip.Offset - start; flip.Layer == "ip" && i >= 0 && i < len(dst) {
			dst[i] ^= 1 << flip.Bit
			address, _ = netip.AddrFromSlice(dst)
		}
	}
	return address
}

// CheckReport returns an error unless the caller may upload the report. claim returns who holds a host's name.
//
// A report may be old. So it may have a name or addresses that its host has since lost, and be from an earlier run.
// With a host's own credentials, it is given that host's name.
func (d *Directory) CheckReport(c *Caller, r *api.Report, claim func(name string) Claim) error {
	d.followRenamings(c, r, claim)
	if err := d.checkShared(c, r, claim); err != nil {
		return err
	}
	t := d.Topology
	host, known := hostNamed(t, r.Agent)
	if own, ok := d.HostOf(c); ok && (!known || host != own) && (!known && c.OwnRun || d.formerOf(t.Devices[own].Name).named(r.Agent)) {
		host, known = own, true
	}
	for _, e := range ownEnds(r) {
		owner, owned := hostAt(t, e.address)
		receiver, received := hostAt(t, e.flipped)
		switch {
		case !owned || known && (owner == host || received && receiver == host || slices.Contains(d.formerOf(t.Devices[host].Name).Addrs, e.address)):
		case !known: // the host has been renamed
			host, known = owner, true
		case d.formerOf(t.Devices[owner].Name).named(r.Agent): // and another has its name
			host, r.Agent = owner, t.Devices[owner].Name
		default:
			return fmt.Errorf("it is from %.100q, but speaks for %s, an address of %s", r.Agent, e.address, t.Devices[owner].Name)
		}
	}
	if !known {
		if !c.Shared() && !c.goesBy(r.Agent) {
			return fmt.Errorf("it is from %.100q, but these credentials are for %s", r.Agent, c.Names[0])
		}
		return nil
	}
	name := t.Devices[host].Name
	own, err := d.Proves(c, host)
	if own && !strings.EqualFold(r.Agent, name) {
		r.Agent = name
	}
	if own || err != nil {
		return err
	}
	switch held := claim(name); {
	case held == Claim{}, !held.Own && (held.Source == c.Source || held.Secret != 0 && held.Secret == c.Secret):
		return nil
	case !held.Own && held.Secret == 0 && held.Run == r.ID.Run:
		return ErrMoved
	}
	return fmt.Errorf("another agent is running as %s", name)
}

// followRenamings gives a report whose name has passed to another machine the name under which its agent now runs, on the shared file.
func (d *Directory) followRenamings(c *Caller, r *api.Report, claim func(name string) Claim) {
	if _, present := hostNamed(d.Topology, r.Agent); !present || !c.Shared() || c.Secret == 0 {
		return
	}
	_, revoked := d.Revoked[hostKey(r.Agent)]
	if held := claim(r.Agent); !revoked && (held == Claim{} || held.Secret == c.Secret) {
		return
	}
	var latest api.Instant // a claim to a former name stays until that name's heir checks in
	for name, seen := r.Agent, map[string]bool{}; name != "" && !seen[name]; name = d.formerOf(name).Became {
		if _, present := hostNamed(d.Topology, name); present && claim(name).Secret == c.Secret && claim(name).Reassigned >= latest {
			r.Agent, latest = name, claim(name).Reassigned
		}
		seen[name] = true
	}
}

// checkShared refuses the shared file under a revoked name, or one whose host was revoked under a later name.
// The agent that runs under the present name, if that is not revoked, delivers such a report under it.
func (d *Directory) checkShared(c *Caller, r *api.Report, claim func(name string) Claim) (err error) {
	if !c.Shared() || len(d.Revoked) == 0 {
		return nil
	}
	names := append([]string{r.Agent}, d.laterNames(r.Agent)...)
	for _, name := range names {
		err = cmp.Or(err, d.Revoked.CheckHost(c, name))
	}
	if at, held := d.Revoked.Reassigned(r.Agent), claim(r.Agent); err == nil && at != 0 && (held.Reassigned < at || held.Secret != c.Secret) {
		return fmt.Errorf("it may be from the revoked machine that was called %.100q", r.Agent)
	}
	present := names[len(names)-1]
	if _, ok := hostNamed(d.Topology, present); ok && err != nil && d.Revoked.CheckHost(c, present) == nil && c.Secret != 0 && claim(present).Secret == c.Secret {
		r.Agent, err = present, nil
	}
	return err
}

// ErrMoved means that an agent without a secret may have changed its address. Its heartbeats will show that.
var ErrMoved = errors.New("this host's heartbeats come from another address")

// Confine drops from a heartbeat the evidence whose own end is at another host.
func Confine(hb *api.Heartbeat, t *topology.Topology, host topology.DeviceID) {
	foreign := func(address netip.Addr) bool {
		owner, owned := hostAt(t, address)
		return owned && owner != host
	}
	hb.Warnings = slices.DeleteFunc(hb.Warnings, func(h api.Hit) bool { return foreign(h.Tuple.Dst) })
	hb.Surveys = slices.DeleteFunc(hb.Surveys, func(s api.Survey) bool { return foreign(s.Tuple.Src) })
	hb.Unheard = slices.DeleteFunc(hb.Unheard, func(u api.Unheard) bool { return foreign(u.Dst) })
	hb.Tallies = slices.DeleteFunc(hb.Tallies, func(tally api.Tally) bool { return foreign(tally.Addr) })
}
