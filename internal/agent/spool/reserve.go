package spool

import (
	"bytes"
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// The reserve is a file whose blocks are taken in advance, so a full disk still takes writes to it.
// While the log cannot be written, it gets the sealed reports that the log lacks. The rest of it is zeros.
const (
	reserveFile = "spool.reserve"
	reserveSize = window
)

// loadReserve adds the reserve's reports to the log's records.
func (s *Spool) loadReserve(records []record) []record {
	data, _ := os.ReadFile(s.disk.path(reserveFile)) // earlier versions have none
	reserved, _, _, _ := parseRecords(data)
	if len(reserved) == 0 {
		return records
	}
	for size := intactSize(data); size > 0; size = intactSize(data[s.reserved:]) {
		s.reserved += size
	}
	if len(bytes.TrimRight(data, "\x00")) > s.reserved { // it is damaged, and may have records further on
		s.reserved = reserveSize
	}
	sealed, held := replay(records)
	known := setOf(idsOf(slices.Concat(sealed, held)))
	for _, r := range reserved {
		if e, err := parseEntry(r.body); err == nil && !known[e.id] {
			records, known[e.id] = append(records, r), true
		}
	}
	return records
}

// reserveRoom returns how many more bytes of reports may be sealed for the reserve.
func (s *Spool) reserveRoom() int {
	if s.disk.log != nil {
		return 0
	}
	return reserveSize - s.reserved - sizeOf(unwritten(s.sealed))
}

func unwritten(entries []entry) []entry {
	return slices.DeleteFunc(slices.Clone(entries), func(e entry) bool { return e.written })
}

// fillReserve writes the sealed reports that are only in memory, as far as they fit.
func (s *Spool) fillReserve() {
	var records []byte
	var taken []*entry
	for i := range s.sealed {
		if e := &s.sealed[i]; !e.written && s.reserved+len(records)+headerSize+len(e.data) <= reserveSize {
			records, taken = appendRecord(records, kindSealed, e.data), append(taken, e)
		}
	}
	if len(taken) == 0 || s.disk.writeReserve(records, s.reserved) != nil {
		return
	}
	s.reserved += len(records)
	for _, e := range taken {
		e.written = true
	}
}

// emptyReserve follows once all of its reports are in the log, or acknowledged. If it fails, they may be sent again.
func (s *Spool) emptyReserve() {
	if s.reserved > 0 && s.disk.writeReserve(make([]byte, s.reserved), 0) == nil {
		s.reserved = 0
	}
}

// writeReserve does without the sync while the disk hangs. The kernel's cache then still outlives the process.
func (d *disk) writeReserve(data []byte, at int) error {
	onReserve := func(do func(*os.File) error) func() error {
		return func() error {
			f, err := os.OpenFile(d.path(reserveFile), os.O_WRONLY, 0)
			if err != nil {
				return err
			}
			defer f.Close()
			return do(f)
		}
	}
	write := onReserve(func(f *os.File) error {
		_, err := f.WriteAt(data, int64(at))
		return err
	})
	if err := d.boundedBy(&d.reserveHung, write, func() error { return nil }); err != nil {
		return err
	}
	if err := d.bounded(onReserve(d.sync)); !errors.Is(err, errHung) {
		return err
	}
	return nil
}

// takeReserve does without one where the disk gives no blocks in advance.
func (d *disk) takeReserve() {
	if f, err := os.OpenFile(d.path(reserveFile), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_ = unix.Fallocate(int(f.Fd()), 0, 0, reserveSize)
		f.Close()
	}
}
