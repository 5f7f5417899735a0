package identity

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"dropsight/internal/api"
)

const (
	maxStrangers = 100
	// A refused agent tries again every second.
	strangerMemory = 15 * time.Second
)

// Strangers are the agents that were lately refused. It is safe for concurrent use, and the zero value is ready.
type Strangers struct {
	mu     sync.Mutex
	latest map[strangerKey]stranger
}

type strangerKey struct {
	from netip.Addr
	run  uint64
}

type stranger struct {
	api.Stranger
	heard time.Duration
}

// Refused records why a heartbeat was refused.
func (s *Strangers) Refused(from netip.Addr, hb *api.Heartbeat, reason error, now time.Duration, wall time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := strangerKey{from, hb.Run}
	if _, known := s.latest[key]; !known {
		if s.forget(now); len(s.latest) == maxStrangers {
			return
		}
	}
	if s.latest == nil {
		s.latest = map[strangerKey]stranger{}
	}
	s.latest[key] = stranger{api.Stranger{
		Hostname: fmt.Sprintf("%.253s", cmp.Or(hb.Hostname, hb.Name)), From: from, Version: fmt.Sprintf("%.64s", hb.Version),
		Reason: reason.Error(), LastSeen: wall,
	}, now}
}

// Admitted takes an agent off the list.
func (s *Strangers) Admitted(from netip.Addr, hb *api.Heartbeat) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.latest, strangerKey{from, hb.Run})
}

func (s *Strangers) forget(now time.Duration) {
	maps.DeleteFunc(s.latest, func(_ strangerKey, v stranger) bool { return now-v.heard > strangerMemory })
}

// List returns them by hostname.
func (s *Strangers) List(now time.Duration) (list []api.Stranger) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.forget(now)
	for _, v := range s.latest {
		list = append(list, v.Stranger)
	}
	slices.SortFunc(list, func(a, b api.Stranger) int {
		return cmp.Or(cmp.Compare(a.Hostname, b.Hostname), a.From.Compare(b.From))
	})
	return list
}
