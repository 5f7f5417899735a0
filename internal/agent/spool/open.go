package spool

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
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

	records = s.loadReserve(records)
	s.sealed, s.held = replay(records)
	if intact && name != staleFile {
		s.held = shrinkEarlier(s.sealed, s.held, &s.ids)
		s.earlier = len(s.held)
	} else {
		s.sealAll() // the log may lack the record that released them
	}
	err = s.disk.rewrite(snapshot(s.sealed, s.held))
	if errors.Is(err, fs.ErrPermission) {
		return err
	} else if err != nil {
		s.sealed, s.held = replay(records) // the log keeps the reports as they were before any merge
		s.sealAll()
	}
	if s.settle(err) {
		s.disk.takeReserve()
	}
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
