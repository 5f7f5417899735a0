package random

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
)

func TestDrawsAreValidVariedAndRepeatable(t *testing.T) {
	const runs = 200
	seen := map[string]int{}
	for i := range runs {
		s, err := Draw(1, i)
		if err != nil {
			t.Fatal(err)
		}
		if s.Duration != duration {
			t.Errorf("%s lasts %v s", s.Name, s.Duration)
		}
		for _, feature := range []any{
			s.Hash, s.ReplyAddress, s.Family, s.Clos.Spec.ECMP, fmt.Sprint("background ", s.Background > 0), fmt.Sprint("middling ", Middling(s)),
			fmt.Sprint("weights ", s.Weights != nil), fmt.Sprint("noisy and wide ", s.Background > 0 && s.Clos.Spec.ECMP == 16),
		} {
			seen[fmt.Sprint(feature)]++
		}
		for _, e := range s.Events {
			seen[e.Do]++
			seen["id "+strings.TrimRight(e.ID, "0123456789")]++
		}
		if again, _ := Draw(1, i%5); i < 5 && !bytes.Equal(again.Text, s.Text) {
			t.Errorf("%s differs when drawn again", s.Name)
		}
	}
	t.Log(seen)
	for _, want := range []string{
		"crc", "xor", "strong", "egress", "ingress", "loopback", "ipv6", "2", "16", "background true", "middling true",
		"drop", "flip", "link_down", "drain", "congest", "blackhole", "agent_kill", "agent_pause", "partition", "collector_kill",
		"delay", "reorder", "duplicate", "weights true", "noisy and wide true", "id beside", "id reboot", "id pairs", "id blackout",
	} {
		if seen[want] < runs/40 {
			t.Errorf("%d of %d runs have %s", seen[want], runs, want)
		}
	}
}

func TestHiddenFaultsAreNotDrawn(t *testing.T) {
	const (
		floor  = "at: 5, for: 2, do: drop, rate: 0.0003, port: {tier: tor-up, pod: 0, rack: 0, uplink: 0, direction: up}"
		uplink = "port: {tier: tor-up, pod: 0, rack: 0, uplink: %d, direction: down}"
	)
	d := newDraw(1, 1)
	d.header = "topology: {hosts: [[[2, 2], [2, 2], [2]]], ecmp: 2}\n"
	if err := d.samplePaths(); err != nil {
		t.Fatal(err)
	}
	for other, fair := range map[string]bool{
		"at: 4, for: 8, do: drain, " + fmt.Sprintf(uplink, 0):      false,
		"at: 4, for: 8, do: drain, " + fmt.Sprintf(uplink, 1):      true,
		"at: 14, for: 8, do: drain, " + fmt.Sprintf(uplink, 0):     true,
		"at: 4, for: 8, do: drop, rate: 0.05, switch: agg-0-0-0":   false,
		"at: 4, for: 8, do: drop, rate: 0.05, switch: agg-0-1-0":   true,
		"at: 4, for: 8, do: agent_kill, agents: {pod: 0, rack: 0}": false,
		"at: 4, for: 8, do: partition, agents: {pod: 0, rack: 0}":  true,
	} {
		if d.fair([]string{floor, other}) != fair {
			t.Errorf("beside %s: fair is %t", other, !fair)
		}
	}
	const sw, late = "at: 4, for: 8, do: drop, switch: agg-0-0-0, rate: ", "at: 4, for: 8, do: delay, switch: agg-0-0-0, ms: "
	heavy, reorder := strings.Replace(floor, "0.0003", "0.6", 1), strings.Replace(floor, "do: drop", "do: reorder, hold_ms: 1900", 1)
	for pair, fair := range map[[2]string]bool{
		{heavy, sw + "0.002"}: true, {heavy, sw + "0.95"}: false, {heavy, floor}: false, {floor, late + "1500"}: true,
		{reorder, late + "100"}: true, {reorder, late + "500"}: false,
	} {
		if d.fair(pair[:]) != fair {
			t.Errorf("%q: fair is %t", pair, !fair)
		}
	}
}

func TestFloorsComeTwoOrThreeAtATime(t *testing.T) {
	tiers := map[int]int{}
	for i := range 40 {
		s, err := DrawFloors(1, i)
		if err != nil {
			t.Fatal(err)
		}
		tiers[s.Clos.Spec.LongestPath()/2]++
		for _, a := range s.Timeline {
			together := 0
			for _, o := range s.Timeline {
				if o.At < a.Until() && a.At < o.Until() {
					together++
				}
			}
			if a.Rate != 0.0003 || a.For != 2 || together < 2 || together > 3 || s.Background > 0 {
				t.Errorf("%s has %d at once with %+v", s.Name, together, a)
			}
		}
	}
	if len(tiers) != 2 || tiers[2] < 5 || tiers[3] < 5 {
		t.Errorf("the runs have these numbers of tiers: %v", tiers)
	}
}
