package locate

// Crowded reports whether the Locator takes its losses for those of many standing faults.
func (l *Locator) Crowded() bool { return l.pools[0].Crowded }
