package locate_test

import (
	"encoding/json"
	"maps"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"
	"weak"

	"dropsight/internal/api"
	"dropsight/internal/must"
)

// A host's link garbles 100,000 bits a second.
func TestGarbledPacketsAreCountedAndNotKept(t *testing.T) {
	rng, d := rand.New(rand.NewPCG(1, 0)), newDesk(t, build(t, narrow))
	own, others := d.addresses()
	flips := map[api.Flip]int{}
	var first weak.Pointer[api.Flip]
	for second := range 20 {
		d.vouch("")
		r := api.Report{Tallies: d.tallies(own)}
		for i := range 50 {
			h := api.Hit{
				Kind: api.Corruption, Size: 9000, Trains: 1, Sent: 16, Harmed: 16, At: at(d.now - sec + time.Duration(i)*20*ms),
				Tuple: api.Tuple{Src: others[rng.IntN(len(others))], Dst: own, SrcPort: uint16(50*second + i)},
			}
			h.Wall = time.Unix(0, 0).Add(h.At.Sub(origin))
			for bit, from := 0, rng.IntN(2000); bit < 2000; bit++ {
				flip := api.Flip{Layer: "payload", Offset: (from + bit) / 8, Bit: uint8(from+bit) % 8}
				flips[flip]++
				flip.Count = 1
				h.Flips = append(h.Flips, flip)
			}
			r.Hits = append(r.Hits, h)
		}
		if second == 0 {
			first = weak.Make(&r.Hits[0].Flips[0])
		}
		d.report(victim, r)
		d.log = nil
	}
	for range 15 {
		d.vouch("")
	}
	if runtime.GC(); first.Value() != nil {
		t.Error("the first hit's flips are still in memory")
	}
	counted := map[api.Flip]int{}
	for _, f := range d.findings {
		if f.Link == nil || f.Link.ToDevice != victim {
			t.Errorf("%s: %s", f.State, f.Why)
		}
		for _, flip := range f.Flips {
			n := flip.Count
			flip.Count = 0
			counted[flip] += n
		}
	}
	if !maps.Equal(counted, flips) {
		t.Errorf("findings have other counts, of %d kinds of flip of %d", len(counted), len(flips))
	}
}

func TestAFindingOfGarbledJumboFramesIsSmall(t *testing.T) {
	d := newDesk(t, build(t, narrow))
	own, others := d.addresses()
	d.vouch("")
	h := api.Hit{Kind: api.Corruption, Size: 9000, Trains: 100, Sent: 1600, Harmed: 1600, At: at(d.now - sec), Tuple: api.Tuple{Src: others[0], Dst: own}}
	for bit := range 8 * 8000 {
		h.Flips = append(h.Flips, api.Flip{Layer: "payload", Offset: bit / 8, Bit: uint8(bit % 8), Count: 1})
	}
	d.report(victim, api.Report{Hits: []api.Hit{h}, Tallies: d.tallies(own)})
	for range 15 {
		d.vouch("")
	}
	if len(d.findings) != 1 {
		t.Fatalf("%d findings", len(d.findings))
	}
	if size := len(must.Get(json.Marshal(d.findings[0]))); size > 1<<20 {
		t.Errorf("each version has %d bytes", size)
	}
	d.failover()
	d.vouch("")
	h.At, h.Tuple.SrcPort = at(d.now-sec), 1
	d.report(victim, api.Report{Hits: []api.Hit{h}, Tallies: d.tallies(own)})
	for range 15 {
		d.vouch("")
	}
	counts := map[int]int{}
	for _, f := range d.findings {
		for _, flip := range f.AllFlips() {
			counts[8*flip.Offset+int(flip.Bit)] += flip.Count
		}
	}
	for bit := range h.Flips {
		if counts[bit] != 2 {
			t.Fatalf("after a failover, bit %d has been flipped %d times, want 2", bit, counts[bit])
		}
	}
}
