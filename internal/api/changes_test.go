package api

import (
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"
)

func TestARosterChangeCopiesScatteredAddresses(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	draw := func() netip.Addr {
		return netip.AddrFrom4([4]byte{10, byte(r.Uint32()), byte(r.Uint32()), byte(r.Uint32())})
	}
	held := &Roster{}
	for step := range 300 {
		next := &Roster{Version: string(rune('a' + step))}
		for _, rack := range held.Racks {
			next.Racks = append(next.Racks, slices.Clone(rack))
		}
		switch i := r.IntN(len(next.Racks) + 1); {
		case i == len(next.Racks) || step%5 == 0:
			next.Racks = slices.Insert(next.Racks, i, []netip.Addr{draw(), draw()})
		case step%5 == 1 && len(next.Racks[i]) > 1:
			next.Racks[i] = next.Racks[i][1:]
		default:
			next.Racks[i] = slices.Insert(next.Racks[i], 1, draw())
		}
		reply := HeartbeatReply{RosterChange: next.ChangeFrom(held)}
		if err := reply.Expand(held, nil); err != nil || !reflect.DeepEqual(reply.Roster, next) || len(reply.RosterChange.Runs) > 4 {
			t.Fatalf("%+v gave %v, %v, and not %v", reply.RosterChange, reply.Roster, err, next)
		}
		held = next
	}
}

func TestChangesThatDoNotFitGiveNoOrders(t *testing.T) {
	first := netip.MustParseAddr("10.0.0.1")
	roster, assignment := &Roster{Version: "r", Racks: [][]netip.Addr{{first}}}, &Assignment{Version: "a"}
	one, source := []SizeRun{{Size: 1, Count: 1}}, Assignment{Sources: []Source{{}}}
	for what, reply := range map[string]HeartbeatReply{
		"another roster":  {RosterChange: &RosterChange{Of: "other", Runs: []AddressRun{{Count: 1}}, Sizes: one}},
		"past its end":    {RosterChange: &RosterChange{Of: "r", Runs: []AddressRun{{From: 1, Count: 1}}, Sizes: one}},
		"too many":        {RosterChange: &RosterChange{Runs: []AddressRun{{First: first, Count: 1 << 40}}}},
		"left over":       {RosterChange: &RosterChange{Runs: []AddressRun{{First: first, Count: 2}}, Sizes: one}},
		"empty racks":     {RosterChange: &RosterChange{Sizes: []SizeRun{{Count: 1 << 40}}}},
		"an unknown kind": {AssignmentChange: &AssignmentChange{Rest: source, Runs: [][]ShareRun{{{Count: 1}}}}},
		"no runs":         {AssignmentChange: &AssignmentChange{Rest: source}},
		"another assignment": {
			RosterChange: roster.ChangeFrom(roster), AssignmentChange: assignment.Change(&Amendment{Of: "other"}),
		},
	} {
		if err := reply.Expand(roster, assignment); err == nil || reply.Roster != nil || reply.Assignment != nil {
			t.Errorf("%s: got %+v, %v", what, reply, err)
		}
	}
}
