package table

import (
	"math/rand/v2"
	"net/netip"
	"runtime"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

// BenchmarkQuietFleet times one heartbeat of 4,000 hosts, in which each of 32 paths has been traced again.
func BenchmarkQuietFleet(b *testing.B) {
	const tuples, period = 32, 4.0
	fabric := route.New(clostest.Topology(b, clos.Tessaloop()))
	before, hosts := liveBytes(), len(fabric.Ends)
	table, random := New(fabric, Hooks{Hit: func(*row.Hit) {}}), rand.New(rand.NewPCG(1, 1))
	beat := func(n int) {
		end, now := fabric.Ends[n%hosts], period*float64(n)/float64(hosts)
		news := &api.MapNews{Serial: uint64(1 + n/hosts), Whole: n < hosts, Through: second(now)}
		for id := range api.MapID(tuples) {
			told := api.TupleNews{Held: second(now)}
			if news.Whole {
				peer := fabric.Ends[(n+1+random.IntN(hosts-1))%hosts]
				told = firstNews(fabric.Topology, api.Tuple{Src: end.Addr, Dst: peer.Addr, SrcPort: uint16(random.Uint32())}, now)
			}
			told.ID = id
			news.Tuples = append(news.Tuples, told)
		}
		tally := api.Tally{Addr: end.Addr, Sent: spans(now-120, now), Heard: spans(now-120, now)}
		hb := &api.Heartbeat{Run: 1, Mapped: news, Tallies: []api.Tally{tally}}
		table.Heartbeat(fabric.Devices[end.Host].Name, hb, second(now))
		if n%50 == 0 {
			table.Advance(second(now))
		}
	}
	n := 0
	for ; n < 30*hosts; n++ {
		beat(n)
	}
	for ; b.Loop(); n++ {
		beat(n)
	}
	b.ReportMetric(float64(liveBytes()-before)/float64(hosts*tuples), "B/tuple")
	runtime.KeepAlive(table)
}

func firstNews(t *topology.Topology, five api.Tuple, now float64) api.TupleNews {
	stages := t.Stages(five.Src, five.Dst)
	top := (len(stages) - 1) / 2
	turn := t.Links[stages[top][int(five.SrcPort)%len(stages[top])].Link].To
	path := api.Path{At: second(now), Asked: 1 << top, Hops: make([]netip.Addr, len(stages)-1)}
	path.Hops[top] = t.Devices[turn].Addrs[0]
	return api.TupleNews{
		New: &api.MappedTuple{Tuple: five}, Traces: []api.MapTrace{{Path: path}},
		Paces: []api.Pace{{From: second(now), Rate: 8, Even: 8, Probes: 116}},
	}
}

func liveBytes() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}
