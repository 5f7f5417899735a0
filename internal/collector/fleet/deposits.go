package fleet

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"io"
	"strconv"
	"sync"

	"dropsight/internal/api"
	"dropsight/internal/collector/identity"
)

// A backup lacks the revocations that came after it. Agents outlive the collectors' disks, so some keep a sealed copy,
// and a leader takes back any that is newer than its own. See journal/revocations-outlive-a-restore.md.
const (
	revisionNote   = "collector/revoked-revision" // in decimal
	depositPurpose = "revocations"
	// keepers is how many agents each leader gives each revision to.
	keepers = 64
)

// deposits is what a leader is handing out.
type deposits struct {
	mu          sync.Mutex
	current     *api.Deposit // nil until it is read; without Sealed if there is nothing to hand out
	credentials int          // the version that sealed it
	given       map[api.StableID]bool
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

// nextRevision goes by the wall clock, so that it also passes those which a restore has lost.
func (m *Manager) nextRevision(notes *noteReader) []byte {
	return strconv.AppendUint(nil, max(revisionIn(notes)+1, uint64(max(m.Wall().UnixNano(), 0))), 10)
}

// exchangeDeposits is for a heartbeat that was admitted.
func (m *Manager) exchangeDeposits(host api.StableID, held *api.Deposit, reply *api.HeartbeatReply) error {
	if m.Credentials == nil {
		return nil
	}
	if held != nil && held.Sealed != nil {
		if err := m.takeBack(*held); err != nil {
			return err
		}
	}
	d := &m.deposits
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.current == nil || d.current.Sealed != nil && d.credentials != m.Credentials.Version() {
		current, err := m.sealRevocations()
		if err != nil {
			return err
		}
		d.current, d.given = current, map[api.StableID]bool{}
	}
	// A newer one that was just shown is past opening. It is replaced, so that it is not sent again.
	newer := held != nil && held.Revision > d.current.Revision
	switch {
	case newer && held.Sealed == nil:
		reply.WantsDeposit = true
	case newer || d.current.Sealed != nil && !d.given[host] && len(d.given) < keepers:
		reply.Deposit, d.given[host] = d.current, true
	}
	return nil
}

func (m *Manager) sealRevocations() (*api.Deposit, error) {
	notes := m.newNoteReader()
	deposit := &api.Deposit{Revision: revisionIn(notes)}
	revoked := notes.note(revokedNote)
	if deposit.Revision == 0 || notes.err != nil {
		return deposit, notes.err
	}
	m.deposits.credentials = m.Credentials.Version()
	sealer, err := m.Credentials.Sealer(depositPurpose)
	if err != nil {
		return nil, err
	}
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.DefaultCompression) // the level is valid
	_, _ = w.Write(revoked)                                    // a buffer takes all
	_ = w.Close()
	if packed.Len()+sealer.Overhead() > api.MaxDeposit {
		m.Log.Warn("the revocations are too many for agents to keep, so a restore would undo the latest")
		return deposit, nil
	}
	deposit.Sealed = sealer.Seal(nil, nil, packed.Bytes(), revisionText(*deposit))
	return deposit, nil
}

func revisionText(d api.Deposit) []byte { return strconv.AppendUint(nil, d.Revision, 10) }

func (m *Manager) unseal(d api.Deposit) (identity.Revoked, error) {
	sealer, err := m.Credentials.Sealer(depositPurpose)
	if err != nil {
		return nil, err
	}
	packed, err := sealer.Open(nil, nil, d.Sealed, revisionText(d))
	if err != nil {
		return nil, err
	}
	note, err := io.ReadAll(flate.NewReader(bytes.NewReader(packed)))
	if err != nil {
		return nil, err
	}
	return identity.ParseRevoked(note)
}

// takeBack puts a deposit's revocations in force, if they are genuine and newer.
func (m *Manager) takeBack(held api.Deposit) error {
	revoked, err := m.unseal(held)
	if err != nil {
		m.Log.Warn("an agent's copy of the revocations is not from these credentials, so check the list", "error", err)
		return nil
	}
	m.amending.Lock()
	defer m.amending.Unlock()
	o, notes := m.orders.Load(), m.newNoteReader()
	d, err := m.directoryOf(o, notes)
	if err != nil {
		return err
	}
	if held.Revision <= revisionIn(notes) || notes.err != nil {
		return notes.err
	}
	unchanged := &identity.Load{From: o.topology, To: o.topology, At: m.Timeline.Now(), Wall: m.Wall()}
	note, err := json.Marshal(revoked.After(unchanged, d.History)) // under the names of the backup's topology
	if err != nil {
		return err
	}
	m.Log.Warn("taking back from an agent the revocations that a restore had undone", "revocations", len(revoked))
	defer nudge(m.replan)
	return m.saveNotes(map[string][]byte{
		revokedNote: note, revisionNote: revisionText(held), exposedNote: []byte(digest(note)),
	})
}
