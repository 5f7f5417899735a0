package uplink

import (
	"errors"
	"math"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
)

// never is Uplink.due while the probe loop has answered the last call for a status.
const never = math.MaxInt64

// Due reports whether it is time to call Beat. Heartbeats go on without it, but carry no tallies then.
func (u *Uplink) Due(now time.Duration) bool { return int64(now) >= u.due.Load() }

// Strained reports whether the collectors are overloaded. Warnings and reports should then wait for company.
func (u *Uplink) Strained() bool { return u.client.Strained() }

var errOverload = errors.New("the collectors seem overloaded, so evidence is sent later")

func (u *Uplink) overload() error {
	if u.Strained() {
		return errOverload
	}
	return nil
}

// Delivered returns two times on clock.Mono. All reports that were submitted up to saved are acknowledged or set aside,
// and the present leader has had every heartbeat that was given to Beat after heardSince.
func (u *Uplink) Delivered() (saved, heardSince time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.saved, u.heardSince
}

// Beat sends a heartbeat at once, with what status says about the probing. Its Roster is the one that its rack numbers refer to.
// Its tallies rest on heardSince, from Delivered. Warnings are not sent again if the heartbeat fails.
func (u *Uplink) Beat(status api.Heartbeat, heardSince time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	// The last status may still be waiting for a slow heartbeat to end.
	unsent := &u.status
	status.Surveys = newest(append(unsent.Surveys, status.Surveys...), api.MaxSurveys)
	if status.Warnings = append(unsent.Warnings, status.Warnings...); len(status.Warnings) > api.MaxWarnings {
		status.Warnings, u.heardSince = newest(status.Warnings, api.MaxWarnings), clock.Mono()
	}
	if status.Roster == unsent.Roster {
		if status.RoundTrips == nil {
			status.RoundTrips = unsent.RoundTrips
		}
		for i := range min(len(status.Tallies), len(unsent.Tallies)) {
			if t := &status.Tallies[i]; t.Rates == nil && t.Addr == unsent.Tallies[i].Addr {
				t.Rates = unsent.Tallies[i].Rates
			}
		}
	}
	if heardSince != u.heardSince {
		status.Tallies = nil
	}
	u.status = status
	u.due.Store(never)
	u.beatNow.raise()
}

func newest[T any](items []T, n int) []T { return items[max(0, len(items)-n):] }

// takeStatus returns the status for a heartbeat of an agent that holds the given roster. u.mu must be held.
func (u *Uplink) takeStatus(roster string) api.Heartbeat {
	hb := u.status
	u.status = api.Heartbeat{Assignment: hb.Assignment, Counters: hb.Counters, Behind: hb.Behind, Unseen: hb.Unseen, IdleLeg: hb.IdleLeg, Spare: hb.Spare}
	u.status.MTU = hb.MTU
	if hb.Roster != roster {
		hb.Roster, hb.RoundTrips = roster, nil
		for i := range hb.Tallies {
			hb.Tallies[i].Rates = nil
		}
	}
	return hb
}

// missedBeats notes that the leader lacks earlier heartbeats. Tallies that count on their warnings must not be sent.
func (u *Uplink) missedBeats() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.heardSince, u.status.Tallies = clock.Mono(), nil
}

// acknowledged takes reports that the collectors have saved, in the order of their making.
func (u *Uplink) acknowledged(batch []api.Report) {
	u.spool.Acknowledged(batch)
	u.passed(&batch[len(batch)-1])
}

// passed notes that no report up to last waits for delivery.
func (u *Uplink) passed(last *api.Report) {
	if last.ID.Run == u.runID {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.saved = max(u.saved, last.Mono)
	}
}
