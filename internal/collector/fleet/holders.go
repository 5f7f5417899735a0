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
	"dropsight/internal/topology"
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
	saved savedHolders
	good  time.Duration // until when, on clock.Mono
}

// savedHolders never changes once it is built.
type savedHolders struct {
	hosts       map[agentKey][]api.StableID
	challengers []api.StableID // whose agents can send challenges, and have not said goodbye
}

func (n *Node) savedHolders(d *identity.Directory) (savedHolders, error) {
	index := &n.holders
	index.mu.Lock()
	defer index.mu.Unlock()
	began := clock.Mono()
	if began < index.good || d.Topology == nil {
		return index.saved, nil
	}
	notes, saved := n.newNoteReader(), savedHolders{hosts: map[agentKey][]api.StableID{}}
	for _, host := range hostsOf(d.Topology) {
		id := d.Topology.StableDevice(host)
		claim := identity.ParseClaim(notes.ofHost(d, claimNote, id))
		if claim.Vacant() {
			continue
		}
		exact, anywhere := agentKey{claim.Secret, claim.Source}, agentKey{secret: claim.Secret}
		saved.hosts[exact], saved.hosts[anywhere] = append(saved.hosts[exact], id), append(saved.hosts[anywhere], id)
		if claim.Challenger && !claim.Stopped {
			saved.challengers = append(saved.challengers, id)
		}
	}
	if notes.err != nil {
		return savedHolders{}, notes.err
	}
	index.saved, index.good = saved, began+max(directoryAge, 20*(clock.Mono()-began)) // at most 5% of a core
	return saved, nil
}

// heldBy returns the hosts whose saved claims are the caller's.
func (n *Node) heldBy(d *identity.Directory, caller *identity.Caller) ([]api.StableID, error) {
	saved, err := n.savedHolders(d)
	if hosts := saved.hosts[agentKey{caller.Secret, caller.Source}]; len(hosts) > 0 || caller.Secret == 0 {
		return hosts, err
	}
	return saved.hosts[agentKey{secret: caller.Secret}], err
}

// suspects reports whether a caller must prove its address to speak for a host that has had no agent.
// A revoked machine can change its secret and its source, so all must who have peers to prove it to.
func (n *Node) suspects(d *identity.Directory, caller *identity.Caller, host topology.DeviceID) (bool, error) {
	if !caller.Shared() || !d.RevokesAnyHost() {
		return false, nil
	}
	if revoked := d.CallsFromRevokedHost(caller, host); revoked || d.Flat {
		return revoked, nil
	}
	saved, err := n.savedHolders(d)
	if caller.Secret != 0 && slices.ContainsFunc(saved.hosts[agentKey{caller.Secret, caller.Source}], d.Revokes) {
		return true, err
	}
	return d.Provable(host, saved.challengers), err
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
