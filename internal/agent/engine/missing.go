package engine

// MissesWhole reports whether whole trains are missing, which a Deaf moment would excuse.
func (e *Engine) MissesWhole() bool { return e.ledger.MissesWhole() }
