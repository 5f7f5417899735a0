package locate_test

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
)

func (d *desk) address(name string) netip.Addr {
	id, _ := d.topo.Named(name)
	return d.topo.Devices[id].Addrs[0]
}

// deafSince has the hosts report a total loss from then until now.
func (d *desk) deafSince(from time.Duration, hosts ...string) {
	for _, name := range hosts {
		d.report(name, api.Report{Silences: []api.Silence{{Addr: d.address(name), Deaf: true, At: at(from), Until: at(d.now)}}})
	}
}

// findGaps has dst report all the trains that were planned from the peers, for 2 s from then.
func (d *desk) findGaps(from time.Duration, dst string, peers ...string) {
	const train = 128
	random := rand.New(rand.NewPCG(d.seq, 0))
	var hits []api.Hit
	for _, src := range slices.DeleteFunc(slices.Clone(peers), func(name string) bool { return name == dst }) {
		tuple := api.Tuple{Src: d.address(src), Dst: d.address(dst)}
		for range int(2 * d.plan.Rate(tuple.Src, tuple.Dst) / train) {
			tuple.SrcPort++
			hits = append(hits, api.Hit{Kind: api.Loss, Tuple: tuple, Trains: 1, Sent: train, Harmed: train, At: at(from + time.Duration(random.IntN(2000))*ms)})
		}
	}
	d.report(dst, api.Report{Hits: hits})
}

// others lists the hosts that are not among these.
func (d *desk) others(these []string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(d.beats)), func(name string) bool { return slices.Contains(these, name) })
}

// losses checks what the loss findings are about: a link, a switch or a shortlist.
func (d *desk) losses(want ...string) []api.Finding {
	d.Helper()
	found := slices.DeleteFunc(slices.Clone(d.findings), func(f api.Finding) bool { return f.Kind != api.Loss })
	var got []string
	for _, f := range found {
		switch {
		case f.Link != nil:
			got = append(got, f.Link.FromDevice+">"+f.Link.ToDevice)
		case f.Device != "":
			got = append(got, f.Device)
		default:
			got = append(got, "shortlist")
		}
	}
	if !slices.Equal(got, want) {
		d.Fatalf("at %v: got %q, want %q", d.now, got, want)
	}
	return found
}

func TestDeadToR(t *testing.T) {
	topo := build(t, narrow)
	rack := []string{"host-0-1-0-0", "host-0-1-0-1", "host-0-1-0-2", "host-0-1-0-3"}
	pair := []string{"host-0-2-1-0", "host-0-2-1-1"}
	restart := func(d *desk, name string) {
		d.down[name], d.beats[name] = false, &api.Heartbeat{Run: 2}
	}
	for name, test := range map[string]func(d *desk, from time.Duration){
		"two hosts are down": func(d *desk, from time.Duration) {
			tuple := api.Tuple{Src: d.address("host-0-0-0-0"), Dst: d.address(rack[2])}
			d.report("host-0-0-0-0", api.Report{Surveys: []api.Survey{{Tuple: tuple, Path: api.Path{At: at(from - sec)}}}})
			d.down[rack[0]], d.down[rack[1]] = true, true
			d.silence(true, rack[2:]...)
			if f := d.losses("tor-0-1-0")[0]; !slices.Equal(f.Tuples, []api.Tuple{tuple}) {
				d.Errorf("five-tuples %v", f.Tuples)
			}
		},
		"only one host's silence is long enough to report": func(d *desk, from time.Duration) {
			d.wait(4550 * ms)
			d.deafSince(from, rack[0])
			d.wait(15 * sec)
			d.losses()
		},
		"the whole rack was paused": func(d *desk, from time.Duration) {
			for _, name := range rack {
				d.report(name, api.Report{Host: []api.HostEvent{{Cause: api.Paused, At: at(from - sec), Until: at(from)}}})
			}
			d.silence(true, rack...)
			d.losses("tor-0-1-0")
		},
		"the only rack-mate returns deaf": func(d *desk, from time.Duration) {
			d.down[pair[0]] = true
			d.silence(true, pair[1])
			d.losses("shortlist")
			restart(d, pair[0])
			back := d.now
			d.wait(4500 * ms)
			d.deafSince(back, pair[0])
			d.deafSince(from, pair[1])
			d.wait(2 * sec)
			d.losses("tor-0-2-1")
		},
		"the only rack-mate returns in touch": func(d *desk, from time.Duration) {
			d.down[pair[0]] = true
			d.silence(true, pair[1])
			restart(d, pair[0])
			for range 5 {
				d.deafSince(from, pair[1])
				d.wait(2 * sec)
			}
			d.losses("tor-0-2-1>" + pair[1])
		},
		"one host finds its gaps first": func(d *desk, from time.Duration) {
			d.wait(4200 * ms)
			for _, name := range rack {
				d.findGaps(from, name, d.others(nil)...)
				d.wait(150 * ms)
			}
			for _, name := range d.others(rack) {
				d.findGaps(from, name, rack...)
			}
			d.wait(2 * sec)
			d.losses("tor-0-1-0")
		},
		"the only running host is cut off both ways": func(d *desk, from time.Duration) {
			d.down[pair[0]] = true
			d.wait(2 * sec)
			restart(d, pair[0])
			d.wait(2200 * ms)
			d.findGaps(from, pair[1], d.others(pair)...)
			for _, name := range d.others(pair) {
				d.findGaps(from, name, pair[1])
			}
			d.wait(3 * sec)
			d.losses("shortlist")
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t, topo)
			test(d, d.now)
		})
	}
}
