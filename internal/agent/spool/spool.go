// Package spool keeps an agent's reports on its disk until the collectors have acknowledged them.
//
// A report is sealed or held. A sealed one may have been sent, so its id and its counts never change. Once a window
// of sealed reports waits, new ones are held, and those are merged to keep the spool small. Held reports are sealed
// all at once, and saved together. All of it is also in memory: the disk is a log that only Open reads, and a disk
// that fails costs durability but not delivery.
package spool

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
)

const (
	// window is how many bytes are sealed ahead of an acknowledgement, and so the size of a batch.
	window = 256 << 10
	// slack is how many bytes of acknowledged reports the log may carry.
	slack = 256 << 10
	// respite is how long held reports may overflow while the collectors take them. A merge holds up delivery, with garbled packets for seconds.
	respite = 10 * time.Second
)

// Spool is safe for concurrent use. Len, Err and the methods about state never wait for the log.
type Spool struct {
	used    bool
	waiting atomic.Int64
	refused atomic.Int64 // those with a file of their own
	unfiled atomic.Int64 // the length of aside
	failure atomic.Pointer[error]

	mu           sync.Mutex
	disk         *disk
	ids          issuer
	sealed, held []entry
	aside        []entry // refused, but left in the log because the disk took no file for them
	earlier      int     // how many of held, from the first, earlier runs left
	abandoned    int     // how many of held, from the first, are in a log that has failed
	reserved     int     // bytes in use in the reserve
	damage       string
	merged       int           // bytes that the last merge left
	mergeFrom    time.Duration // on clock.Mono: the end of the respite, or 0 if none has begun since the last merge
	retryAt      time.Duration // on clock.Mono: when a failed disk is next tried
}

// Run returns the random number in the ids of this process's reports.
func (s *Spool) Run() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ids.last.Run
}

// Used reports whether an earlier process used the directory.
func (s *Spool) Used() bool { return s.used }

// Len returns how many reports are not yet acknowledged.
func (s *Spool) Len() int { return int(s.waiting.Load()) + s.LenRefused() }

// LenRefused returns how many of them are set aside.
func (s *Spool) LenRefused() int { return int(s.refused.Load() + s.unfiled.Load()) }

// Err returns why the disk cannot be written, or nil. Reports past the reserve are then kept in memory only.
func (s *Spool) Err() error {
	if err := s.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// Add gives reports their ids and stores them. They are on disk when it returns, unless Err says otherwise.
// With no reports, it only tries a failed disk again.
func (s *Spool) Add(reports ...api.Report) {
	s.mu.Lock()
	defer s.unlock()
	var records []byte
	before, room := len(s.sealed), max(window-sizeOf(s.sealed), s.reserveRoom())
	for _, r := range reports {
		for _, e := range s.ids.issue(r) {
			if len(s.held) == 0 && room > 0 {
				s.sealed, room = append(s.sealed, e), room-len(e.data)
				records = appendRecord(records, kindSealed, e.data)
			} else {
				s.held = append(s.held, e)
				records = appendRecord(records, kindHeld, e.data)
			}
		}
	}
	added := idsOf(s.sealed[before:])
	if s.write(records) {
		announce(added)
	} else {
		s.fillReserve()
	}
	if s.overflows() && clock.Mono() >= s.mergeFrom {
		s.merge()
		s.mergeFrom = 0
	}
}

func (s *Spool) overflows() bool { return sizeOf(s.held[s.fixed():]) > max(s.room(), s.merged*3/2) }

// Next returns the oldest reports, sealed, and few enough for one request. They stay until Acknowledged.
func (s *Spool) Next() []api.Report {
	s.mu.Lock()
	defer s.unlock()
	if len(s.sealed) == 0 && len(s.held) > 0 {
		s.release()
	}
	return reportsOf(s.sealed[:fitting(s.sealed, 2*window)])
}

// Rest returns the reports that must be saved together with a batch from Next, and did not fit in it.
func (s *Spool) Rest(batch []api.Report) []api.Report {
	s.mu.Lock()
	defer s.unlock()
	if sizeOf(s.sealed) <= 2*window {
		return nil // any others have been added since, and were never held
	}
	return reportsOf(s.sealed[len(batch):])
}

// release seals the held reports.
func (s *Spool) release() {
	ids := idsOf(s.held)
	s.sealAll()
	if s.write(idRecord(kindReleased, ids)) {
		announce(ids)
	}
}

// Acknowledged removes reports that the collectors have saved.
func (s *Spool) Acknowledged(reports []api.Report) {
	ids := make([]api.ReportID, len(reports))
	for i := range reports {
		ids[i] = reports[i].ID
	}
	slog.Info("reports saved", "acked", ranges(ids))
	s.mu.Lock()
	defer s.unlock()
	s.forgetRefused(ids)
	s.remove(ids)
	if s.mergeFrom == 0 || !s.overflows() {
		s.mergeFrom = clock.Mono() + respite
	}
}

// Close releases the directory, after a last try at a disk that has failed.
func (s *Spool) Close() error {
	s.mu.Lock()
	defer s.unlock()
	s.retryAt = 0
	s.write(nil)
	s.disk.closeLog()
	s.disk.dir.Close()
	lost := unwritten(slices.Concat(s.aside, s.sealed, s.held))
	if len(lost) > 0 {
		return fmt.Errorf("%d reports are neither delivered nor on disk: %w", len(lost), s.Err())
	}
	return nil
}

func (s *Spool) unlock() {
	s.waiting.Store(int64(len(s.sealed) + len(s.held)))
	s.unfiled.Store(int64(len(s.aside)))
	s.mu.Unlock()
}

func announce(sealed []api.ReportID) {
	if len(sealed) > 0 {
		slog.Info("reports on disk", "spooled", ranges(sealed))
	}
}

// ranges writes ids as "RUN-1..3,RUN-7".
func ranges(ids []api.ReportID) string {
	var parts []string
	for len(ids) > 0 {
		first, n := ids[0], 1
		for n < len(ids) && ids[n] == (api.ReportID{Run: first.Run, N: first.N + uint64(n)}) {
			n++
		}
		part := first.String()
		if n > 1 {
			part += fmt.Sprintf("..%d", ids[n-1].N)
		}
		parts, ids = append(parts, part), ids[n:]
	}
	return strings.Join(parts, ",")
}
