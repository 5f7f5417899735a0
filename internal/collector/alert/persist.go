package alert

import (
	"context"
	"log/slog"

	"dropsight/internal/api"
)

// catchUp brings the ledger up to date with the findings.
func (s *sender) catchUp(ctx context.Context) error {
	if s.ledger == nil {
		if err := s.load(ctx); err != nil {
			return err
		}
	}
	// After moves only once every page is in, since admit judges what is new by it.
	for after := s.ledger.After; ; {
		page, err := s.store.Changes(ctx, after)
		if err != nil {
			return err
		}
		if len(page) == 0 {
			s.ledger.After = after
			return nil
		}
		s.admit(page)
		after = page[len(page)-1].Revision
	}
}

func (s *sender) admit(findings []api.Finding) {
	added, skipped := s.ledger.admit(findings)
	s.dirty = s.dirty || added
	if skipped > 0 {
		s.skipped.Add(int64(skipped))
		slog.Warn("too many alerts are firing: some host trouble is left out", "receiver", s.name, "limit", maxWarnings)
	}
}

// load reads the saved ledger. A new receiver starts with the open findings, and hears nothing of the past.
func (s *sender) load(ctx context.Context) error {
	saved, err := s.store.Note(ctx, s.key)
	if err != nil {
		return err
	}
	l := &ledger{}
	if api.Unmarshal(saved, l) != nil || l.Version != ledgerVersion || l.Entries == nil {
		if len(saved) > 0 { // alerting twice is better than never again
			slog.Warn("the record of sent alerts is not in this build's format, so open findings fire again", "receiver", s.name)
		}
		open, revision, err := s.store.Open(ctx)
		if err != nil {
			return err
		}
		s.ledger, s.dirty = &ledger{Version: ledgerVersion, After: revision, Entries: map[string]*entry{}}, true
		s.admit(open)
		return nil
	}
	for id, e := range l.Entries {
		if e.finding, err = s.store.Finding(ctx, id); err != nil {
			return err
		} else if e.finding == nil {
			delete(l.Entries, id)
		}
	}
	s.ledger = l
	return nil
}

// save writes only if entries have changed, so a finding whose counts grow costs the log nothing more.
func (s *sender) save() error {
	if !s.dirty {
		return nil
	}
	data, err := api.Marshal(s.ledger)
	if err == nil {
		err = s.store.SetNote(s.key, data)
	}
	s.dirty = err != nil
	return err
}
