package engine

import (
	"dropsight/internal/agent/unvouched"
	"dropsight/internal/api"
)

// What follows is for an engine with a single peer, which starts together with it.

// OnWhole has whole called for each window of a peer's rotation of which every probe has arrived.
func (e *Engine) OnWhole(whole func(t api.Tuple, window uint32)) { e.ledger.Whole = whole }

// MissedNothing says that no probe has been sent to the engine yet. It must come before the first tick.
func (e *Engine) MissedNothing() { e.ledger.Blind = unvouched.Log{} }
