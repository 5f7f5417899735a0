package term

import (
	"sync/atomic"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
)

// What was admitted stays until the locator has read it, and has had time to make findings of it.
// So it is admission that bounds those reports: the unread to half of the room, and the undecided to twice it.

// leastUndecidedRoom keeps a small room from holding up a fleet's backlogs for long.
const leastUndecidedRoom = 64 << 20

// unread is a term's view of those reports.
type unread struct {
	store.Unread
	undecided store.Unread
	decided   atomic.Pointer[uint64] // the Seq after which undecided counts; nil until Retain has looked
	room      atomic.Int64           // bytes
	holdsUp   atomic.Bool            // retention waits for them
}

// HasRoom reports whether more reports may be admitted.
func (t *Term) HasRoom() (bool, error) {
	return View(t, func(tx *kv.Tx) (bool, error) {
		room, decided := t.unread.room.Load(), t.unread.decided.Load()
		if decided != nil && t.unread.undecided.BytesAfter(tx, *decided) >= max(2*room, leastUndecidedRoom) {
			return false, nil
		}
		size, err := t.unread.Bytes(tx)
		return size < max(room/2, api.MaxWholeUpload), err
	})
}

// ProgressWanted reports, once for each turn of Retain, whether that waits for the locator to save how far it has read.
func (t *Term) ProgressWanted() bool { return t.unread.holdsUp.Swap(false) }

// readings are how far the locator had read at some moments, oldest first.
type readings []reading

type reading struct {
	at      time.Duration // on clock.Mono
	located uint64
}

// decided adds a reading, and returns the Seq up to which reports have had time to give their findings.
func (r *readings) decided(now time.Duration, located uint64) uint64 {
	*r = append(*r, reading{now, located})
	old := func(i int) bool { return now-(*r)[i].at >= api.FoundWithin }
	if !old(0) {
		return 0
	}
	for old(1) {
		*r = (*r)[1:]
	}
	return (*r)[0].located
}
