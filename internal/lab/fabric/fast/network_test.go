package fast

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/fabric"
	"dropsight/internal/lab/fabric/packet"
)

// bench is a network without devices.
type bench struct {
	*walker
	t       testing.TB
	arrived []packet.Packet
	hosts   []int // that each one arrived at
	harms   []fabric.Harm
}

func newBench(t testing.TB, spec clos.Spec, config fabric.Config) *bench {
	c, err := clos.New(spec)
	if err != nil {
		t.Fatal(err)
	}
	config.Clos = c
	for _, d := range c.Agents {
		config.Hosts = append(config.Hosts, fabric.Host{Name: c.Devices[d].Name})
	}
	b := &bench{t: t}
	b.walker = newNetwork(config, func(host int, frame []byte) bool {
		p, _ := packet.Parse(slices.Clone(frame))
		b.arrived, b.hosts = append(b.arrived, p), append(b.hosts, host)
		return true
	}, func(h fabric.Harm) { b.harms = append(b.harms, h) }).newWalker()
	return b
}

var twoPods = clos.Spec{Hosts: [][][]int{{{2, 1}, {2}}}, ECMP: 4}

// tuple returns five-tuple i between two agents.
func (b *bench) tuple(from, to, i int) api.Tuple {
	return api.Tuple{
		Src: b.clos.Devices[b.clos.Agents[from]].Addrs[0], Dst: b.clos.Devices[b.clos.Agents[to]].Addrs[0], Proto: "udp",
		SrcPort: uint16(api.DefaultPort + 32 + i*7919%2016), DstPort: uint16(api.DefaultPort + i/256%16),
	}
}

// send sends 64 probes of 100 bytes, each filled with its index.
func (b *bench) send(t api.Tuple) {
	var payload []byte
	for i := range byte(64) {
		payload = append(payload, slices.Repeat([]byte{i}, 100)...)
	}
	from, _ := b.clos.HostOf(t.Src)
	b.enter(from, packet.NewUDP(t, 0, payload, 100).Frame)
}

// probes returns the indexes of the probes that arrived since the last call.
func (b *bench) probes() (indexes []byte) {
	for _, p := range b.arrived {
		for rest := p.Datagram()[packet.UDPLen:]; len(rest) > 0; rest = rest[100:] {
			indexes = append(indexes, rest[0])
		}
	}
	b.arrived = nil
	return indexes
}

func (b *bench) start(do string, p fabric.Params, links ...api.Link) (id string) {
	id = fmt.Sprint(do, len(b.faults))
	if _, err := b.Start(fabric.Fault{ID: id, Do: do, Params: p, Links: links}); err != nil {
		b.t.Fatal(err)
	}
	return id
}

func TestEveryHashUsesEveryPathEvenly(t *testing.T) {
	for _, hash := range []string{"crc", "xor", "strong"} {
		for _, spec := range []clos.Spec{
			{Hosts: [][][]int{{{1}, {1}}}, ECMP: 16, AggUplinks: 4},
			{Hosts: [][][]int{{{1}}, {{1}}}, ECMP: 16, AggUplinks: 4, SpineUplinks: 4},
			{Hosts: [][][]int{{{1}}, {{1}}}, ECMP: 16, AggUplinks: 4, SpineUplinks: 4, Family: "ipv6"},
			{Hosts: [][][]int{{{1}}, {{1}}}, ECMP: 6, AggUplinks: 3, SpineUplinks: 2},
			{Hosts: [][][]int{{{1}, {1}}}, ECMP: 4, Parallel: 2, Bond: 2, DualHomed: true},
		} {
			b := newBench(t, spec, fabric.Config{Hash: hash, Seed: 3})
			for i := range 2 * 4096 {
				tuple := b.tuple(i%2, 1-i%2, i/2)
				b.enter(b.clos.Agents[i%2], packet.NewUDP(tuple, 0, nil, 0).Frame)
			}
			if c := b.Coverage(); c.PathsMissed != 0 || c.PairsMissed != 0 {
				t.Errorf("%s, %+v: %+v", hash, spec, c)
			}
			// Each host's five-tuples cross half of the links of each layer.
			layer := func(link int) [2]int { return [2]int{link % 2, int(b.clos.Devices[b.clos.Links[link].From].Tier)} }
			counts, layers := b.Counts(), map[[2]int]int{}
			for link := range b.clos.Links {
				layers[layer(link)]++
			}
			for link, l := range b.clos.Links {
				even := 4096 / float64(layers[layer(link)]/2)
				if got := float64(counts.PerLink[b.clos.API(link)]); math.Abs(got-even) > 5*math.Sqrt(even) {
					t.Fatalf("%s, %+v: %s:%s has %.0f five-tuples, not about %.0f", hash, spec, b.clos.Devices[l.From].Name, l.Port, got, even)
				}
			}
		}
	}
}

func TestDropsAreDrawnPerPacket(t *testing.T) {
	const trains = 4000
	for _, rate := range []float64{0.003, 0.1, 0.9} {
		b := newBench(t, twoPods, fabric.Config{})
		tuple := b.tuple(0, 3, 0)
		b.start("drop", fabric.Params{Rate: rate}, b.Route(tuple)[2])
		var byQuarter [4]float64
		clean, logged := 0.0, 0.0
		for range trains {
			b.send(tuple)
			got := b.probes()
			if !slices.IsSorted(got) {
				t.Fatalf("probes arrived as %v", got)
			}
			for _, i := range got {
				byQuarter[i/16]++
			}
			clean += float64(len(got) / 64)
		}
		for _, h := range b.harms {
			logged += float64(h.Packets)
		}
		near := func(got, n, p float64) bool { return math.Abs(got-n*p) <= 4*math.Sqrt(n*p*(1-p)) }
		for _, n := range byQuarter {
			if logged -= trains*16 - n; !near(n, trains*16, 1-rate) {
				t.Errorf("rate %v: arrivals by quarter of the train: %v", rate, byQuarter)
			}
		}
		if logged != 0 || !near(clean, trains, math.Pow(1-rate, 64)) {
			t.Errorf("rate %v: %v clean trains, and the log is off by %v", rate, clean, logged)
		}
	}
}

func TestBurstsHaveTheirMeanLengths(t *testing.T) {
	b, rng := &burst{Burst: fabric.Burst{OnMS: 10, OffMS: 40}}, rand.New(rand.NewPCG(1, 2))
	var on, bursts float64
	const steps, step = 1000000, 250 * time.Microsecond
	for i, was := time.Duration(0), false; i < steps; i++ {
		is := b.on(time.Time{}.Add(i*step), rng)
		if is {
			on++
		}
		if is && !was {
			bursts++
		}
		was = is
	}
	if share, ms := on/steps, on/bursts/4; math.Abs(share-0.2) > 0.015 || math.Abs(ms-10) > 0.7 {
		t.Errorf("on for %.3f of the time, %.1f ms at a time", share, ms)
	}
}

func TestDelayReorderAndDuplicate(t *testing.T) {
	b := newBench(t, twoPods, fabric.Config{})
	tuple := b.tuple(0, 3, 0)
	route := b.Route(tuple)
	later := func(d time.Duration) []byte {
		b.release(time.Now().Add(d))
		return b.probes()
	}
	id := b.start("delay", fabric.Params{MS: 50e3, JitterMS: 5e3}, route[1])
	b.send(tuple)
	_ = b.Stop(id)
	if early, due := later(20*time.Second), later(time.Minute); early != nil || len(due) != 64 || !slices.IsSorted(due) || b.harms[0].Packets != 64 {
		t.Errorf("delay: %v came early and %v when due; logged %+v", early, due, b.harms)
	}

	id, b.harms = b.start("reorder", fabric.Params{Rate: 0.2, HoldMS: 50e3}, route[5]), nil
	b.send(tuple)
	_ = b.Stop(id)
	if first, late := later(0), later(time.Minute); len(late) == 0 || len(late) != len(b.harms) || len(first)+len(late) != 64 {
		t.Errorf("reorder: %v and then %v; %d logged", first, late, len(b.harms))
	}

	b.harms = nil
	b.start("duplicate", fabric.Params{Rate: 0.2}, route[0])
	b.send(tuple)
	if got := b.probes(); len(b.harms) == 0 || len(got) != 64+len(b.harms) || len(slices.Compact(slices.Clone(got))) != 64 {
		t.Errorf("duplicate: %v; %d logged", got, len(b.harms))
	}
}

func TestSwitchesRouteOnTheFlippedHeader(t *testing.T) {
	b := newBench(t, twoPods, fabric.Config{})
	tuple := b.tuple(3, 0, 0)
	for bit, want := range map[int]string{2: "host-0-0-1-0", 0: "", 20: ""} { // another host, a switch, nobody
		id := b.start("flip", fabric.Params{Count: 1, Rate: 1, Field: "ip_dst", Bit: bit, Checksum: "recomputed"}, b.Route(tuple)[1])
		b.harms, b.hosts = nil, nil
		b.send(tuple)
		_ = b.Stop(id)
		if len(b.harms) != 1 || b.harms[0].DeliveredTo != want || b.harms[0].Tuple != tuple || want != "" && b.clos.Devices[b.hosts[0]].Name != want {
			t.Errorf("bit %d: logged %+v", bit, b.harms)
		}
	}
}

func TestRehash(t *testing.T) {
	for _, rehash := range []string{"modulo", "resilient"} {
		b := newBench(t, twoPods, fabric.Config{})
		var before [][]api.Link
		for i := range 500 {
			before = append(before, b.Route(b.tuple(0, 3, i)))
		}
		dead := before[0][4] // far from the ToR that must avoid it
		b.start("link_down", fabric.Params{Rehash: rehash}, dead)
		bystanders, uplinks := 0, map[api.Link]bool{}
		for i, old := range before {
			now := b.Route(b.tuple(0, 3, i))
			if slices.Contains(now, dead) {
				t.Fatalf("%s: %v still crosses the dead link", rehash, now)
			}
			if slices.Contains(old, dead) {
				uplinks[now[1]] = true
			} else if !slices.Equal(old, now) {
				bystanders++
			}
		}
		if (bystanders == 0) != (rehash == "resilient") || len(uplinks) != 3 {
			t.Errorf("%s: %d other flows moved, and the dead link's went to %v", rehash, bystanders, uplinks)
		}
	}
}

func TestASwitchLimitsAllItsReplies(t *testing.T) {
	b := newBench(t, clos.Spec{Hosts: [][][]int{{{1000}}}}, fabric.Config{})
	r, now, sent := b.responders[0], time.Now(), 0
	for i := range 10000 {
		if r.allow(b.tuple(i%1000, 0, 0).Src, now.Add(time.Duration(i)*200*time.Microsecond)) {
			sent++
		}
	}
	if want := 2*switchRate + switchBurst; sent < want-1 || sent > want {
		t.Errorf("%d replies in 2 s, want %d", sent, want)
	}
}

// unharmed returns a function that sends the next train over Tessaloop, under background loss too faint to hit.
func unharmed(t testing.TB) func() {
	b := newBench(t, clos.Tessaloop(), fabric.Config{Hash: "crc"})
	b.deliver = func(int, []byte) bool { return true }
	if _, err := b.Start(b.config.Background(1e-15, 0)); err != nil {
		t.Fatal(err)
	}
	var frames [][]byte
	for i := range 4000 {
		frames = append(frames, packet.NewUDP(b.tuple(i, (i*i+1+i)%4000, i), 0, make([]byte, 64), 1).Frame)
	}
	i, frame := 0, make([]byte, len(frames[0]))
	return func() {
		i = (i + 1) % len(frames)
		copy(frame, frames[i])
		b.enter(b.clos.Agents[i], frame)
	}
}

func TestAnUnharmedTrainAllocatesNothing(t *testing.T) {
	if n := testing.AllocsPerRun(5000, unharmed(t)); n > 0 {
		t.Errorf("%v allocations per train", n)
	}
}

func BenchmarkWalk(b *testing.B) {
	for next := unharmed(b); b.Loop(); {
		next()
	}
}
