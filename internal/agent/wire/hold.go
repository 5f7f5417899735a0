package wire

import "time"

// A sender answers at once, though its NIC may count a drop seconds later. The header of an answer has the terms of its word.

// SetHold says in an answer for how long after a window was sent its sender may yet retract.
func (h *Header) SetHold(d time.Duration) { h.PrevStart = uint32(d.Microseconds()) }

// Hold returns what SetHold was given.
func (h *Header) Hold() time.Duration { return time.Duration(h.PrevStart) * time.Microsecond }

// Retraction returns the header of an answer that takes back the word for every window of h's stream so far.
func (h *Header) Retraction() Header {
	r := h.About(KindAnswer)
	r.Closing = true
	return r
}

// Retracts reports whether an answer's header is a Retraction.
func (h *Header) Retracts() bool { return h.Closing }
