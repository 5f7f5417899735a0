package latency

import (
	"fmt"
	"math"
	"net/netip"
	"runtime"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// racks returns a matrix of n racks, and the one host of each.
func racks(t testing.TB, n int) (*Matrix, []topology.DeviceID) {
	csv, roster := []byte("device,role,port,address,peer_device,peer_port\nspine,switch,lo,198.19.255.1,,\n"), api.Roster{}
	for i := range n {
		address := netip.AddrFrom4([4]byte{198, 18, byte(i >> 8), byte(i)})
		csv = fmt.Appendf(csv, "h%d,host,eth0,%s,tor%[1]d,p1\ntor%[1]d,switch,up,198.19.%[3]d.%d,spine,p%[1]d\n", i, address, i>>8, i&255)
		roster.Racks = append(roster.Racks, []netip.Addr{address})
	}
	topo, err := topology.Parse(csv)
	if err != nil {
		t.Fatal(err)
	}
	var hosts []topology.DeviceID
	for _, rack := range roster.Racks {
		host, _ := topo.Owner(rack[0])
		hosts = append(hosts, host)
	}
	return New(topo, roster), hosts
}

func every(int) bool { return true }

func TestFiguresAreRecent(t *testing.T) {
	m, hosts := racks(t, 3)
	for micros := range uint32(1000) {
		m.Add(hosts[0], []api.RoundTrips{{Rack: 1, Micros: []uint32{10 * (micros + 1)}, Answered: 1}, {Rack: 2, Unanswered: 1}, {Rack: 3}}, time.Hour)
	}
	l := m.Latency(every, nil, time.Hour+period)
	near, dark, all := l.Pairs[0], l.Pairs[1], l.ByRack[0]
	if math.Abs(near.P50MS-5) > 0.01 || math.Abs(near.P99MS-9.9) > 0.01 || near.Reached != 1 || dark.Reached != 0 || dark.Samples != 0 || all.Reached != 0.5 {
		t.Errorf("got %+v", l)
	}
	m.Add(hosts[0], []api.RoundTrips{{Rack: 1, Micros: []uint32{50}, Answered: 1}}, time.Hour+2*period)
	if l := m.Latency(every, nil, time.Hour+2*period); len(l.Pairs) != 1 || l.Pairs[0].P99MS != 0.05 {
		t.Errorf("a minute later: %+v", l)
	}
}

func TestOnlyTheRackThatIsDownReadsAsUnreached(t *testing.T) {
	for name, test := range map[string]struct {
		trip  func(from, to int) (sends, answered bool)
		state string // of rack 0
		want  string
	}{
		"dead":                  {func(from, to int) (bool, bool) { return from != 0, to != 0 }, "silent", "[{0 0} {1 1} {2 1}]"},
		"cut off":               {func(from, to int) (bool, bool) { return true, from != 0 && to != 0 }, "probing", "[{0 0} {1 1} {2 1}]"},
		"dead, and given up":    {func(from, to int) (bool, bool) { return from != 0 && to != 0, true }, "silent", "[{0 0} {1 1} {2 1}]"},
		"stopped on purpose":    {func(from, to int) (bool, bool) { return from != 0 && to != 0, true }, "stopped", "[{1 1} {2 1}]"},
		"silent, yet answering": {func(from, _ int) (bool, bool) { return from != 0, true }, "silent", "[{0 1} {1 1} {2 1}]"},
		"a hole between two":    {func(from, to int) (bool, bool) { return true, from+to != 1 }, "probing", "[{0 0.5} {1 0.5} {2 1}]"},
	} {
		m, hosts := racks(t, 3)
		var unanswered uint64
		for i := range 9 {
			switch sends, answered := test.trip(i/3, i%3); {
			case sends && answered:
				m.Add(hosts[i/3], []api.RoundTrips{{Rack: i % 3, Answered: 10}}, time.Hour)
			case sends:
				m.Add(hosts[i/3], []api.RoundTrips{{Rack: i % 3, Unanswered: 10, UnansweredProbes: 640}}, time.Hour)
				unanswered += 640
			}
		}
		l := m.Latency(every, map[topology.DeviceID]string{hosts[0]: test.state, hosts[1]: "probing", hosts[2]: "probing"}, time.Hour)
		if fmt.Sprint(l.Reach) != test.want || l.UnansweredProbes != unanswered {
			t.Errorf("%s: %v and %d probes, want %s and %d", name, l.Reach, l.UnansweredProbes, test.want, unanswered)
		}
	}
}

func BenchmarkAThousandRacks(b *testing.B) {
	var before, after runtime.MemStats
	m, hosts := racks(b, 1000)
	trips := make([]api.RoundTrips, len(hosts))
	for i := range trips {
		trips[i] = api.RoundTrips{Rack: i, Micros: []uint32{100, 200, 300, 400, 500}, Answered: 5}
	}
	runtime.ReadMemStats(&before)
	for _, host := range hosts {
		m.Add(host, trips, 0)
	}
	runtime.ReadMemStats(&after)
	for b.Loop() {
		m.Latency(func(from int) bool { return from == 0 }, nil, 0)
	}
	b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/(1<<20), "MiB-held")
}
