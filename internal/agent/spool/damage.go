package spool

import (
	"fmt"
	"log/slog"
	"os"
)

// Damage describes what was found unreadable in the directory, by this process or one before it. It is "" once DamageReported.
func (s *Spool) Damage() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.damage
}

// DamageReported says that a report of the damage has been added.
func (s *Spool) DamageReported() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.damage = ""; s.Err() == nil {
		_ = os.Remove(s.disk.path(damageFile)) // at worst, it is reported again
	}
}

// noteDamage keeps a damaged file for a post-mortem, and word of it until that is reported.
func (s *Spool) noteDamage(name, what string) {
	_ = os.Remove(s.disk.path(damagedFile))
	_ = os.Link(s.disk.path(name), s.disk.path(damagedFile))
	s.damage = fmt.Sprintf("%s; see %s", what, s.disk.path(damagedFile))
	slog.Error("the spool is damaged, and reports may be lost", "detail", s.damage)
	_ = s.saveValue(damageFile, kindState, s.damage) // this process reports it anyway
}

// dropDamagedRefused removes the refused reports that can never be offered again.
func (s *Spool) dropDamagedRefused() {
	for _, name := range s.refusedNames() {
		if data, err := os.ReadFile(s.disk.path(name)); err == nil && intactSize(data) == 0 {
			s.noteDamage(name, "a report that the collectors had refused is unreadable")
			_ = os.Remove(s.disk.path(name))
		}
	}
}
