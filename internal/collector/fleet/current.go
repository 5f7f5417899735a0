package fleet

import (
	"context"
	"net/http"
	"slices"
	"sync"

	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/replica"
	"dropsight/internal/collector/store"
)

// Answer takes in one heartbeat.
func (m *Manager) Answer(ctx context.Context, b *Beat) Answer {
	m.AnswerAll(ctx, []*Beat{b})
	return b.Answer
}

// withholdIfDeposed turns answers into refusals unless this node still leads. After a hang, another may have
// paused or revoked hosts. Answers that change nothing at their agents make do with the lease.
func (m *Manager) withholdIfDeposed(ctx context.Context, batch []*Beat) {
	within := replica.Lease
	if slices.ContainsFunc(batch, func(b *Beat) bool { return b.Answer.hasOrders }) {
		within = 0
	}
	if err := m.Raft.Leads(ctx, within); err != nil {
		for _, b := range batch {
			b.Answer = Answer{Status: http.StatusServiceUnavailable, Message: err.Error()}
		}
	}
}

// RevocationsTag identifies the revocations, renamings and takeovers that this node knows.
// A later ReportCheck goes by these, or by newer ones.
func (n *Node) RevocationsTag() (string, error) {
	if _, err := n.directory(); err != nil {
		return "", err
	}
	n.directories.mu.Lock()
	defer n.directories.mu.Unlock()
	return n.directories.tag, nil
}

func tagOf(revoked, renamings []byte) string { return digest(revoked) + "." + digest(renamings) }

// revocations are a leader's, as of the end of its log.
type revocations struct {
	sync.RWMutex        // held from a batch's check until its commit, and exclusively while they change
	tag          string // empty if it could not be read
}

// noteRevocations reads them from the store. That holds all that earlier leaders committed.
func (m *Manager) noteRevocations() {
	m.Refresh()
	m.revocations.tag, _ = m.RevocationsTag()
	m.Refresh() // a first topology may be about to be saved
}

// saveNotes is for all notes that may include the revocations, the history or a takeover.
func (m *Manager) saveNotes(notes map[string][]byte) error {
	if notes[revokedNote] != nil || notes[historyNote] != nil || notes[takeoverNote] != nil {
		m.revocations.Lock()
		defer m.revocations.Unlock()
		defer m.noteRevocations()
		defer m.deposits.forget()
	}
	return m.Change(store.Change{Notes: notes})
}

// SaveReports commits a batch, unless some node let part of it in by other revocations or names
// than those before it in the log.
func (m *Manager) SaveReports(packed store.Packed, tags []string) error {
	m.revocations.RLock()
	defer m.revocations.RUnlock()
	if slices.ContainsFunc(tags, func(tag string) bool { return tag != m.revocations.tag }) {
		return httpapi.Refuse(http.StatusPreconditionFailed, "it has yet to learn what was revoked, renamed or taken over")
	}
	_, err := m.Commit(packed.Command(m.Timeline.Now()))
	return err
}
