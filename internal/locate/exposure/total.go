package exposure

import "dropsight/internal/topology"

// Trains returns the trains/s of the whole fleet.
func (l *Load) Trains() (rate float64) {
	for _, r := range l.racks {
		rate += r.sent * r.reach
	}
	return rate
}

// everywhere returns the same, with each train counted by the length of its path.
func (l *Load) everywhere() float64 {
	if f := l.m.fabric; l.lengths == 0 {
		var entries []topology.DeviceID
		var left int
		l.pairs(func(from, to int32) {
			entries, left = f.Entries(entries[:0], from, to)
			l.lengths += l.Between(from, to) * float64(f.Length(left+1))
		})
	}
	return l.lengths
}
