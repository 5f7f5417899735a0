package identity

import (
	"fmt"
	"sync"
	"time"

	"dropsight/internal/creds"
)

// A certificate is worth a warning in the last sixth of its life, or its last 30 days. Renewals are usually due at two thirds.
const (
	warnShare = 6
	warnMost  = 30 * 24 * time.Hour
)

// Certificates is a leader's record of those that hosts have shown. It is safe for concurrent use, and the zero value is ready.
type Certificates struct {
	mu      sync.Mutex
	shown   map[string]shown
	unsaved map[string]bool
}

type shown struct {
	newest        time.Time // the latest start of any that the host has shown, to any leader
	warn, expires time.Time // of the one in use; zero if it has no end
}

// Shown notes the credentials that a host was admitted with, and reports whether there is something to save.
// saved returns what an earlier leader's Unsaved gave.
func (cs *Certificates) Shown(name string, h *creds.Holder, saved func() []byte) (changed bool) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	s, known := cs.shown[name]
	if !known {
		s.newest = parseNewest(saved())
	}
	if cs.shown == nil {
		cs.shown, cs.unsaved = map[string]shown{}, map[string]bool{}
	}
	if changed = h.Issued.After(s.newest); changed {
		s.newest, cs.unsaved[name] = h.Issued, true
	}
	s.warn, s.expires = h.Expires.Add(-min(h.Expires.Sub(h.Issued)/warnShare, warnMost)), h.Expires
	cs.shown[name] = s
	return changed
}

func parseNewest(saved []byte) (newest time.Time) {
	_ = newest.UnmarshalText(saved) // anything else means that none was shown
	return newest
}

// Newest returns the latest start of any certificate that a host has shown, or zero.
func (cs *Certificates) Newest(name string, saved func() []byte) time.Time {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if s, known := cs.shown[name]; known {
		return s.newest
	}
	return parseNewest(saved())
}

// Unsaved returns, by host, up to limit records that have changed.
func (cs *Certificates) Unsaved(limit int) map[string][]byte {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return drain(cs.unsaved, limit, func(name string) []byte { return []byte(cs.shown[name].newest.UTC().Format(time.RFC3339)) })
}

// Expires returns the end of the certificate that a host uses, or zero.
func (cs *Certificates) Expires(name string) time.Time {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return cs.shown[name].expires
}

// Warnings returns a notice if the certificates of some of the hosts are near their end, or past it.
func (cs *Certificates) Warnings(hosts func(name string) bool, now time.Time) []string {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	count, first, end := 0, "", time.Time{}
	for name, s := range cs.shown {
		if s.expires.IsZero() || now.Before(s.warn) || !hosts(name) {
			continue
		}
		if count++; count == 1 || s.expires.Before(end) || s.expires.Equal(end) && name < first {
			first, end = name, s.expires
		}
	}
	if count == 0 {
		return nil
	}
	return []string{fmt.Sprintf("hosts' certificates that expire soon or have expired: %d, first that of %s at %s", count, first, end.UTC().Format(time.RFC3339))}
}
