package engine

import (
	"dropsight/internal/agent/wheel"
	"dropsight/internal/api"
)

// mostExtra is the most that the small wheel sends on top of the plan, as a multiple of that.
const mostExtra = 2

// assignWheel follows the sender's Assign.
func (e *Engine) assignWheel() {
	mapping := e.plan.Mapping != nil
	if mapping && e.wheel == nil {
		e.wheel = wheel.New(e.sender, e.ports, e.incarnation+uint32(e.ticks))
	}
	if e.wheel != nil {
		e.wheel.Assign(e.plan, e.now)
	}
	if !mapping {
		e.wheel = nil
	}
	e.ledger.WarnsOfAll = mapping
}

func (e *Engine) stepWheel() {
	limits := wheel.Limits{Pace: e.sender.Pace}
	if !e.strained() {
		limits.Extra = min(e.sender.Spare(), mostExtra*e.sender.Rate())
	}
	e.wheel.Step(limits, e.now)
}

// Steer carries out the locator's orders for the small wheel.
func (e *Engine) Steer(s api.Steering) {
	if e.wheel != nil {
		e.wheel.Steer(s, e.now)
	}
}

// HasUrgentNews reports whether MapNews should not wait for the next heartbeat.
func (e *Engine) HasUrgentNews() bool { return e.wheel != nil && e.wheel.Urgent() }

// MapNews returns what has changed in the small wheel since the last call, or nil if there is no such wheel.
func (e *Engine) MapNews(whole bool) *api.MapNews {
	if e.wheel == nil {
		return nil
	}
	if whole {
		e.wheel.Retell()
	}
	return e.wheel.News(e.now)
}
