package fleet

import (
	"context"
	"net/http"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/identity"
	"dropsight/internal/collector/turns"
)

// Revocations returns those in force.
func (m *Manager) Revocations(ctx context.Context) ([]api.Revocation, error) {
	note, err := m.Note(ctx, revokedNote)
	if err != nil {
		return nil, err
	}
	revoked, err := identity.ParseRevoked(note)
	return revoked.List(), err
}

// ServeRevoke adds or lifts revocations.
func (m *Manager) ServeRevoke(w http.ResponseWriter, r *http.Request) error {
	var request api.RevokeRequest
	if err := httpapi.ReadExactly(w, r, &request); err != nil {
		return err
	}
	o, err := m.currentOrders(r.Context())
	if err != nil {
		return err
	}
	for _, v := range request.Revocations {
		if err := checkRemarks(v.By, v.Note); err != nil {
			return err
		}
		// A misspelt name would revoke nothing, and nobody would know.
		if d, ok := o.named(v.Host); v.Host != "" && !request.Lift && (!ok || !o.topology.Devices[d].Host) {
			return httpapi.Refuse(http.StatusNotFound, "the topology has no host %.100q; for one that has left it, revoke its file", v.Host)
		}
	}
	revoked, err := m.revoke(r.Context(), o, request)
	if err != nil {
		return err
	}
	nudge(m.replan)
	awaitLaterCertificates(r.Context())
	return httpapi.WriteJSON(w, revoked.List())
}

// awaitLaterCertificates holds back an answer, so that a certificate that is issued next bears a later second.
func awaitLaterCertificates(ctx context.Context) {
	turns.Pass(ctx)
	clock.Sleep(ctx, time.Second)
}

func (m *Manager) revoke(ctx context.Context, o *orders, request api.RevokeRequest) (identity.Revoked, error) {
	m.amending.Lock()
	defer m.amending.Unlock()
	if m.orders.Load().topology != o.topology { // the names were checked against that of o
		return nil, httpapi.Refuse(http.StatusServiceUnavailable, "a topology was loaded meanwhile")
	}
	if err := m.Confirm(ctx); err != nil {
		return nil, err
	}
	notes := m.newNoteReader()
	record, err := recordIn(notes)
	if err != nil {
		return nil, err
	}
	d, err := m.directoryOf(o, notes)
	if err != nil {
		return nil, err
	}
	moment := identity.Moment{Now: m.Wall(), Corroborated: m.Timeline.Corroborated(), Directory: d}
	change := identity.Change{Revision: m.nextRevision(notes), Group: m.Raft.Group()}
	if err := record.Apply(request, moment, change); err != nil {
		return nil, httpapi.BadRequest("%v", err)
	}
	lifted := map[api.StableID]identity.Claim{}
	for _, v := range request.Revocations {
		if host, ok := o.named(v.Host); ok && request.Lift {
			id := o.topology.StableDevice(host)
			lifted[id] = identity.ParseClaim(notes.ofHost(d, claimNote, id))
		}
	}
	if notes.err != nil {
		return nil, notes.err
	}
	changed, err := recordNotes(record, change.Revision)
	if err != nil {
		return nil, err
	}
	if !request.Lift {
		changed[exposedNote] = changed[revisionNote]
	}
	for host, saved := range lifted {
		changed[hostNote(claimNote, host)], _ = api.Marshal(saved.ReleasedAt(m.Timeline.Now())) // it always encodes
	}
	if err := m.saveNotes(changed); err != nil {
		return nil, err
	}
	for host, saved := range lifted { // its last agent may have been an impostor
		m.registry.claims.Release(host, saved, m.Timeline.Now())
		nudge(m.registry.claimed)
	}
	return record.Revoked, nil
}
