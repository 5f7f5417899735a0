package fleet

import (
	"context"
	"net/http"
	"slices"

	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/replica"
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

// RevocationsTag identifies the revocations that this node knows. A later ReportCheck goes by these, or by newer ones.
func (n *Node) RevocationsTag() (string, error) {
	if _, err := n.directory(); err != nil {
		return "", err
	}
	n.directories.mu.Lock()
	defer n.directories.mu.Unlock()
	return n.directories.tag, nil
}

// CheckRevocationsTags refuses reports that some node let in by other revocations than the leader's.
func (m *Manager) CheckRevocationsTags(tags []string) error {
	own, err := m.RevocationsTag()
	if err == nil && slices.ContainsFunc(tags, func(tag string) bool { return tag != own }) {
		return httpapi.Refuse(http.StatusPreconditionFailed, "it has yet to learn what was revoked")
	}
	return err
}
