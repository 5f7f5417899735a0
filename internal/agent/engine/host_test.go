package engine

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

func TestDiscardsAreWeighedAgainstTheMissingProbes(t *testing.T) {
	const quiet, faulty = 20, 300 // seconds
	for name, c := range map[string]struct {
		usual, extra, short float64 // a second: discards, more of them during the fault, and short trains
		uneven              bool    // discards come at random
		since               int     // the second in which the usual discards begin
		blamed, unsure      [2]float64
	}{
		"a cable fault beside steady discards":   {usual: 20, short: 36, unsure: [2]float64{0, 0.01}},
		"a cable fault beside new discards":      {usual: 20, short: 25, since: quiet - 5, unsure: [2]float64{0, 0.15}},
		"a floor fault beside steady discards":   {usual: 20, short: 11, blamed: [2]float64{0, 0.01}, unsure: [2]float64{0, 0.15}},
		"a cable fault beside uneven discards":   {usual: 20, short: 36, uneven: true, blamed: [2]float64{0, 0.01}, unsure: [2]float64{0, 0.15}},
		"sparse loss beside uneven discards":     {usual: 20, short: 0.4, uneven: true, blamed: [2]float64{0, 0.03}, unsure: [2]float64{0.9, 1}},
		"an overflow that hides in many":         {usual: 500, extra: 12, short: 11, blamed: [2]float64{0.98, 1}, unsure: [2]float64{0, 1}},
		"an overflow that hides in uneven many":  {usual: 500, extra: 12, short: 11, uneven: true, blamed: [2]float64{0.95, 1}, unsure: [2]float64{0, 1}},
		"a lasting overflow":                     {usual: 40, extra: 5000, short: 300, uneven: true, blamed: [2]float64{1, 1}},
		"an overflow beside a far heavier fault": {extra: 30, short: 300, unsure: [2]float64{0.99, 1}},
	} {
		for seed := range uint64(5) {
			t.Run(fmt.Sprint(name, seed), func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 2))
				poisson := func(mean float64) (n uint64) {
					for at := random.ExpFloat64(); at < mean; at += random.ExpFloat64() {
						n++
					}
					return n
				}
				const perSecond = 4
				var d discards
				var owed float64
				var blamed, unsure, checks float64
				for i := range (quiet + faulty) * perSecond {
					from := api.Instant(1e6 + i*1e6/perSecond)
					rate, short := c.usual, uint64(0)
					if i < c.since*perSecond+int(seed%4) && c.since > 0 {
						rate = 0
					} else if i >= quiet*perSecond {
						rate, short = rate+c.extra, poisson(c.short/perSecond)
					}
					owed += rate / perSecond
					n := math.Floor(owed)
					check := Check{From: from, Began: from + 1e6/perSecond, Until: from + 1e6/perSecond, Discards: uint64(n)}
					if owed -= n; c.uneven {
						check.Discards = poisson(rate / perSecond)
					}
					verdict := d.add(check, short)
					if i < quiet*perSecond {
						continue
					}
					if checks++; verdict {
						blamed++
					} else if d.unsure(check.Until) {
						unsure++
					}
				}
				if b, u := blamed/checks, unsure/checks; b < c.blamed[0] || b > c.blamed[1] || u < c.unsure[0] || u > c.unsure[1] {
					t.Errorf("the device is blamed %.3f of the time and listed %.3f; want %v and %v", b, u, c.blamed, c.unsure)
				}
			})
		}
	}
}

// checkFor gives a node the same reading in each tick.
func checkFor(nd *node, d time.Duration, c Check) {
	for range d / tick {
		c.From = nd.Now()
		nd.net.run(tick)
		c.Began, c.Until = nd.Now(), nd.Now()
		nd.Checked(c)
	}
}

func TestASilentGatewayIsTheHostsUnlessItIsDeaf(t *testing.T) {
	n := newNet(1, 4)
	checkFor(n.nodes[0], 200*time.Millisecond, Check{Gateway: "resolving"})
	n.run(time.Second)
	if got := n.nodes[0].causes(); len(got) > 0 {
		t.Errorf("a first ARP request gives %v", got)
	}

	nd := n.nodes[1]
	for _, deaf := range []bool{true, false} {
		for _, other := range n.nodes {
			other.paused = deaf && other != nd
		}
		n.run(2 * time.Second)
		began := nd.Now()
		nd.host.routes.suspect = began.Add(-time.Second)
		nd.Checked(Check{From: began, Began: began, Until: began, Gateway: "silent"})
		_, doubted := nd.sender.Drops.During(began, began)
		if n.run(tick); doubted == deaf || slices.Contains(nd.causes(), api.HostRoute) == deaf {
			t.Errorf("deaf %v: causes %v, vouches %v", deaf, nd.causes(), !doubted)
		}
	}
}

func TestADetourIsWrongOnlyWhileAcksAreMissed(t *testing.T) {
	for _, lossy := range []bool{true, false} {
		var r routes
		var got string
		for second := range api.Instant(20) {
			now, missed := (second+1)*1e6, api.Instant(0)
			if lossy || second > 10 { // by then it has proved itself
				missed = now - 1e5
			}
			got += r.judgeDetour(Check{From: now - 1e6, Until: now, Detour: "x"}, missed)
		}
		if want := map[bool]int{true: 20}[lossy]; len(got) != want {
			t.Errorf("lossy %v: wrong in %d checks, want %d", lossy, len(got), want)
		}
	}
}

func TestOnlySomeRefusalsAreTrouble(t *testing.T) {
	n := newNet(1, 3)
	nd := n.nodes[0]
	nd.watchSend(ErrTooLong)
	nd.watchSend(ErrNoRoute) // to a peer that may be down
	if n.run(tick); len(nd.causes()) > 0 {
		t.Errorf("causes %v", nd.causes())
	}
	nd.watchReply(nd.addr, fmt.Errorf("%w: by mgmt0", ErrNoRoute))
	_, blind := nd.ledger.Blind.During(nd.now, nd.now)
	if n.run(tick); !blind || !slices.Equal(nd.causes(), []api.Cause{api.HostRoute}) {
		t.Errorf("blind %v, causes %v", blind, nd.causes())
	}
}

// A receiver stalls for 3 s, and its ring overflows. Of 1,000 probes in the second before, one was lost or held up.
func TestAStallKeepsTheLossesBeforeIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fate   []time.Duration
		before time.Duration // for which the fault has lasted
		device bool          // it is the device that drops, and its counter may lag
		kept   bool
	}{
		"loss":                 {kept: true, before: time.Second},
		"reordering":           {fate: []time.Duration{1500 * time.Millisecond}, before: 2 * time.Second},
		"a device's overflows": {before: time.Second, device: true},
	} {
		n, harmed := newNet(3, 4), 0
		nd, began := n.nodes[0], n.nodes[0].Now()
		n.fate = func(_, to int, out *wire.Outgoing, _ []byte) []time.Duration {
			if to != 0 || !isProbe(out) || out.Segment == 0 || n.random.IntN(100) > 0 {
				return onTime
			}
			harmed++
			return c.fate
		}
		n.run(c.before)
		n.fate = nil
		n.run(200 * time.Millisecond)
		stalled := nd.Now()
		if c.device {
			nd.Checked(Check{From: stalled, Began: stalled, Until: stalled, Overruns: 1})
		}
		nd.paused = true
		n.run(3 * time.Second)
		nd.paused, nd.inbox, nd.dropped = false, nil, 1
		n.run(5 * time.Second)
		heard := nd.Tallies(Delivered{Saved: nd.Now()}, false)[0].Heard
		counted := slices.ContainsFunc(heard, func(s api.Span) bool { return s.From <= began && s.Until > began.Add(c.before/2) })
		if _, lost := n.hits(api.Loss); harmed < 10 || c.kept && (lost != harmed || !counted) || !c.kept && lost > 0 {
			t.Errorf("%s: %d of %d are reported lost; heard %v, from %v", name, lost, harmed, heard, began)
		}
	}
}

// Everything that is sent to a host for a second is gone.
func TestWhatAStandstillCostsIsNotLoss(t *testing.T) {
	t.Parallel()
	n := newNet(4, 4)
	nd, from := n.nodes[0], n.nodes[0].Now()
	nd.paused = true
	n.run(time.Second)
	nd.paused, nd.inbox = false, nil
	nd.StoodStill(from, nd.Now())
	n.run(6 * time.Second)
	if _, lost := n.hits(api.Loss); lost > 0 || nd.Counters().HostSide < 1000 || !slices.Equal(nd.causes(), []api.Cause{api.Paused}) {
		t.Errorf("%d are lost; %+v, causes %v", lost, nd.Counters(), nd.causes())
	}
}

// A cloud's limit holds some packets up all the time. Then 2% of the host's probes go missing, because it drops them or beside it.
func TestThrottlingExcusesOnlyTheLossThatItCanExplain(t *testing.T) {
	t.Parallel()
	for _, drops := range []bool{true, false} {
		n := newNet(7, 4)
		nd := n.nodes[0]
		var harmed, counted uint64
		second := nd.Now()
		nd.counters = func(c *Check) {
			for ; c.Began.Sub(second) >= time.Second; second = second.Add(time.Second) {
				c.Throttled += 2
			}
			if drops {
				c.Throttled, counted = c.Throttled+50*(harmed-counted), harmed // other traffic suffers too
			}
		}
		n.run(5 * time.Second)
		n.fate = func(from, _ int, out *wire.Outgoing, _ []byte) []time.Duration {
			if from != 0 || !isProbe(out) || out.Segment == 0 || n.random.IntN(50) > 0 {
				return onTime
			}
			harmed++
			return nil
		}
		n.run(2 * time.Second)
		n.drain()
		if _, lost := n.hits(api.Loss); harmed < 20 || drops && lost > 0 || !drops && lost != int(harmed) {
			t.Errorf("the limit drops: %v; %d of %d are reported lost", drops, lost, harmed)
		}
	}
}

func TestProbesBeyondTheHostsMTUAreItsOwnLoss(t *testing.T) {
	t.Parallel()
	for limit, own := range map[int]bool{400: true, 200: false} { // a cable may take shorter ones too
		n := newNet(8, 4)
		nd := n.nodes[0]
		nd.SetMTUs(map[netip.Addr]int{nd.addr: 400})
		n.run(CheckEvery)
		n.fate = func(_, to int, _ *wire.Outgoing, packet []byte) []time.Duration {
			if to == 0 && len(packet) > limit {
				return nil
			}
			return onTime
		}
		n.run(10 * time.Second)
		n.drain()
		hits, _ := n.hits(api.Loss)
		if (len(hits) == 0) != own || slices.ContainsFunc(hits, func(h api.Hit) bool { return h.Size > 400 }) || !slices.Equal(nd.causes(), []api.Cause{api.SmallMTU}) {
			t.Errorf("nothing over %d arrives: %d hits, causes %v", limit, len(hits), nd.causes())
		}
	}
}

func TestAHostThatCannotSendMessagesSaysSo(t *testing.T) {
	nd := newNet(1, 2).nodes[0]
	nd.refuse = errors.New("operation not permitted")
	nd.message(nd.addr, nd.net.nodes[1].addr, wire.Header{Kind: wire.KindAck}, nil)
	if events := nd.Found().Host; len(events) != 1 || events[0].Cause != api.SendDrops {
		t.Errorf("events: %+v", events)
	}
}

func TestRoutesThatFlappedUnseenAreNoLoss(t *testing.T) {
	t.Parallel()
	n := newNet(1, 4)
	nd, flapped := n.nodes[0], false
	nd.counters = func(c *Check) { c.Flapped, flapped = flapped, false }
	n.cut(func(from, _ int, _ *wire.Outgoing) bool {
		flapped = flapped || from == 0
		return from == 0
	})
	n.run(500 * time.Millisecond)
	n.drain()
	if hits, _ := n.hits(api.Loss); len(hits) > 0 || !slices.Contains(nd.causes(), api.HostRoute) {
		t.Errorf("causes %v, and hits %+v", nd.causes(), hits)
	}
}
