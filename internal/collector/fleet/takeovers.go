package fleet

import (
	"net/http"
	"strings"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/identity"
	"dropsight/internal/collector/store"
)

// Nodes check uploads by their own copies of the claims, which may be of any age.
// The leader takes no batch that was checked without a change that could refuse it.

// takeoverNote changes whenever a host passes to another agent. It is part of RevocationsTag.
const takeoverNote = "collector/takeover"

// claimsSpread is how long nodes get to learn of a new run. Agents start too often for each to fail the batches under way.
const claimsSpread = 300 * time.Millisecond

// mostMoves is the most hosts with one secret that pass for one server's former places, and not for copies of an image.
const mostMoves = 16

func (m *Manager) commitClaims(c store.Change) error {
	if err := m.saveNotes(c.Notes); err != nil {
		return err
	}
	index := m.Peers.Node.Applied()
	for name := range c.Notes {
		if strings.HasPrefix(name, runNote) {
			time.AfterFunc(claimsSpread, func() { m.claimsKnown.Store(index) })
			break
		}
	}
	return nil
}

// CheckUnowned refuses a batch in which some run had no owner at a log index, if it may have one by now.
// With 0, every run had one.
func (m *Manager) CheckUnowned(index uint64) error {
	if index != 0 && index < m.claimsKnown.Load() {
		return httpapi.Refuse(http.StatusPreconditionFailed, "it has yet to learn which agents have started")
	}
	return nil
}

// noteMove ends an agent's time at the hosts that it held before it took another.
func (m *Manager) noteMove(d *identity.Directory, caller *identity.Caller, to api.StableID, p identity.Patience) {
	hosts, _ := m.heldBy(d, &identity.Caller{Holder: caller.Holder}) // from any source; none, after an error
	if len(hosts) > mostMoves {
		return
	}
	notes := m.newNoteReader()
	for _, host := range hosts {
		saved := identity.ParseClaim(notes.ofHost(d, claimNote, host))
		if host != to && notes.err == nil {
			m.registry.claims.MovedAway(host, saved, p, m.Timeline.Now(), clock.Mono())
		}
	}
}
