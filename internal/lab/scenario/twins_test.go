package scenario

import (
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
)

func TestTwins(t *testing.T) {
	for _, c := range []struct {
		spec     clos.Spec
		from, to string
		want     int
	}{
		{clos.Spec{Hosts: [][][]int{{{2, 2}, {2, 2}, {2, 2}}}}, "agg-0-0-0", "spine-0-0-0", 1},
		{clos.Spec{Hosts: [][][]int{{{2, 2}, {2, 2}}}}, "agg-0-0-0", "spine-0-0-0", 2},
		{clos.Spec{Hosts: [][][]int{{{2, 2}, {2, 2}}}, Parallel: 3}, "tor-0-0-0", "agg-0-0-0", 3},
		{clos.Spec{Hosts: [][][]int{{{2}, {2}}}}, "tor-0-0-0", "agg-0-0-0", 2}, // with the far pod's way down
		{clos.Spec{Hosts: [][][]int{{{1, 2, 2}}}, ECMP: 1}, "host-0-0-0-0", "tor-0-0-0", 2},
		{clos.Spec{Hosts: [][][]int{{{1, 2, 2}}}, ECMP: 2}, "host-0-0-0-0", "tor-0-0-0", 1},
	} {
		fabric, err := clos.New(c.spec)
		if err != nil {
			t.Fatal(err)
		}
		var got []api.Link
		for l, class := range (&Scenario{Clos: fabric}).TwinsWithout(nil, nil) {
			if l.FromDevice == c.from && l.ToDevice == c.to {
				got = class
			}
		}
		if len(got) != c.want {
			t.Errorf("%v: the twins of %s -> %s are %v; want %d", c.spec, c.from, c.to, got, c.want)
		}
	}
}

func TestTwinsOfTheTime(t *testing.T) {
	const racks = "topology: {hosts: [[[2, 2, 2]]], ecmp: 2}\n"
	for name, c := range map[string]struct {
		text      string
		withdrawn []string // ToRs whose cable to agg-0-0-0 is out
		absent    []string
		want      int
	}{
		"all well":                     {racks, nil, nil, 1},
		"a third rack is drained":      {racks, []string{"tor-0-0-2"}, nil, 2},
		"its own cable is drained":     {racks, []string{"tor-0-0-0"}, nil, 0},
		"a third rack is dead":         {racks, nil, []string{"host-0-0-2-0", "host-0-0-2-1"}, 2},
		"half of a third rack is dead": {racks, nil, []string{"host-0-0-2-0"}, 1},
		"parallel cables":              {"topology: {hosts: [[[2, 2, 2]]], ecmp: 2, parallel: 2}\n", nil, nil, 2},
		"replies tell them apart":      {"topology: {hosts: [[[2, 2, 2]]], ecmp: 2, parallel: 2}\nreply_address: ingress\n", nil, nil, 1},
	} {
		s, err := Parse([]byte(c.text))
		if err != nil {
			t.Fatal(err)
		}
		uplink := func(tor string) api.Link {
			d, _ := s.Clos.Named(tor)
			return s.Clos.API(s.Clos.Devices[d].Up[0])
		}
		var withdrawn []api.Link
		for _, tor := range c.withdrawn {
			withdrawn = append(withdrawn, uplink(tor))
		}
		if got := s.TwinsWithout(withdrawn, c.absent)[uplink("tor-0-0-0")]; len(got) != c.want {
			t.Errorf("%s: the twins are %v; want %d", name, got, c.want)
		}
	}
}
