package alert

import (
	"context"
	"log/slog"
	"slices"

	"dropsight/internal/api"
)

// catchUp brings the ledger up to date with the findings.
func (s *sender) catchUp(ctx context.Context) error {
	if s.ledger == nil {
		if err := s.load(ctx); err != nil {
			return err
		}
		s.ledger.relabel(s.labels)
	}
	// After moves only once every page is in, since admit judges what is new by it.
	for after, newest := s.ledger.After, s.store.Revision(); ; {
		page, err := s.store.Changes(ctx, after)
		if err != nil {
			return err
		}
		if len(page) == 0 {
			s.ledger.After = max(after, newest)
			return nil
		}
		for _, f := range page {
			if s.ledger.admit(&f); s.verifications {
				s.ledger.admitVerified(&f, s.now(), s.wall())
			}
		}
		after = page[len(page)-1].Revision
	}
}

// load reads the saved ledger. A new receiver starts with the open findings, and hears nothing of the past.
func (s *sender) load(ctx context.Context) error {
	saved, err := s.store.Note(ctx, s.key)
	if err != nil {
		return err
	}
	open, revision, err := s.store.Open(ctx)
	if err != nil {
		return err
	}
	gaps, err := s.store.Gaps(ctx)
	if err != nil {
		return err
	}
	var gap api.Gap
	if len(gaps) > 0 {
		gap = gaps[len(gaps)-1]
	}
	l := parseLedger(saved)
	if l == nil {
		if len(saved) > 0 { // alerting twice is better than never again
			slog.Warn("the record of sent alerts is not in this build's format, so open findings fire again", "receiver", s.name)
		}
		s.ledger = &ledger{
			Version: ledgerVersion, After: revision, Gap: gap,
			Entries: map[string]*entry{}, members: map[string]*member{}, dirty: true,
		}
		for _, f := range open {
			s.ledger.add(&f)
		}
		return nil
	}
	if err := s.attach(ctx, l, open); err != nil {
		return err
	}
	// Version 0.1 left out host trouble past a limit, and knows nothing of groups if it leads during an upgrade.
	for _, f := range open {
		if f.Revision <= l.After && l.Entries[f.ID] == nil && l.members[f.ID] == nil {
			l.add(&f)
		}
	}
	l.admitGap(gap, s.tidy == nil)
	s.ledger = l
	return nil
}

// parseLedger returns nil unless a ledger was saved in this build's format.
func parseLedger(saved []byte) *ledger {
	l := &ledger{members: map[string]*member{}}
	if api.Unmarshal(saved, l) != nil || l.Version != ledgerVersion || l.Entries == nil {
		return nil
	}
	return l
}

// attach gives a saved ledger its findings, and drops what refers to those that are gone.
func (s *sender) attach(ctx context.Context, l *ledger, open []api.Finding) (err error) {
	byID := map[string]*api.Finding{blindID: s.blindFinding("", 0)}
	for _, f := range open {
		byID[f.ID] = &f
	}
	find := func(id string) (f *api.Finding) {
		if f = byID[id]; f == nil && err == nil {
			f, err = s.store.Finding(ctx, id)
		}
		return f
	}
	for id, e := range l.Entries {
		f := find(id)
		if f == nil {
			delete(l.Entries, id)
			continue
		}
		if e.Told.Name == "" && e.Told.Severity == api.Critical {
			e.Pages = maxPages // version 0.1 paged, so grading the finding anew must not page again
		}
		if e.update(f); e.Group == nil {
			continue
		}
		ids := e.Group.Open
		e.Group.Open = nil
		for _, id := range ids {
			if f := find(id); f != nil {
				l.members[id] = &member{finding: f, since: s.now()}
				e.Group.add(l.members[id])
			}
		}
	}
	l.Verified = slices.DeleteFunc(l.Verified, func(v *verification) bool {
		if !v.Told {
			v.finding = find(v.Finding)
		}
		return !v.Told && (v.finding == nil || len(v.finding.Verified) == 0)
	})
	return err
}

// save writes only if entries have changed, so a finding whose counts grow costs the log nothing more.
func (s *sender) save() error {
	if !s.ledger.dirty {
		return nil
	}
	data, err := api.Marshal(s.ledger)
	if err == nil {
		err = s.store.SetNote(s.key, data)
	}
	s.ledger.dirty = err != nil
	return err
}
