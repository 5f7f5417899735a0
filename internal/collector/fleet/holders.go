package fleet

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/identity"
)

// agentKey tells agents apart: by their secret, and by their source address, since hosts from one image share a secret.
// A key without a source stands for any.
type agentKey struct {
	secret uint64
	source netip.Addr
}

// holderIndex has the saved claims by agent. Only rare requests need it, so it is built on demand.
type holderIndex struct {
	mu    sync.Mutex
	hosts map[agentKey][]api.StableID
	good  time.Duration // until when, on clock.Mono
}

// heldBy returns the hosts whose saved claims are the caller's.
func (n *Node) heldBy(d *identity.Directory, caller *identity.Caller) ([]api.StableID, error) {
	index := &n.holders
	index.mu.Lock()
	defer index.mu.Unlock()
	began := clock.Mono()
	if began >= index.good && d.Topology != nil {
		notes, hosts := n.newNoteReader(), map[agentKey][]api.StableID{}
		for _, host := range hostsOf(d.Topology) {
			id := d.Topology.StableDevice(host)
			if claim := identity.ParseClaim(notes.ofHost(d, claimNote, id)); claim != (identity.Claim{}) {
				exact, anywhere := agentKey{claim.Secret, claim.Source}, agentKey{secret: claim.Secret}
				hosts[exact], hosts[anywhere] = append(hosts[exact], id), append(hosts[anywhere], id)
			}
		}
		if notes.err != nil {
			return nil, notes.err
		}
		index.hosts, index.good = hosts, began+max(directoryAge, 20*(clock.Mono()-began)) // at most 5% of a core
	}
	if hosts := index.hosts[agentKey{caller.Secret, caller.Source}]; len(hosts) > 0 || caller.Secret == 0 {
		return hosts, nil
	}
	return index.hosts[agentKey{secret: caller.Secret}], nil
}

// AdmittedAs returns a host that the caller holds and may speak for, or else the empty id.
// An error means that this node cannot tell.
func (n *Node) AdmittedAs(caller *identity.Caller) (api.StableID, error) {
	saved, err := n.directory()
	if err != nil {
		return "", err
	}
	notes := n.newNoteReader()
	d := notes.serving(*saved)
	if caller.Invalid != "" || d.Check(caller) != nil {
		return "", notes.err
	}
	hosts, err := n.heldBy(d, caller)
	for _, own := range d.HostsOf(caller) {
		if id := d.Topology.StableDevice(own); slices.Contains(hosts, id) {
			hosts = []api.StableID{id}
		}
	}
	if err != nil || len(hosts) == 0 || !d.MaySpeakFor(caller, hosts) || notes.err != nil {
		return "", cmp.Or(err, notes.err)
	}
	return hosts[0], nil
}

// holdsAnyHost reports whether the caller is known to hold a host that it may speak for.
func (n *Node) holdsAnyHost(d *identity.Directory, caller *identity.Caller) bool {
	hosts, _ := n.heldBy(d, caller) // none, after an error
	return slices.ContainsFunc(hosts, func(host api.StableID) bool { return d.MaySpeakFor(caller, []api.StableID{host}) })
}
