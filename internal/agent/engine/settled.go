package engine

import (
	"dropsight/internal/agent/settled"
	"dropsight/internal/api"
)

// settledLinks are the links whose losses get no follow-ups, with what they were made from.
type settledLinks struct {
	links  *settled.Links
	told   *api.Settled
	roster *api.Roster
}

// Settle replaces the links whose loss is no news. It costs nothing while its arguments stay the same.
func (e *Engine) Settle(told *api.Settled, roster *api.Roster) *settled.Links {
	if told != e.settled.told || roster != e.settled.roster {
		e.settled = settledLinks{settled.New(told, roster), told, roster}
		e.ledger.Invitations.AmidSettled = e.settled.links != nil
	}
	return e.settled.links
}
