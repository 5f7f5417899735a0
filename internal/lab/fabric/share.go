package fabric

import "time"

// Share is one part's place in a fabric that runs on several machines. Every part has all switches and faults,
// and carries what its own hosts send. Only the fast fabric can be shared.
type Share struct {
	Part, Parts int
	// Owners has each device's part. It alone delivers to that host, or answers for that switch.
	Owners []int
	Tunnel Tunnel
	Clock  SharedClock
}

// Tunnel carries messages between the parts, in order, and accounts for those that it loses.
type Tunnel interface {
	// Send copies the message, and never waits.
	Send(part int, message []byte)
	// Receive passes on each part's messages, one at a time for that part.
	Receive(handle func(part int, message []byte))
}

// SharedClock converts between this machine's times and those that all parts agree on.
type SharedClock interface {
	Lab(local time.Time) time.Time
	Local(lab time.Time) time.Time
}

// Plays reports whether a device is this part's. A nil Share has them all.
func (s *Share) Plays(device int) bool { return s == nil || s.Owners[device] == s.Part }
