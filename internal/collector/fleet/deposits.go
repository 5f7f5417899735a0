package fleet

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"hash/crc32"
	"strconv"
	"sync"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/identity"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/term"
)

// A backup lacks the revocations and lifts that came after it. Agents outlive the collectors' disks, so some keep
// a sealed copy, which a restored group merges with its own. See journal/revocations-are-merged.md.
const (
	revisionNote = "collector/revoked-revision" // in decimal
	changesNote  = "collector/revoked-changes"  // JSON: identity.Record's Changes
	// keepers is how many agents each leader gives each part of each revision to.
	keepers = 64
)

// deposits is what a leader is handing out.
type deposits struct {
	mu          sync.Mutex
	current     *handout                // nil until it is read
	known       map[api.StableID]uint64 // the revision that each host last showed whole, or was given
	credentials int                     // the version that sealed current
}

// handout is one revision of the revocations.
type handout struct {
	revision uint64
	restored bool           // otherwise the group has lost nothing, and takes nothing back
	parts    []*api.Deposit // none if nothing was ever revoked
	given    map[api.StableID]bool
}

func (d *deposits) forget() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.current = nil
}

func revisionIn(notes *noteReader) uint64 {
	revision, _ := strconv.ParseUint(string(notes.note(revisionNote)), 10, 64) // 0 without a note
	return revision
}

func revisionText(revision uint64) []byte { return strconv.AppendUint(nil, revision, 10) }

// nextRevision goes by the wall clock, so that those of groups that came from one backup can be compared.
func (m *Manager) nextRevision(notes *noteReader) uint64 {
	return max(revisionIn(notes)+1, revisionAt(m.Wall()))
}

func revisionAt(t time.Time) uint64 { return uint64(max(t.UnixNano(), 0)) }

func recordIn(notes *noteReader) (identity.Record, error) {
	revoked, err := identity.ParseRevoked(notes.note(revokedNote))
	record := identity.Record{Revoked: revoked, Changes: map[string]identity.Change{}}
	if note := notes.note(changesNote); note != nil && err == nil {
		err = json.Unmarshal(note, &record.Changes)
	}
	return record, cmp.Or(notes.err, err)
}

func recordNotes(record identity.Record, revision uint64) (map[string][]byte, error) {
	revoked, err := json.Marshal(record.Revoked)
	changes, changesErr := json.Marshal(record.Changes)
	notes := map[string][]byte{revokedNote: revoked, changesNote: changes, revisionNote: revisionText(revision)}
	return notes, errors.Join(err, changesErr)
}

// exchangeDeposits is for a heartbeat that was admitted.
func (m *Manager) exchangeDeposits(host api.StableID, held *api.Deposit, reply *api.HeartbeatReply) error {
	if m.Credentials == nil {
		return nil
	}
	shown := held != nil && held.Sealed != nil
	if shown {
		if err := m.takeBack(*held); err != nil {
			return err
		}
	}
	d := &m.deposits
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.current == nil || d.current.parts != nil && d.credentials != m.Credentials.Version() {
		d.credentials = m.Credentials.Version()
		current, err := m.newHandout()
		if err != nil {
			return err
		}
		d.current = current
	}
	if d.known == nil {
		d.known = map[api.StableID]uint64{}
	}
	if shown {
		d.known[host] = held.Revision
	}
	// A lower revision may hold lost decisions too, if an operator was quicker than the agent.
	switch h := d.current; {
	case h.restored && held != nil && held.Revision != h.revision && held.Revision != d.known[host]:
		reply.WantsDeposit = true
	case h.parts != nil && (shown || !h.given[host] && len(h.given) < keepers*len(h.parts)):
		reply.Deposit = h.parts[len(h.given)%len(h.parts)]
		h.given[host], d.known[host] = true, h.revision
	}
	return nil
}

func (m *Manager) newHandout() (*handout, error) {
	notes := m.newNoteReader()
	h := &handout{revision: revisionIn(notes), restored: notes.note(store.OriginNote) != nil}
	record, err := recordIn(notes)
	if err != nil || record.Empty() {
		return h, err
	}
	if h.revision == 0 { // an older release made the list, and gave it none
		h.revision = uint64(crc32.ChecksumIEEE(notes.note(revokedNote))) + 1
	}
	origin := cmp.Or(string(notes.note(store.OriginNote)), m.Raft.Group())
	h.given = map[api.StableID]bool{}
	h.parts, err = sealCopy(m.Credentials, revokedCopy{record, origin, m.Raft.Group()}, h.revision)
	return h, err
}

// takeBack merges the decisions in a deposit that a restore has cost this group.
func (m *Manager) takeBack(held api.Deposit) error {
	lost, err := m.lostIn(held)
	if err != nil || lost.Empty() {
		return err
	}
	m.amending.Lock()
	defer m.amending.Unlock()
	o, notes := m.orders.Load(), m.newNoteReader()
	d, err := m.directoryOf(o, notes)
	if err != nil {
		return err
	}
	record, err := recordIn(notes)
	if err != nil {
		return err
	}
	unchanged := &identity.Load{From: o.topology, To: o.topology, At: m.Timeline.Now(), Wall: m.Wall()}
	lost.Revoked = lost.Revoked.After(unchanged, d.History) // under the names of the backup's topology
	merged, revokes := record.Merge(lost, m.Raft.Group())
	changed, err := recordNotes(merged, max(m.nextRevision(notes), held.Revision+1))
	same := func(name string) bool { return bytes.Equal(changed[name], notes.note(name)) }
	if err = cmp.Or(err, notes.err); err != nil || same(revokedNote) && same(changesNote) {
		return err
	}
	if revokes {
		changed[exposedNote] = changed[revisionNote]
	}
	m.Log.Warn("taking back from an agent the revocations and lifts that a restore had undone",
		"before", len(record.Revoked), "after", len(merged.Revoked))
	defer nudge(m.replan)
	return m.saveNotes(changed)
}

// lostIn returns the part of a deposit that can be from this group's own past.
func (m *Manager) lostIn(held api.Deposit) (lost identity.Record, err error) {
	notes := m.newNoteReader()
	origin := string(notes.note(store.OriginNote))
	gaps, err := term.View(m.Term, store.Gaps)
	if err = cmp.Or(notes.err, err); err != nil || origin == "" || len(gaps) == 0 {
		return lost, err
	}
	// A group that decided something while this one ran has only begun with the same backup.
	gap, now := gaps[len(gaps)-1], m.Wall()
	whileRunning := func(revision uint64) bool {
		return !gap.To.IsZero() && revision > revisionAt(gap.To) && revision <= revisionAt(now)
	}
	copied, err := openCopy(m.Credentials, held)
	switch {
	case err != nil:
		m.Log.Warn("an agent's copy of the revocations is not from these credentials, so check the list", "error", err)
	case copied.Origin == origin && copied.Group != m.Raft.Group():
		lost = copied.Only(func(_ string, last identity.Change) bool { return !whileRunning(last.Revision) })
	case copied.Origin == "" && held.Revision > revisionAt(gap.From) && !whileRunning(held.Revision):
		lost = copied.Record // it names no group and no lift, so it can only add
	}
	return lost, nil
}
