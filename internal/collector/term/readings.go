package term

import (
	"slices"
	"time"

	"dropsight/internal/api"
)

// readingsNote hands a leader's readings to the next. Otherwise leaders that each last only seconds would remove nothing.
const readingsNote = "collector/readings"

const (
	// takeOverTime is how long a new leader's locator may need before it weighs anything.
	takeOverTime = 2 * time.Second
	// savedReadings bounds the note. The next leader takes the later ones to be as new as its term.
	savedReadings = 128
)

// readings are how far the locator had read at some moments, oldest first.
type readings []reading

type reading struct {
	_       struct{}      `cbor:",toarray"`
	At      time.Duration // on clock.Mono; in the note, from when that was saved
	Located uint64
}

// add notes how far the locator has read, and forgets the readings before the last that is as old as keep.
func (r *readings) add(now time.Duration, located uint64, keep time.Duration) {
	if n := len(*r); n == 0 || (*r)[n-1].Located < located {
		*r = append(*r, reading{At: now, Located: located})
	}
	for len(*r) > 1 && now-(*r)[1].At >= keep {
		*r = (*r)[1:]
	}
}

// by returns how far the locator is known to have read by some moment.
func (r *readings) by(moment time.Duration) uint64 {
	for _, reading := range slices.Backward(*r) {
		if reading.At <= moment {
			return reading.Located
		}
	}
	return 0
}

func (r *readings) encode(now time.Duration) []byte {
	saved := slices.Clone((*r)[:min(len(*r), savedReadings)])
	for i := range saved {
		saved[i].At -= now
	}
	note, _ := api.Marshal(saved) // it always encodes
	return note
}

// inheritReadings reads the note. The time without a leader, and that of taking over, makes no reading older.
func inheritReadings(note []byte, now time.Duration) (r readings) {
	if api.Unmarshal(note, &r) != nil {
		return nil
	}
	for i := range r {
		r[i].At = now + min(r[i].At+takeOverTime, 0)
	}
	return r
}
