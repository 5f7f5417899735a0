package term

import (
	"sync/atomic"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
)

// What was admitted stays until the locator has read it, and has had time to make findings of it.
// So it is admission that bounds those reports: the unread to half of the room, and all that must stay to 1.5 times it.

// leastUndecidedRoom keeps a small room from holding up a fleet's backlogs for long.
const leastUndecidedRoom = 48 << 20

// unread is a term's view of those reports.
type unread struct {
	store.Unread
	undecided store.Unread
	decided   atomic.Pointer[uint64] // the Seq after which undecided counts; nil until Retain has looked
	room      atomic.Int64           // bytes
	fullSince atomic.Int64           // on clock.Mono; 0 if the last upload found room
	holdsUp   atomic.Bool            // retention waits for them
}

// roomWait is how long a full room makes uploads wait before it refuses them.
// A locator that keeps up needs that long at most to save how far it has read.
const roomWait = 8 * retainPeriod

// AwaitRoom reports whether more reports may be admitted.
func (t *Term) AwaitRoom() (bool, error) {
	for {
		changed := t.Changed()
		if room, err := t.hasRoom(); room || err != nil {
			t.unread.fullSince.Store(0)
			return room, err
		}
		t.unread.fullSince.CompareAndSwap(0, int64(clock.Mono()))
		since := time.Duration(t.unread.fullSince.Load())
		if since != 0 && clock.Mono()-since > roomWait || !clock.Wait(t.Ctx, retainPeriod, changed) {
			return false, nil
		}
	}
}

func (t *Term) hasRoom() (bool, error) {
	return View(t, func(tx *kv.Tx) (bool, error) {
		room, decided := t.unread.room.Load(), t.unread.decided.Load()
		rescued, err := store.RescuedBytes(tx)
		if err != nil {
			return false, err
		}
		left := max(room+room/2, leastUndecidedRoom) - min(rescued, room) // a room may just have been made smaller
		if decided != nil && t.unread.undecided.BytesAfter(tx, *decided) >= left {
			return false, nil
		}
		size, err := t.unread.Bytes(tx)
		return size < max(room/2, api.MaxWholeUpload), err
	})
}

// ProgressWanted reports, once for each turn of Retain, whether that waits for the locator to save how far it has read.
func (t *Term) ProgressWanted() bool { return t.unread.holdsUp.Swap(false) }
