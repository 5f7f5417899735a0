package locate_test

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"dropsight/internal/agent/evidence"
	"dropsight/internal/agent/spool"
	"dropsight/internal/api"
	"dropsight/internal/must"
)

func (d *desk) addresses() (own netip.Addr, others []netip.Addr) {
	for _, dev := range d.topo.Devices {
		if dev.Name == victim {
			own = dev.Addrs[0]
		} else if dev.Host {
			others = append(others, dev.Addrs[0])
		}
	}
	return own, others
}

// tallies says that an address has sent and listened from the start.
func (d *desk) tallies(addr netip.Addr) []api.Tally {
	trains := int64(d.now / (4 * ms))
	spans := []api.Span{{From: origin, Until: at(d.now), Trains: trains, Probes: 64 * trains}}
	return []api.Tally{{Addr: addr, Sent: spans, Heard: spans}}
}

// vouch waits a second, in which all hosts but one send heartbeats with tallies.
func (d *desk) vouch(but string) {
	for _, dev := range d.topo.Devices {
		if dev.Host && dev.Name != but {
			d.beats[dev.Name].Tallies = d.tallies(dev.Addrs[0])
		}
	}
	d.wait(sec)
}

// A host is cut off while its own link loses, delays and garbles probes. Its reports are merged as the agent does, in the spool too.
func TestCountsAreConservedFromTheLedgerToTheFinding(t *testing.T) {
	for seed := range uint64(2) {
		rng, d := rand.New(rand.NewPCG(seed, 0)), newDesk(t, build(t, narrow))
		own, others := d.addresses()
		disk := must.Get(spool.Open(t.TempDir()))
		lost, flips, recalls := 0, map[api.Flip]int{}, map[time.Duration][]api.Recall{}
		const faultFor, late = 16, 4 * sec
		for second := range faultFor + 5 {
			d.vouch(victim)
			r := api.Report{Agent: victim, At: at(d.now), Recalls: recalls[d.now], Tallies: d.tallies(own)}
			for i := 0; second < faultFor && i < 200; i++ {
				h := api.Hit{
					Kind: api.Loss, Size: 600, Trains: 1, Sent: 64, Harmed: 1 + rng.IntN(3), At: at(d.now - sec + time.Duration(i)*4*ms),
					Tuple: api.Tuple{Src: others[rng.IntN(len(others))], Dst: own, SrcPort: uint16(200*second + i)},
				}
				if h.Wall = time.Unix(0, 0).Add(h.At.Sub(origin)); i%4 == 0 {
					h.Kind, h.Harmed = api.Corruption, 1
					for bit, first := 0, rng.IntN(4000); bit < 128; bit++ {
						flip := api.Flip{Layer: "payload", Offset: (first + bit) / 8, Bit: uint8(first+bit) % 8, Value: uint8(rng.IntN(2))}
						flips[flip]++
						flip.Count = 1
						h.Flips = append(h.Flips, flip)
					}
				} else if lost += h.Harmed; rng.IntN(2) == 0 {
					recall := api.Recall{Tuple: h.Tuple, At: h.At, Count: 1 + rng.IntN(h.Harmed)}
					recalls[d.now+late], lost = append(recalls[d.now+late], recall), lost-recall.Count
				}
				r.Hits = append(r.Hits, h)
			}
			r.Hits = evidence.MergeHits(r.Hits, 64)
			disk.Add(r)
		}
		size := 0
		for batch := disk.Next(); len(batch) > 0; batch = disk.Next() {
			for _, r := range batch {
				size += len(must.Get(api.Marshal(r)))
				d.report(victim, r)
			}
			disk.Acknowledged(batch)
		}
		must.Do(disk.Close())
		for range 15 {
			d.vouch("")
		}
		harmed, counted := 0, map[api.Flip]int{}
		for _, f := range d.findings {

			if f.Kind == api.Loss && f.State != api.Withdrawn {
				harmed += f.Harmed
			}
			for _, flip := range f.Flips {
				n := flip.Count
				flip.Count = 0
				counted[flip] += n
			}
		}
		if harmed != lost || !maps.Equal(counted, flips) || size > 3<<20 {
			t.Errorf("seed %d: findings have %d of %d losses, and %d of %d kinds of flip (equal: %v), from %d bytes", seed, harmed, lost, len(counted), len(flips), maps.Equal(counted, flips), size)
		}
	}
}

// The host's peers have no answer from it for 8 s, and it has listened all the while.
func TestAnUnansweredVisitIsLostOnlyIfThePeerCouldHaveReadIt(t *testing.T) {
	const old, fresh = 1, 3
	for name, c := range map[string]struct {
		listensOn     api.Channel
		guessed, lost bool
	}{"the same orders": {fresh, false, true}, "another port or key": {old, false, false}, "times that are guessed": {fresh, true, false}} {
		d := newDesk(t, build(t, narrow))
		own, others := d.addresses()
		from := at(d.now)
		d.wait(12 * sec)
		tallies := d.tallies(own)
		tallies[0].Channels = []api.OpenChannel{{Channel: c.listensOn, From: origin, Until: at(d.now)}}
		d.report(victim, api.Report{Tallies: tallies})
		for _, src := range others {
			r := api.Report{Guessed: c.guessed, Tallies: d.tallies(src)}
			for i := range 8 {
				r.Unanswered = append(r.Unanswered, api.Unanswered{Tuple: api.Tuple{Src: src, Dst: own, SrcPort: uint16(i)}, Size: 100, Trains: 4, Sent: 200, At: from.Add(time.Duration(i) * sec), Channel: fresh})
			}
			host, _ := d.topo.Owner(src)
			d.report(d.topo.Devices[host].Name, r)
		}
		d.wait(10 * sec)
		if slices.ContainsFunc(d.findings, func(f api.Finding) bool { return f.Kind == api.Loss }) != c.lost {
			t.Errorf("%s: %+v", name, d.findings)
		}
	}
}

func TestAMergedHitThatFollowsAWarningIsTakenBackWhole(t *testing.T) {
	d := newDesk(t, build(t, narrow))
	own, others := d.addresses()
	d.vouch("")
	var hits []api.Hit
	var recalls []api.Recall
	for i := range 400 {
		h := api.Hit{Kind: api.Loss, Size: 100, Trains: 1, Sent: 64, Harmed: 1, At: at(d.now - sec + time.Duration(i)*2*ms), Tuple: api.Tuple{Src: others[i%len(others)], Dst: own, SrcPort: uint16(i)}}
		hits, recalls = append(hits, h), append(recalls, api.Recall{Tuple: h.Tuple, At: h.At, Count: 1})
	}
	d.locator.Heartbeat(victim, &api.Heartbeat{Run: 1, Warnings: hits[:api.MaxWarnings]}, at(d.now))
	d.vouch("")
	d.report(victim, api.Report{Hits: evidence.MergeHits(hits, 64), Tallies: d.tallies(own)})
	standing := func() bool {
		for range 8 {
			d.vouch("")
		}
		return slices.ContainsFunc(d.findings, func(f api.Finding) bool { return f.Kind == api.Loss && f.State != api.Withdrawn })
	}
	if !standing() {
		t.Fatal("no finding")
	}
	if d.report(victim, api.Report{Recalls: recalls}); standing() {
		t.Errorf("after the recalls: %+v", d.findings)
	}
}
