package spool

import (
	"log/slog"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
)

// RetryEvery is how often a disk that has failed is worth another try.
const RetryEvery = 2 * time.Second

// write makes the log agree with memory, which is ahead of it by records. It reports whether that worked.
func (s *Spool) write(records []byte) bool {
	if s.disk.log == nil {
		return clock.Mono() >= s.retryAt && s.settle(s.rewrite(s.held))
	}
	return len(records) == 0 || s.settle(s.disk.append(records, true))
}

// settle takes note of how a durable write ended.
func (s *Spool) settle(err error) bool {
	if err != nil {
		s.fail(err)
		return false
	}
	for _, entries := range [][]entry{s.aside, s.sealed, s.held} {
		for i := range entries {
			entries[i].written = true
		}
	}
	s.abandoned = 0
	s.emptyReserve()
	if s.failure.Swap(nil) != nil {
		slog.Info("the spool can be written again")
	}
	return true
}

// fail gives up the log as it stands. The next process will send whatever is in it,
// so those reports must keep their ids and their content. Sealing them lets later ones into the reserve,
// but is for good, so a disk that fails again and again may do it only so often.
func (s *Spool) fail(err error) {
	switch {
	case s.disk.log == nil:
	case sizeOf(s.sealed) <= maxHeld:
		s.sealAll()
	default:
		s.abandoned = len(s.held)
	}
	s.disk.abandon()
	s.retryAt = clock.Mono() + RetryEvery
	if s.failure.Swap(&err) == nil {
		slog.Error("THE SPOOL CANNOT BE WRITTEN: reports are still delivered, but a crash could lose those that wait", "error", err)
	}
}

func (s *Spool) sealAll() {
	s.sealed, s.held, s.earlier, s.abandoned = append(s.sealed, s.held...), nil, 0, 0
}

// fixed returns how many of the held reports, from the first, must not be merged now.
func (s *Spool) fixed() int { return max(s.earlier, s.abandoned) }

// left returns the bytes of the reports that are sealed, or that earlier runs left.
func (s *Spool) left() int { return sizeOf(s.sealed) + sizeOf(s.held[:s.earlier]) }

// room returns the bytes that this run's held reports may take.
func (s *Spool) room() int { return min(max(maxLeft-s.left(), leastRoom), maxHeld) }

// merge shrinks this run's held reports.
// While the log holds the originals, it takes effect only once the log has changed too.
func (s *Spool) merge() {
	own := merger{&s.ids}.shrink(s.held[s.fixed():], s.room()/2)
	merged := slices.Concat(s.held[:s.fixed()], own)
	s.merged = sizeOf(own)
	if s.disk.log != nil {
		if err := s.rewrite(merged); err != nil {
			s.fail(err)
			return
		}
		for i := range merged {
			merged[i].written = true
		}
	}
	slog.Warn("merged unsent reports to keep the spool small", "before", len(s.held), "after", len(merged))
	s.held = merged
}

// remove drops sealed reports, and gives their room in the log back from time to time.
func (s *Spool) remove(ids []api.ReportID) {
	gone := setOf(ids)
	// An older version cannot open a log with a compressed record, so the last of them goes at once.
	large := func(e entry) bool { return len(e.data) >= deflateFrom }
	compressed := slices.ContainsFunc(s.sealed, large)
	s.sealed = slices.DeleteFunc(s.sealed, func(e entry) bool { return gone[e.id] })
	compressed = compressed && !slices.ContainsFunc(s.sealed, large) && !slices.ContainsFunc(s.held, large)
	s.aside = slices.DeleteFunc(s.aside, func(e entry) bool { return gone[e.id] })
	live := sizeOf(s.aside) + sizeOf(s.sealed) + sizeOf(s.held)
	var err error
	switch {
	case s.disk.log == nil:
		if live == 0 {
			s.disk.dropStale()
			s.emptyReserve()
		}
	case s.disk.size <= 2*live+slack && !compressed:
		err = s.disk.append(idRecord(kindAcked, ids), false)
	case live == 0:
		err = s.disk.clear()
	default:
		err = s.rewrite(s.held)
	}
	if err != nil {
		s.fail(err)
	}
}

func (s *Spool) rewrite(held []entry) error {
	return s.disk.rewrite(snapshot(slices.Concat(s.aside, s.sealed), held))
}

func snapshot(sealed, held []entry) []byte {
	out := make([]byte, 0, sizeOf(sealed)+sizeOf(held)+headerSize*(len(sealed)+len(held)))
	for _, e := range sealed {
		out = appendRecord(out, kindSealed, e.data)
	}
	for _, e := range held {
		out = appendRecord(out, kindHeld, e.data)
	}
	return out
}

func idRecord(k kind, ids []api.ReportID) []byte {
	body, _ := api.Marshal(ids) // two numbers each
	return appendRecord(nil, k, body)
}

func setOf(ids []api.ReportID) map[api.ReportID]bool {
	set := make(map[api.ReportID]bool, len(ids))
	for _, id := range ids {
		set[id] = true
	}
	return set
}
