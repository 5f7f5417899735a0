package identity

import (
	"encoding/json"
	"fmt"
	"maps"
	"strings"
	"sync"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/creds"
	"dropsight/internal/topology"
)

// A certificate is worth a warning in the last sixth of its life, or its last 30 days. Renewals are usually due at two thirds.
const (
	warnShare = 6
	warnMost  = 30 * 24 * time.Hour
)

// Certificates is a leader's record of those that hosts have shown. It is safe for concurrent use, and the zero value is ready.
type Certificates struct {
	mu      sync.Mutex
	shown   map[api.StableID]shown
	unsaved map[api.StableID]bool
}

type shown struct {
	used          Used
	warn, expires time.Time // of the one in use; zero if it has no end
}

// Used is the certificates that a host has shown to any leader.
type Used struct {
	Newest time.Time         `json:"newest"`          // the latest start of all
	Names  map[string]Starts `json:"names,omitempty"` // by name in lower case; replaced, never changed
	Last   file              `json:"last,omitzero"`   // releases up to 0.6.0 saved none
}

// file is what a revocation of a certificate goes by.
type file struct {
	Fingerprint string `json:"fingerprint,omitempty"`
	Original    string `json:"original,omitempty"`
}

func fileOf(h *creds.Holder) file { return file{h.Fingerprint, h.Original} }

// Starts are the earliest and the latest start of some certificates.
type Starts struct {
	First time.Time `json:"first"`
	Last  time.Time `json:"last"`
}

func (u Used) includes(name string, start time.Time) bool {
	starts, ok := u.Names[strings.ToLower(name)]
	return ok && !start.Before(starts.First) && !start.After(starts.Last)
}

// add reports whether the certificate is news.
func (u *Used) add(h *creds.Holder) (changed bool) {
	changed = u.Last != fileOf(h)
	u.Last = fileOf(h)
	if h.Issued.After(u.Newest) {
		u.Newest, changed = h.Issued, true
	}
	for _, name := range h.Names {
		starts, known := u.Names[strings.ToLower(name)]
		if u.includes(name, h.Issued) || !known && len(u.Names) >= maxFormer {
			continue
		}
		if !known || h.Issued.Before(starts.First) {
			starts.First = h.Issued
		}
		starts.Last = latestOf(starts.Last, h.Issued)
		names := map[string]Starts{}
		maps.Copy(names, u.Names)
		names[strings.ToLower(name)] = starts
		u.Names, changed = names, true
	}
	return changed
}

// ParseUsed reads what Unsaved returned, or the bare time that older releases saved. Anything else means none.
func ParseUsed(saved []byte) (u Used) {
	if json.Unmarshal(saved, &u) != nil {
		_ = u.Newest.UnmarshalText(saved)
	}
	return u
}

// Shown notes the credentials that a host was admitted with, and reports whether there is something to save.
// saved returns what an earlier leader's Unsaved gave.
func (cs *Certificates) Shown(host api.StableID, h *creds.Holder, saved func() []byte) (changed bool) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	s, known := cs.shown[host]
	if !known {
		s.used = ParseUsed(saved())
	}
	if cs.shown == nil {
		cs.shown, cs.unsaved = map[api.StableID]shown{}, map[api.StableID]bool{}
	}
	changed = s.used.add(h)
	if changed {
		cs.unsaved[host] = true
	}
	s.warn, s.expires = h.Expires.Add(-min(h.Expires.Sub(h.Issued)/warnShare, warnMost)), h.Expires
	cs.shown[host] = s
	return changed
}

// Knows reports whether Shown has been called for a host.
func (cs *Certificates) Knows(host api.StableID) bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	_, known := cs.shown[host]
	return known
}

// Used returns what a host has shown.
func (cs *Certificates) Used(host api.StableID, saved func() []byte) Used {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if s, known := cs.shown[host]; known {
		return s.used
	}
	return ParseUsed(saved())
}

// Unsaved returns, by host, up to limit records that have changed.
func (cs *Certificates) Unsaved(limit int) map[api.StableID][]byte {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return drain(cs.unsaved, limit, func(host api.StableID) []byte {
		data, _ := json.Marshal(cs.shown[host].used) // it always encodes
		return data
	})
}

// Expires returns the end of the certificate that a host uses, or zero.
func (cs *Certificates) Expires(host api.StableID) time.Time {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return cs.shown[host].expires
}

// Warnings returns a notice if the certificates of some hosts of t are near their end, or past it.
func (cs *Certificates) Warnings(t *topology.Topology, now time.Time) []string {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	count, first, end := 0, "", time.Time{}
	for host, s := range cs.shown {
		name := t.NameOf(host, "")
		if s.expires.IsZero() || now.Before(s.warn) || name == "" {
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
