package trace

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// planes is a fabric of five hops whose switches answer as Linux routers do. The source port chooses the plane.
type planes struct {
	*Queue
	time     api.Instant
	width    uint16
	shift    uint16        // changes with the routes
	delay    time.Duration // of replies
	drops    func(port uint16, ttl uint8) bool
	limits   map[netip.Addr]*rate.Limiter
	replies  map[api.Instant][]wire.Reply
	middle   int // questions to that hop
	refused  int
	watching []*Target
}

const step = 20 * time.Millisecond

var fiveHops = Route{Hops: 5, KeyHops: 1 << 2}

func newPlanes(width uint16, targets int, traces float64) *planes {
	p := &planes{
		time: api.Instant(0).Add(time.Hour), width: width, delay: step, drops: func(uint16, uint8) bool { return false },
		limits: map[netip.Addr]*rate.Limiter{}, replies: map[api.Instant][]wire.Reply{},
	}
	p.Queue = NewQueue(p.forward)
	p.Assign([]api.Distance{{Hops: 5, Traces: traces}})
	for port := range uint16(targets) {
		p.watching = append(p.watching, p.Add(api.Tuple{SrcPort: port}, 0, fiveHops, p.time))
	}
	return p
}

func (p *planes) at(port uint16, ttl uint8) netip.Addr {
	if ttl == 1 || ttl == 5 {
		return netip.AddrFrom4([4]byte{198, 18, ttl, 0})
	}
	return netip.AddrFrom4([4]byte{198, 18, ttl, byte((port + p.shift) % p.width)})
}

func (p *planes) forward(out wire.Outgoing) error {
	sw := p.at(out.Tuple.SrcPort, out.TTL)
	if p.limits[sw] == nil {
		p.limits[sw] = rate.NewLimiter(1, 6)
	}
	if out.TTL == 3 {
		p.middle++
	}
	switch due := p.time.Add(p.delay); {
	case p.drops(out.Tuple.SrcPort, out.TTL):
	case p.limits[sw].AllowN(p.time.Time(), 1):
		p.replies[due] = append(p.replies[due], wire.Reply{From: sw, Tuple: out.Tuple, Distance: int(out.TTL)})
	default:
		p.refused++
	}
	return nil
}

func (p *planes) run(d time.Duration) {
	for range d / step {
		p.time = p.time.Add(step)
		for _, r := range p.replies[p.time] {
			p.Reply(r)
		}
		p.Step(p.time)
	}
}

// oldest returns the longest that any target has gone without a trace that shows its present path.
func (p *planes) oldest() (age time.Duration) {
	for _, t := range p.watching {
		latest, _ := t.Around(p.time + 1)
		if latest == nil || latest.Hops[2] != p.at(t.Tuple.SrcPort, 3) {
			return time.Hour
		}
		age = max(age, p.time.Sub(latest.At))
	}
	return age
}

func TestPathsAreKeptFresh(t *testing.T) {
	p := newPlanes(16, 32, 50)
	for p.run(time.Second); p.time.Sub(0) < time.Hour+30*time.Second; p.run(step) {
		if p.oldest() > 4*time.Second || p.Urgent {
			t.Fatalf("a path is %v old; urgent is %v", p.oldest(), p.Urgent)
		}
	}
	if n := len(p.watching[0].Traces); n > 3 {
		t.Errorf("a path that holds takes %d entries", n)
	}
	p.shift++
	if p.run(4 * time.Second); p.oldest() > 4*time.Second || !p.Urgent || p.refused > 0 {
		t.Errorf("after routes moved, a path is %v old, urgent is %v, and %d were refused", p.oldest(), p.Urgent, p.refused)
	}
}

func TestNoNeedPassesTheQuotaOrASwitchsLimit(t *testing.T) {
	for _, width := range []uint16{2, 64} {
		for need := range api.TraceUnknown + 1 {
			const quota, seconds = 4, 60
			p := newPlanes(width, 32, quota)
			for range seconds * 10 {
				for _, target := range p.watching {
					target.Want(need, p.time)
				}
				p.run(100 * time.Millisecond)
			}
			if p.middle > (1+api.UrgentTraces)*quota*seconds+15 || p.refused > 2 || p.oldest() > 20*time.Second {
				t.Errorf("%d planes, need %d: asked %d, refused %d, oldest %v", width, need, p.middle, p.refused, p.oldest())
			}
		}
	}
}

func TestHarmIsTracedAtOnceAndStarvesNobody(t *testing.T) {
	p := newPlanes(2, 20, 50)
	p.run(30 * time.Second)
	harmed, sent := p.watching[7], p.time
	harmed.Harmed(sent, p.time)
	p.run(2 * step)
	if before, after := harmed.Around(sent); before == nil || after == nil || harmed.Pending(sent, p.time) {
		t.Errorf("traces %+v and %+v", before, after)
	}
	for range 600 {
		harmed.Want(api.TraceSuspect, p.time)
		p.run(100 * time.Millisecond)
	}
	if p.oldest() > 25*time.Second {
		t.Errorf("a path is %v old", p.oldest())
	}
}

func TestSilenceCountsOnlyIfTheSwitchAnswersAControl(t *testing.T) {
	for _, mute := range []bool{false, true} {
		p := newPlanes(16, 32, 50)
		p.run(5 * time.Second)
		p.drops = func(port uint16, ttl uint8) bool { return ttl >= 4 && (port == 3 || mute) }
		dead := p.watching[3]
		dead.SetDead(true, p.time)
		p.run(500 * time.Millisecond)
		last := dead.Traces[len(dead.Traces)-1]
		if !last.Dead || answered(&last.Path) != 0b111 || (last.Controlled == 1<<3) == mute {
			t.Errorf("mute is %v: %+v", mute, last)
		}
	}
}

func TestTheHopsBesideASilentSwitchAreAsked(t *testing.T) {
	p := newPlanes(16, 16, 50)
	p.drops = func(port uint16, ttl uint8) bool { return ttl == 3 && port == 3 }
	p.run(time.Second)
	if target := p.watching[3]; !target.Tried() || answered(&target.Traces[0].Path) != 0b01010 {
		t.Errorf("%+v", target.Traces)
	}
}

func TestSlowSwitchesAreWaitedFor(t *testing.T) {
	p := newPlanes(16, 16, 50)
	p.delay = 400 * time.Millisecond
	p.run(10 * time.Second)
	for _, target := range p.watching {
		late := slices.DeleteFunc(target.Traces, func(m api.MapTrace) bool { return p.time.Sub(m.Path.At) > 6*time.Second })
		if slices.ContainsFunc(late, func(m api.MapTrace) bool { return !m.Path.Hops[2].IsValid() }) || target.failures > 0 {
			t.Fatalf("%+v", late)
		}
	}
}

func TestTracesOfTheLargeWheelAreBoundedAndForgotten(t *testing.T) {
	p := newPlanes(16, 0, 50)
	traced := 0
	for port := range uint16(2000) {
		if p.Once(api.Tuple{SrcPort: port}, 0, fiveHops, false, p.time, p.time); port%100 == 99 {
			p.run(step)
		}
		traced = max(traced, len(p.targets))
	}
	if p.run(5 * time.Second); p.middle == 0 || p.refused > 0 || traced > mostOnce || len(p.byTuple) > 0 {
		t.Errorf("asked %d, refused %d; it held %d, and still has %d", p.middle, p.refused, traced, len(p.byTuple))
	}
}

// A reply that is lost has still cost its switch one.
func TestLostRepliesDoNotLeaveASwitchOverrun(t *testing.T) {
	p := newPlanes(2, 20, 50)
	p.run(30 * time.Second)
	p.delay = -step
	p.run(3 * time.Second)
	p.delay = step
	p.run(10 * time.Second)
	p.refused = 0
	if p.run(30 * time.Second); p.refused > 0 {
		t.Errorf("%d were refused long afterwards", p.refused)
	}
}

func TestAFirstTraceDoesNotWaitForASwitchThatAllPathsShare(t *testing.T) {
	p := newPlanes(16, 32, 50)
	for _, target := range p.watching {
		target.Route.KeyHops |= 1 << 4
	}
	p.run(2 * time.Second)
	for _, target := range p.watching {
		if !target.Tried() {
			t.Fatalf("%v has had no trace", target.Tuple)
		}
	}
	if p.run(35 * time.Second); p.oldest() == time.Hour || p.refused > 0 {
		t.Errorf("some path is still incomplete, or %d were refused", p.refused)
	}
}
