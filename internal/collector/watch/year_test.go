package watch

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/lab/clos"
	"dropsight/internal/topology"
)

// BenchmarkYear asks about a year of 4,000 hosts. Each day, every host is away twice, 100 links are drained and 2,000 are thin,
// a host is recabled, and there are 1,000 findings. Each week a cable between switches changes. It needs 2 GB of disk.
//
//	go test ./internal/collector/watch -run '^$' -bench Year -benchtime 5x
func BenchmarkYear(b *testing.B) {
	c, err := clos.New(clos.Tessaloop())
	if err != nil {
		b.Fatal(err)
	}
	r, random := newRig(b, string(c.CSV())), rand.New(rand.NewPCG(1, 1))
	b.Run("look", func(b *testing.B) {
		for b.Loop() {
			r.runTo(r.Wall.Sub(zero).Seconds() + 1)
		}
	})
	rec, first := r.recorder, momentOf(zero)/day+1
	for d := first; d < first+365; d++ {
		whole, before := span{d * day, (d + 1) * day}, r.Topology
		r.load(fmt.Sprintf("%sspare,host,eth0,192.0.2.1,tor-0-0-5,p%d\ntor-0-0-5,switch,up%d,,agg-0-0-0,spare\n", c.CSV(), d, d/7))
		rec.use(r.Topology, subjectOf(r.Digest))
		rec.noteRecabled(before, whole.from)
		rec.keepTopology(d, rec.id, r.Topology)
		for _, f := range []fact{{fleet, kept, 0}, {fleet, cabled, uint64(rec.id)}, {fleet, floored, math.Float64bits(0.0003)}} {
			rec.add(record{f, whole})
		}
		sometime := func() span {
			from := whole.from + moment(random.Int64N(int64(day-60*second)))
			return span{from, from + 60*second}
		}
		for _, h := range rec.hosts {
			rec.add(record{fact{h.subject, stopped, 0}, sometime()})
			rec.add(record{fact{h.subject, unvouched, 0}, sometime()})
		}
		for i := range 2100 {
			f := fact{rec.links[random.IntN(len(rec.links))], floored, math.Float64bits(0.0006)}
			if i < 100 {
				f.kind = unprobed
			}
			rec.add(record{f, sometime()})
		}
		findings := make([]api.Finding, 1000)
		for i := range findings {
			s := sometime()
			f := api.Finding{ID: fmt.Sprint(d, "-", i), State: api.Closed, Kind: api.Host, Cause: api.Restarted, Started: s.from.time(), LastSeen: s.until.time()}
			if f.Host = r.Topology.Devices[rec.hosts[random.IntN(4000)].id].Name; i%2 == 0 {
				f.Kind, f.Host, f.Cause, f.Why = api.Loss, "", "", strings.Repeat("x", 2000)
				f.Link = new(r.Topology.API(topology.LinkID(random.IntN(len(rec.links)))))
				for range 32 {
					f.Tuples = append(f.Tuples, api.Tuple{Src: rec.hosts[random.IntN(4000)].addrs[0], Dst: rec.hosts[random.IntN(4000)].addrs[0]})
				}
			}
			findings[i] = f
		}
		r.Wall, rec.Judged = whole.until.time(), whole.until
		r.change(store.Change{Notes: rec.take(), Findings: findings})
	}
	clear(r.unsaved)
	for _, peer := range [][2]string{{"rack", "host-0-0-0-1"}, {"pod", "host-0-0-1-0"}, {"fleet", "host-0-2-0-0"}} {
		for _, days := range []float64{0.002, 1, 30, 365} {
			b.Run(fmt.Sprintf("%s/%gd", peer[0], days), func(b *testing.B) {
				since := (first*day + 1).time()
				for b.Loop() {
					a, err := r.answer("host-0-0-0-0", peer[1], since, since.Add(time.Duration(days*24*float64(time.Hour))-time.Second))
					if err != nil || a.Links == 0 {
						b.Fatal(a, err)
					}
					b.ReportMetric(float64(a.Links), "links")
					b.ReportMetric(float64(len(a.Findings)), "findings")
				}
				b.ReportMetric(float64(rec.size())/1e6, "history-MB")
			})
		}
	}
}
