package finding_test

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/place"
	"dropsight/internal/locate/row"
	"dropsight/internal/locate/row/rowtest"
	"dropsight/internal/locate/watch"
	"dropsight/internal/topology"
)

// BenchmarkASecondOfStandingFaults has 200 faults among 4,000 hosts, with 50 hits a second each.
func BenchmarkASecondOfStandingFaults(b *testing.B) {
	const faults, steps, each = 200, 10, 5
	pod := slices.Repeat([]int{20}, 10)
	top := clostest.Topology(b, clos.Spec{Hosts: [][][]int{slices.Repeat([][]int{pod}, 20)}, ECMP: 4, AggUplinks: 4})
	r := &rig{top: top, fleet: rowtest.New(top, 20, 1)}
	r.elect()
	p, hits := &r.publisher, make([][]*row.Hit, faults)
	p.Now = rowtest.Start
	play := func() {
		for turn := range steps {
			p.Now, p.Seq = p.Now.Add(step), p.Seq+1
			var decided []watch.Fault
			for i := range faults {
				l := topology.LinkID(i * len(top.Links) / faults)
				rows := r.fleet.Across(nil, l, interval.Of(0, p.Now))
				for k := range min(each, len(rows)) {
					own := rows[(int(p.Seq)*each+k)%len(rows)]
					h := &row.Hit{Path: own.Path, Src: own.Src, Dst: own.Dst, State: row.Final, Seq: p.Seq}
					h.Hit = api.Hit{Kind: api.Loss, Tuple: own.Tuple, Trains: 1, Sent: 100, Harmed: 1, At: p.Now}
					hits[i] = append(hits[i], h)
					r.book.Hit(h)
				}
				if i%steps == turn && len(hits[i]) > 0 {
					decided = append(decided, watch.Fault{ID: i + 1, Fault: place.Fault{
						Kind: api.Loss, Links: []topology.LinkID{l}, Device: place.NoDevice, Real: true, Sharp: true,
						During: interval.Of(hits[i][0].At, p.Now), Hits: hits[i], Trains: 500, Probes: 50_000,
					}})
					hits[i] = nil
				}
			}
			r.book.Step(decided, p)
		}
	}
	for p.Now.Sub(rowtest.Start) < 2*time.Minute {
		play()
	}
	for b.Loop() {
		play()
	}
}
