package spool

import (
	"crypto/rand"
	"iter"
	"os"
	"path/filepath"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/durable"
)

// SaveState durably replaces the one value that the directory keeps beside the reports.
func (s *Spool) SaveState(v any) error { return s.saveValue(stateFile, kindState, v) }

// LoadState reads what SaveState wrote into v. It reports false if that is missing or damaged.
func (s *Spool) LoadState(v any) bool { return s.loadValue(stateFile, v) }

// Secret returns random text that stays the same for as long as the directory does. If that cannot be written, each call gives another.
func (s *Spool) Secret() (secret string) {
	if !s.loadValue(secretFile, &secret) {
		secret = rand.Text()
		_ = s.saveValue(secretFile, kindState, secret) // the next run must then wait for its name
	}
	return secret
}

// SetAside moves a report that the collectors refuse to a file of its own, out of the others' way.
// If that fails, it stays in the log. Once there is no room for that either, it goes to the back of the queue.
func (s *Spool) SetAside(r api.Report) error {
	s.mu.Lock()
	defer s.unlock()
	i := slices.IndexFunc(s.sealed, func(e entry) bool { return e.id == r.ID })
	if i < 0 {
		return nil
	}
	_ = durable.MkdirAll(s.disk.path(refusedDir)) // saveValue reports what matters
	if err := s.saveValue(refusedName(r.ID), kindSealed, r); err != nil {
		e := s.sealed[i]
		s.sealed = slices.Delete(s.sealed, i, i+1)
		if sizeOf(s.aside) < maxLeft {
			s.aside = append(s.aside, e)
			return nil
		}
		s.sealed = append(s.sealed, e)
		return err
	}
	s.refused.Store(int64(len(s.refusedNames())))
	s.remove([]api.ReportID{r.ID})
	return nil
}

// Refused yields the reports that were set aside. They stay until Acknowledged.
func (s *Spool) Refused() iter.Seq[api.Report] {
	return func(yield func(api.Report) bool) {
		s.mu.Lock()
		unfiled := reportsOf(s.aside)
		s.mu.Unlock()
		for _, r := range unfiled {
			if !yield(r) {
				return
			}
		}
		for _, name := range s.refusedNames() {
			var r api.Report
			if s.loadValue(name, &r) && !yield(r) {
				return
			}
		}
	}
}

func (s *Spool) forgetRefused(ids []api.ReportID) {
	for _, id := range ids {
		if s.refused.Load() > 0 && os.Remove(s.disk.path(refusedName(id))) == nil {
			s.refused.Add(-1)
		}
	}
}

func refusedName(id api.ReportID) string { return filepath.Join(refusedDir, id.String()) }

func (s *Spool) refusedNames() (names []string) {
	files, _ := os.ReadDir(s.disk.path(refusedDir)) // usually there is no such directory
	for _, f := range files {
		if id := new(api.ReportID); id.UnmarshalText([]byte(f.Name())) == nil {
			names = append(names, refusedName(*id))
		}
	}
	return names
}

func (s *Spool) saveValue(name string, k kind, v any) error {
	body, err := api.Marshal(v)
	if err != nil {
		return err
	}
	return s.disk.replace(name, appendRecord(nil, k, body))
}

func (s *Spool) loadValue(name string, v any) bool {
	data, _ := os.ReadFile(s.disk.path(name))
	records, _, _, _ := parseRecords(data)
	return len(records) == 1 && api.Unmarshal(records[0].body, v) == nil
}
