package uplink

import (
	"maps"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
)

// unsaved is a report of this run that is set aside. Its times are on clock.Mono.
type unsaved struct {
	savedBefore time.Duration // how far the reports before it were delivered
	forgetAt    time.Duration // when tallies no longer reach back to it
}

// Saved is like the first time from Delivered, but stops short of a report that is set aside.
// Tallies rest on it, so that the agent vouches for no time whose harm the collectors lack.
func (u *Uplink) Saved() time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	saved, now := u.saved, clock.Mono()
	maps.DeleteFunc(u.unsaved, func(_ api.ReportID, r unsaved) bool { return now > r.forgetAt })
	for _, r := range u.unsaved {
		saved = min(saved, r.savedBefore)
	}
	return saved
}

func (u *Uplink) noteUnsaved(id api.ReportID) {
	if id.Run == u.runID {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.unsaved[id] = unsaved{savedBefore: u.saved, forgetAt: clock.Mono() + api.TallyMemory}
	}
}

func (u *Uplink) noteSaved(id api.ReportID) {
	u.mu.Lock()
	defer u.mu.Unlock()
	delete(u.unsaved, id)
}
