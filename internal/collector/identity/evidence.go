package identity

import (
	"fmt"
	"net/netip"
	"slices"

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

// CheckReport returns an error unless the caller may upload the report. claim returns which agent holds a host.
//
// A report may be old. So it may have a name or addresses that its host has since lost, and be from an earlier run.
// It is given its host's present name.
func (d *Directory) CheckReport(c *Caller, r *api.Report, claim func(host api.StableID) Claim) error {
	id, err := d.reporter(c, r, claim)
	if err != nil {
		return err
	}
	t := d.Topology
	host, known := d.host(id)
	for _, e := range ownEnds(r) {
		owner, owned := hostAt(t, e.address)
		receiver, received := hostAt(t, e.flipped)
		switch {
		case !owned || known && (owner == host || received && receiver == host || d.hadAddress(host, r.Agent, e.address)):
		case !known || d.hasHad(owner, r.Agent):
			host, known = owner, true
		default:
			return fmt.Errorf("it is from %.100q, but speaks for %s, an address of %s", r.Agent, e.address, t.Devices[owner].Name)
		}
	}
	if !known {
		if !c.Shared() && !c.goesBy(r.Agent) {
			return fmt.Errorf("it is from %.100q, but these credentials are for %s", r.Agent, c.Names[0])
		}
		return d.checkHost(c, id)
	}
	name := t.Devices[host].Name
	r.Agent = name
	if own, err := d.Proves(c, host); err != nil {
		return NotHolderError{err}
	} else if own {
		return nil
	}
	switch held := claim(t.StableDevice(host)); {
	case held.Vacant(), !held.Own && (held.Source == c.Source || held.Secret != 0 && held.Secret == c.Secret):
		return nil
	}
	return NotHolderError{fmt.Errorf("another agent is running as %s, or was the last to", name)}
}

// NotHolderError refuses a report that is sound, but whose host is not the caller's now. See IsOwnPast.
type NotHolderError struct{ error }

func (e NotHolderError) Unwrap() error { return e.error }

// reporter returns which of the hosts that have had a report's name it is from, as far as the caller shows that.
// If the caller does not, and any of them is revoked, the report is refused.
func (d *Directory) reporter(c *Caller, r *api.Report, claim func(api.StableID) Claim) (api.StableID, error) {
	holders := d.holders(r.Agent)
	_, inUse := hostNamed(d.Topology, r.Agent)
	for _, own := range d.HostsOf(c) {
		if d.hasHad(own, r.Agent) || !inUse && c.Run.Is(c) {
			return d.Topology.StableDevice(own), nil
		}
	}
	if len(holders) == 0 {
		return "", nil
	}
	if !c.Shared() {
		return holders[0].host, nil
	}
	for _, t := range holders {
		if c.Secret != 0 && claim(t.host).Secret == c.Secret {
			return t.host, d.checkHost(c, t.host)
		}
	}
	if err := d.checkHost(c, holders[0].host); err != nil {
		return "", err
	}
	held := claim(holders[0].host)
	secretless := !held.Vacant() && held.Secret == c.Secret // such an agent is known by its address
	if !secretless && slices.ContainsFunc(holders, func(t tenure) bool { return d.checkHost(c, t.host) != nil }) {
		return "", fmt.Errorf("it may be from the revoked machine that was called %.100q", r.Agent)
	}
	return holders[0].host, nil
}

// hadAddress reports whether an address was once a host's, or that of a host which has left under the given name.
func (d *Directory) hadAddress(host topology.DeviceID, name string, a netip.Addr) bool {
	return slices.Contains(d.History[d.Topology.StableDevice(host)].Addrs, a) ||
		slices.ContainsFunc(d.holders(name), func(t tenure) bool {
			_, present := d.host(t.host)
			return !present && slices.Contains(d.History[t.host].Addrs, a)
		})
}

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
