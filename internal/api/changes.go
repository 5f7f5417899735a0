package api

import (
	"errors"
	"net/netip"
	"slices"
)

// A host that joins or leaves changes every agent's orders a little. Sent whole, they would grow with the square of the fleet.
// See journal/orders-as-changes.md.

// maxExpanded bounds the addresses or the shares that a change may stand for.
const maxExpanded = 1 << 20

var errChange = errors.New("the change does not fit the orders that it is for")

// RosterChange stands for a roster, given the one that the agent holds.
type RosterChange struct {
	Of      string `json:"of,omitempty"` // the version that it copies from, if any
	Version string `json:"version"`
	// Runs are the addresses of all racks, one after another. Sizes cut them into racks.
	Runs  []AddressRun `json:"runs"`
	Sizes []SizeRun    `json:"sizes"`
}

// AddressRun is Count addresses that count up from First, with Gap others between each two.
// Without First, they are the held roster's from place From on.
type AddressRun struct {
	First netip.Addr `json:"first,omitzero" cbor:"1,keyasint,omitempty"`
	From  int        `json:"from,omitempty" cbor:"2,keyasint,omitempty"`
	Count int        `json:"count" cbor:"3,keyasint"`
	Gap   uint8      `json:"gap,omitempty" cbor:"4,keyasint,omitempty"`
}

// widestGap is that between hosts on subnets of four addresses.
const widestGap = 3

// after returns the address that follows one of the run's.
func (r *AddressRun) after(a netip.Addr) netip.Addr {
	for range r.Gap {
		a = a.Next()
	}
	return a.Next()
}

// countingFrom returns the longest run that counts up through the first of some addresses.
func countingFrom(addresses []netip.Addr) AddressRun {
	for gap := range uint8(widestGap + 1) {
		run := AddressRun{First: addresses[0], Count: 1, Gap: gap}
		for run.Count < len(addresses) && addresses[run.Count] == run.after(addresses[run.Count-1]) {
			run.Count++
		}
		if run.Count > 1 {
			return run
		}
	}
	return AddressRun{First: addresses[0], Count: 1}
}

// copiedFrom returns the longest run of the first of some addresses that old has from a place on.
func copiedFrom(addresses, old []netip.Addr, place int) AddressRun {
	run := AddressRun{From: place}
	for run.Count < min(len(addresses), len(old)-place) && addresses[run.Count] == old[place+run.Count] {
		run.Count++
	}
	return run
}

// SizeRun is Count racks in a row that have Size addresses each.
type SizeRun struct {
	Size  int `json:"size" cbor:"1,keyasint"`
	Count int `json:"count" cbor:"2,keyasint"`
}

// ChangeFrom describes the roster to an agent that holds another. That may be the zero value.
func (r *Roster) ChangeFrom(held *Roster) *RosterChange {
	c := &RosterChange{Of: held.Version, Version: r.Version}
	for _, rack := range r.Racks {
		if last := len(c.Sizes) - 1; last >= 0 && c.Sizes[last].Size == len(rack) {
			c.Sizes[last].Count++
		} else {
			c.Sizes = append(c.Sizes, SizeRun{Size: len(rack), Count: 1})
		}
	}
	old, places := slices.Concat(held.Racks...), map[netip.Addr]int{}
	for place, address := range old {
		places[address] = place
	}
	for rest := slices.Concat(r.Racks...); len(rest) > 0; {
		run := countingFrom(rest)
		if place, known := places[rest[0]]; known {
			if copied := copiedFrom(rest, old, place); copied.Count >= run.Count {
				run = copied
			}
		}
		c.Runs, rest = append(c.Runs, run), rest[run.Count:]
	}
	return c
}

func (c *RosterChange) expand(held *Roster) (*Roster, error) {
	var old, all []netip.Addr
	if held != nil && held.Version == c.Of {
		old = slices.Concat(held.Racks...)
	}
	for _, run := range c.Runs {
		switch {
		case run.Count < 0 || run.Count > maxExpanded-len(all):
			return nil, errChange
		case run.First.IsValid():
			for i, address := 0, run.First; i < run.Count; i, address = i+1, run.after(address) {
				all = append(all, address)
			}
		case run.From < 0 || run.From > len(old)-run.Count:
			return nil, errChange
		default:
			all = append(all, old[run.From:][:run.Count]...)
		}
	}
	r, rest := &Roster{Version: c.Version}, slices.Clone(all) // without spare room
	for _, run := range c.Sizes {
		for range run.Count {
			if run.Size < 1 || run.Size > len(rest) {
				return nil, errChange
			}
			r.Racks, rest = append(r.Racks, rest[:run.Size:run.Size]), rest[run.Size:]
		}
	}
	if len(rest) > 0 {
		return nil, errChange
	}
	return r, nil
}

// AssignmentChange stands for an assignment, given the one that the agent holds.
type AssignmentChange struct {
	// Rest lacks the shares. If there is an Amendment, it also lacks Absent, which is the held assignment's as amended.
	Rest      Assignment `json:"rest"`
	Amendment *Amendment `json:"amendment,omitempty"`
	// Kinds are the shares that differ in more than their Rack, which is left out. Runs has a list for each source.
	Kinds []Share      `json:"kinds"`
	Runs  [][]ShareRun `json:"runs"`
}

// ShareRun is the shares for Count racks from Rack on, which are all of one of AssignmentChange.Kinds.
type ShareRun struct {
	Rack  int `json:"rack" cbor:"1,keyasint"`
	Count int `json:"count" cbor:"2,keyasint"`
	Kind  int `json:"kind" cbor:"3,keyasint"`
}

// Change describes the assignment in short. absent is nil, or else turns Absent of the one that the agent holds into this one's.
func (a *Assignment) Change(absent *Amendment) *AssignmentChange {
	c := &AssignmentChange{Rest: *a, Amendment: absent, Runs: make([][]ShareRun, len(a.Sources))}
	if c.Rest.Sources = slices.Clone(a.Sources); absent != nil {
		c.Rest.Absent = nil
	}
	kinds := map[Share]int{}
	for i, source := range a.Sources {
		var runs []ShareRun
		var next Share // that would continue the last run
		for _, share := range source.Shares {
			if len(runs) == 0 || share != next {
				kind := share
				kind.Rack = 0
				if _, known := kinds[kind]; !known {
					kinds[kind], c.Kinds = len(c.Kinds), append(c.Kinds, kind)
				}
				runs, next = append(runs, ShareRun{Rack: share.Rack, Kind: kinds[kind]}), share
			}
			runs[len(runs)-1].Count++
			next.Rack++
		}
		c.Runs[i], c.Rest.Sources[i].Shares = runs, nil
	}
	return c
}

func (c *AssignmentChange) expand(held *Assignment) (*Assignment, error) {
	a, amended := c.Rest, held.Amended(c.Amendment)
	if len(c.Runs) != len(a.Sources) || c.Amendment != nil && amended == nil {
		return nil, errChange
	}
	if amended != nil {
		a.Absent = amended.Absent
	}
	a.Sources = slices.Clone(a.Sources)
	for i, runs := range c.Runs {
		var shares []Share
		for _, run := range runs {
			if run.Kind < 0 || run.Kind >= len(c.Kinds) || run.Count < 0 || run.Count > maxExpanded-len(shares) {
				return nil, errChange
			}
			shares = slices.Grow(shares, run.Count)
			for n, share := 0, c.Kinds[run.Kind]; n < run.Count; n++ {
				share.Rack = run.Rack + n
				shares = append(shares, share)
			}
		}
		a.Sources[i].Shares = shares
	}
	return &a, nil
}

// Expand turns the reply's changes into its Roster and its Assignment. It takes those that the agent holds, which may be nil.
// After an error the reply has neither.
func (r *HeartbeatReply) Expand(roster *Roster, assignment *Assignment) (err error) {
	if r.RosterChange != nil {
		r.Roster, err = r.RosterChange.expand(roster)
	}
	if r.AssignmentChange != nil && err == nil {
		r.Assignment, err = r.AssignmentChange.expand(assignment)
	}
	if err != nil {
		r.Roster, r.Assignment = nil, nil
	}
	return err
}
