package api

import (
	"net/netip"
	"time"
)

// SettledWait is how much longer an agent may take to report a loss on a settled link.
const SettledWait = 1500 * time.Millisecond

// LightLoss reports whether some trains lost so small a part of their probes that a settled link may be the cause.
func LightLoss(lost, sent, trains int) bool {
	return 0 < lost && lost < sent && (lost <= 2*trains || 4*lost <= sent)
}

// NoneSettled is the version of a Settled without links, which an agent holds until it is given another.
const NoneSettled = 1

// Settled tells agents of the links whose lasting partial loss is no news. Follow-ups, retests and warnings are kept
// for other losses. Every loss is still reported, so a wrong entry can only cost a new fault some of those.
type Settled struct {
	Version uint64 `json:"version"`          // follows from the rest, so it is the same under every leader
	Roster  string `json:"roster,omitempty"` // the version that rack numbers refer to

	Senders   []netip.Addr   `json:"senders,omitempty"`   // whose only link up is settled
	Receivers []netip.Addr   `json:"receivers,omitempty"` // whose only link down is
	Trunks    []SettledTrunk `json:"trunks,omitempty"`
	Switches  [][]netip.Addr `json:"switches,omitempty"` // the addresses of each switch that a trunk refers to
}

// SettledTrunk is a link between switches, as an agent can know it without the topology.
// A train crossed it if it went from a rack in From to one in To, through one of the switches in Via.
type SettledTrunk struct {
	From RackSet `json:"from"`
	To   RackSet `json:"to"`
	Via  []int   `json:"via"` // indexes Settled.Switches
}

// A RackSet has a bit for each rack of the roster.
type RackSet []byte

// With returns the set with a rack added. It may change the original.
func (s RackSet) With(rack int) RackSet {
	s = append(s, make([]byte, max(rack/8+1-len(s), 0))...)
	s[rack/8] |= 1 << (rack % 8)
	return s
}

// Has reports whether a rack is in the set.
func (s RackSet) Has(rack int) bool { return rack/8 < len(s) && s[rack/8]&(1<<(rack%8)) != 0 }
