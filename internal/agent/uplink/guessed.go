package uplink

import (
	"dropsight/internal/agent/evidence"
	"dropsight/internal/api"
)

// After a reboot, a host has only its wall clock to place it on the timeline, and that may be far off.
// Its evidence of that time waits until the collectors have answered, and is then moved to its true place.

func (a anchor) guessed() bool { return a.Error >= rebootError }

// awaitsTimeline reports whether reports must wait for a heartbeat's reply. An agent that is refused will get none.
func (u *Uplink) awaitsTimeline() bool {
	return u.anchor.Load().guessed() && u.Orders().Assignment.Version != dismissed
}

// place moves the reports whose times were guessed. Those of an earlier boot stay as they are.
func (u *Uplink) place(batch []api.Report) {
	anchor := u.anchor.Load()
	for i := range batch {
		if r := &batch[i]; r.Guessed && r.Boot == u.boot && !anchor.guessed() {
			by := anchor.at(r.Mono).Sub(r.At)
			evidence.Retime(r, func(t api.Instant) api.Instant { return t.Add(by) })
			r.At, r.Guessed = r.At.Add(by), false
		}
	}
}
