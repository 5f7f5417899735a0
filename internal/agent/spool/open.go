package spool

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/dirlock"
)

// Open locks dir and loads the reports that earlier processes left in it.
// Damage and a full disk do not fail it: see Damage and Err.
func Open(dir string) (*Spool, error) {
	locked, err := dirlock.Take(dir, "agent")
	if err != nil {
		return nil, fmt.Errorf("data directory: %w", err)
	}
	d := &disk{dir: locked, sync: (*os.File).Sync, patience: 5 * time.Second}
	s := &Spool{disk: d, ids: newIssuer()}
	if err := s.load(); err != nil {
		d.dir.Close()
		return nil, fmt.Errorf("data directory %s: %w", dir, err)
	}
	return s, nil
}

func (s *Spool) load() error {
	s.mu.Lock()
	defer s.unlock()
	data, name, err := s.disk.read()
	if errors.Is(err, fs.ErrPermission) {
		return err
	}
	records, damaged, torn, formatErr := parseRecords(data)
	if formatErr != nil {
		return fmt.Errorf("%s: %w", name, formatErr)
	}
	s.loadValue(damageFile, &s.damage)
	s.dropDamagedRefused()
	if err != nil {
		s.noteDamage(name, "it is unreadable: "+err.Error())
	} else if damaged > 0 {
		s.noteDamage(name, fmt.Sprintf("%d of its %d bytes are unreadable", damaged, len(data)))
	}
	intact := err == nil && damaged == 0 && !torn
	s.used = name != ""
	s.refused.Store(int64(len(s.refusedNames())))

	// The log may be a copy from a backup, whose held reports have since been sent. That does not show, so all keep their ids while they fit.
	sealed, held := replay(records)
	s.sealed = slices.Concat(sealed, held)
	if intact && name != staleFile { // or else it may lack the record that released a report
		if sizeOf(s.sealed) > maxLeft {
			thin(s.sealed[fitting(s.sealed, 2*window):], maxHeld*3/4) // the first batch may have been sent from this very disk
		}
		s.sealed, s.held = slices.Clip(s.sealed[:len(sealed)]), s.sealed[len(sealed):]
		s.earlier = len(s.held)
	}
	err = s.disk.rewrite(snapshot(s.sealed, s.held))
	if errors.Is(err, fs.ErrPermission) {
		return err
	} else if err != nil {
		s.sealAll()
	}
	s.settle(err)
	return nil
}

// replay returns the reports that records leave unacknowledged.
func replay(records []record) (sealed, held []entry) {
	marked := map[kind]map[api.ReportID]bool{kindReleased: {}, kindAcked: {}}
	for _, r := range records {
		var ids []api.ReportID
		if marked[r.kind] != nil && api.Unmarshal(r.body, &ids) == nil {
			maps.Copy(marked[r.kind], setOf(ids))
		}
	}
	for _, r := range records {
		if r.kind != kindSealed && r.kind != kindHeld {
			continue
		}
		switch e, err := parseEntry(r.body); {
		case err != nil:
			slog.Error("a spooled report cannot be decoded", "error", err)
		case marked[kindAcked][e.id]:
		case r.kind == kindSealed || marked[kindReleased][e.id]:
			sealed = append(sealed, e)
		default:
			held = append(held, e)
		}
	}
	return sealed, held
}
