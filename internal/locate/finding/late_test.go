package finding

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/publish"
)

// Two more ways over the uplink, from the rack's other host.
const (
	toOtherHost = "host-0-0-0-1>tor-0-0-0>agg-0-0-0>tor-0-0-1>host-0-0-1-1"
	toOtherPod  = "host-0-0-0-1>tor-0-0-0>agg-0-0-0>spine-0-0-0>agg-0-1-0>tor-0-1-0>host-0-1-0-0"
)

// late returns trains that came so late, and puts them in the pool.
func (d *desk) late(way string, n int, by time.Duration) []*pool.Hit {
	hits := d.hits(way, n, 1, 0)
	for _, h := range hits {
		h.Kind, h.Delay = api.Delay, by
		d.Delays.Add(h)
	}
	return hits
}

// lost returns trains that lost so many probes in scattered runs, after that wait, and puts them in the pool.
func (d *desk) lost(way string, n, probes int, wait time.Duration, from float64) []*pool.Hit {
	hits := d.hits(way, n, probes, from)
	for _, h := range hits {
		h.Queue = &api.Queue{Wait: wait, Delay: wait, Quiet: 30 * time.Microsecond, Runs: probes, Tail: probes > 1}
		d.Losses.Add(h)
	}
	return hits
}

func TestLossAtASlowLinkMayBeAnotherFaultsEcho(t *testing.T) {
	for name, c := range map[string]struct {
		delay     time.Duration
		cause     string // the way of a heavier fault's hits, which begin 2 s later
		echo, may bool
	}{
		"held up, and then lost": {1900 * time.Millisecond, uplink, true, true},
		"a fault off their way":  {1900 * time.Millisecond, sibling, false, true},
		"hardly held up":         {30 * time.Millisecond, uplink, false, false},
	} {
		d := newDesk(t)
		d.late(overUplink, 5, c.delay)
		f := d.finding(d.place(hostLink), d.lost(overUplink, 20, 1, 0, 0))
		d.finding(d.place(c.cause), d.hits(overUplink, 100, 128, 1.9))
		if echo, may := d.echo(f, at(5)); echo != c.echo || may != c.may || len(d.Echoes()) > 0 != c.echo {
			t.Errorf("%s: echo %v, may be %v", name, echo, may)
		}
		if _, may := d.echo(f, at(11)); f.empty() != c.echo || may && !c.echo {
			t.Errorf("%s: 6 s later, it has %d hits, and may be %v", name, f.total.trains, may)
		}
	}
}

func TestAnEchoIsOnlyOfTheProbesAndTheLinkThatWereSlow(t *testing.T) {
	d := newDesk(t)
	d.late(overUplink, 5, time.Second)
	if d.heldUp(d.finding(d.place(uplink), d.hits(overUplink, 20, 1, 0))) == 0 {
		t.Error("single probes were late, and lost")
	}
	if d.heldUp(d.finding(d.place(uplink), d.hits(overUplink, 20, 128, 0))) > 0 {
		t.Error("single probes were late, and whole trains lost")
	}
	if d.heldUp(d.finding(d.place(sibling, hostLink), d.hits(overSibling, 20, 1, 0))) == 0 {
		t.Error("the late trains crossed one of two suspects")
	}
	if d.heldUp(d.finding(d.place(sibling, hostLink, uplink, downlink), d.hits(overSibling, 20, 1, 0))) > 0 {
		t.Error("the late trains crossed only lesser suspects of many")
	}
}

func TestHarmThatWasDelayIsWithdrawn(t *testing.T) {
	for slow, want := range map[string]api.State{hostLink: api.Withdrawn, sibling: api.Open} {
		d := newDesk(t)
		f := d.finding(d.place(hostLink), d.hits(overUplink, 5, 1, 0))
		f.early, f.Published, f.tested = true, api.Open, interval.Of(at(0), at(0.5))
		d.finding(d.place(slow), d.late(overSibling, 20, 500*time.Millisecond))
		if got := d.stateOf(f, &publish.Publisher{Now: at(6)}); got != want {
			t.Errorf("delay at %s: got %s, want %s", slow, got, want)
		}
	}
}

func TestHarmThatHasBecomeDelayIsNotSavedAgain(t *testing.T) {
	d := newDesk(t)
	d.Hosts = steadyHosts{}
	warnings := d.hits(overUplink, 5, 1, 0)
	for _, h := range warnings {
		h.Seq = 0
	}
	harm := d.finding(d.place(uplink), warnings)
	harm.Changed = false
	harm.early, harm.robbed, harm.Record = true, true, publish.Record{PublishedID: "harm", Published: api.Open}
	delay := d.finding(d.place(uplink), slices.Concat(d.late(overUplink, 10, time.Second), d.late(toOtherPod, 10, time.Second)))
	for _, f := range d.all {
		f.vetting = vetting{proposed: f.place, public: f.place, proven: true}
	}
	d.Due(&publish.Publisher{Now: at(3)})
	if delay.PublishedID != "harm" || harm.PublishedID != "" {
		t.Errorf("delay has the id %q, and what was harm %q", delay.PublishedID, harm.PublishedID)
	}
}

type steadyHosts struct{ healthyHosts }

func (steadyHosts) Stepped(string, interval.Interval) bool { return false }

func TestOnlyLateTrainsThatWentRoundALinkClearItOfDelay(t *testing.T) {
	d := newDesk(t)
	hits := d.late(overUplink, 10, time.Second)
	if p := d.withUncleared(d.place(hostLink), hits); p.named() || !p.has(d.link(uplink)) {
		t.Errorf("one way gives %v", p.links)
	}
	hits = append(hits, d.late(toOtherPod, 10, time.Second)...)
	if p := d.withUncleared(d.place(uplink), hits); !p.named() {
		t.Errorf("two ways give %v", p.links)
	}
}

func TestBriefDelayBesideAsLongADelayMayBeItsOwnTrains(t *testing.T) {
	for by, want := range map[time.Duration]bool{500 * time.Millisecond: true, 30 * time.Millisecond: false} {
		d := newDesk(t)
		d.finding(d.place(uplink), d.late(overUplink, 30, 500*time.Millisecond))
		if got := d.retraced(d.finding(d.place(sibling), d.late(overSibling, 10, by))); got != want {
			t.Errorf("late by %v: got %v", by, got)
		}
	}
}

func TestAFullQueueIsNotAlsoDelay(t *testing.T) {
	const wait = 40 * time.Millisecond
	d := newDesk(t)
	f := d.finding(d.place(uplink), d.late(overUplink, 30, wait))
	if d.queueing(f, at(3)) {
		t.Error("without any loss")
	}
	hits := d.lost(overUplink, 10, 20, wait, 0)
	if !d.queueing(f, at(3)) || d.queueing(f, at(20)) {
		t.Error("it must wait for congestion, and only for a while")
	}
	if d.finding(d.place(uplink), hits).congested = true; !d.queueing(f, at(20)) {
		t.Error("beside congestion")
	}
}

func TestACongestedPortPagesOnlyForItsOwnOtherLosses(t *testing.T) {
	for fault, want := range map[string]bool{hostLink: false, sibling: true} {
		d := newDesk(t)
		f := d.finding(d.place(uplink), d.lost(toOtherHost, 100, 20, 10*time.Millisecond, 0))
		if d.weighQueue(f, at(3)); !f.congested {
			t.Fatal("a queue is not congestion")
		}
		d.take(f, d.lost(overUplink, 100, 6, 0, 2), nil)
		if d.weighQueue(f, at(5)); f.critical {
			t.Fatal("it paged before a fault elsewhere could be found")
		}
		d.finding(d.place(fault), d.hits(overSibling, 100, 6, 2)).perTrain = 1
		if d.regrade(f, at(5).Add(doubtFor)); f.critical != want {
			t.Errorf("a dense fault at %s: critical is %v", fault, f.critical)
		}
	}
}

func TestAnotherPortsQueueIsNoCongestion(t *testing.T) {
	d := newDesk(t)
	d.finding(d.place(uplink), d.lost(toOtherHost, 100, 20, 10*time.Millisecond, 0)).congested = true
	f := d.finding(d.place(hostLink), d.lost(overUplink, 10, 20, 10*time.Millisecond, 0))
	if d.weighQueue(f, at(3)); d.ripe(f, at(20)) {
		t.Error("its hits all waited at the uplink")
	}
	d.take(f, d.lost(overSibling, 10, 1, 0, 0), nil)
	d.weighQueue(f, at(4))
	if d.regrade(f, at(4).Add(doubtFor)); f.congested {
		t.Error("those that avoid the uplink show no queue")
	}
}

func TestANamedFindingGoesWithNearlyAllOfItsHits(t *testing.T) {
	for left, want := range map[int]api.State{5: api.Withdrawn, 50: api.Open} {
		d := newDesk(t)
		f := d.finding(d.place(uplink), d.hits(overUplink, left, 128, 0))
		f.Published, f.n = api.Open, 1500
		if got := d.stateOf(f, &publish.Publisher{Now: at(5)}); got != want {
			t.Errorf("%d hits: got %s, want %s", left, got, want)
		}
	}
}

func TestTrainsOfWhichOnlyTheLateProbesEscapedAreAnEchoToo(t *testing.T) {
	for lost, want := range map[int]bool{127: true, 64: false, 128: false} {
		d := newDesk(t)
		d.late(overUplink, 5, 1900*time.Millisecond)
		f := d.finding(d.place(hostLink), d.lost(overUplink, 20, lost, 0, 0))
		d.finding(d.place(uplink), d.hits(overUplink, 100, 128, 0))
		if echo, _ := d.echo(f, at(5)); echo != want {
			t.Errorf("%d of 128 lost: echo %v", lost, echo)
		}
	}
}
