package uplink

import (
	"time"

	"dropsight/internal/client"
	"dropsight/internal/clock"
)

// An agent that does not hold its host has sound reports refused. It keeps them in line for as long as that may pass.
const (
	admissionWait = time.Minute // another agent's claim lapses after 50 s at most
	claimSpread   = time.Second // until every node knows of a new claim
)

// noteAdmission takes the outcome of a heartbeat.
func (h *heart) noteAdmission(err error) {
	switch {
	case err == nil && !h.admitted:
		h.doubtRefusals(claimSpread)
	case err != nil && !h.refused:
		h.doubtRefusals(admissionWait)
	}
	if err == nil && h.refused {
		h.readmitted.Store(true)
		h.spooled.raise()
	}
	h.admitted, h.refused = err == nil, client.StatusOf(err)/100 == 4 || h.refused && err != nil
}

func (u *Uplink) doubtRefusals(span time.Duration) { u.doubtUntil.Store(int64(clock.Mono() + span)) }

// blamesReports reports whether an upload failed for what it holds, and not for who sent it.
func (u *Uplink) blamesReports(err error) bool {
	return refusesContent(err) && int64(clock.Mono()) >= u.doubtUntil.Load()
}
