package locate

import (
	"cmp"
	"fmt"
	"iter"
	"runtime/debug"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/exposure"
	"dropsight/internal/locate/route"
)

// On a large noisy fleet one weighing can take seconds, and a test has to begin within a tenth of one. So a Locator has two lanes.
//
// The slow lane weighs. It is a coroutine, which pauses between two steps of the search whenever Options.Tired says so.
// The search must see one state of the meter and the fabric throughout, or it would count traffic whose hits it lacks.
// So while it is paused, its time stands still, and whatever would change those waits for it, in order.
//
// The fast lane goes on meanwhile: it takes warnings and the results of tests, runs the loop, and publishes what a test has named.

// catchUps is how many rounds of waiting inputs the slow lane takes in at its own pace. It then takes the rest in one go,
// so that a leader which cannot keep up still publishes.
const catchUps = 4

// Two lanes cost more than one. If over manyWaiting inputs come in while twice as many are taken, the Locator is short of time.
// It then keeps to one lane and orders no tests for a while, since only a weighing pages. One slow moment can look the same,
// so that is firstOneLane at first, and twice as long each time that it soon comes again, up to lastOneLane.
const manyWaiting, firstOneLane, lastOneLane = 2000, 250 * time.Millisecond, time.Minute

type slowLane struct {
	resume  func() (struct{}, bool) // nil unless it has begun and not finished
	stop    func()
	yield   func(struct{}) bool // nil unless it is running, and may pause
	waiting []func()
	queued  int // the inputs that have had to wait for this weighing, and the size of their hits
	calls   int
	began   api.Instant   // the weighing that is under way
	took    time.Duration // the one before it, until then
	wasSlow api.Instant   // when that was last long
	alone   api.Instant   // until then there is no fast lane
	spell   time.Duration // how long that was for
}

// fallBehind begins a spell with one lane, unless one is on.
func (s *slowLane) fallBehind(now api.Instant) {
	const soon = 2 * time.Second
	if now < s.alone {
		return
	}
	if now.Sub(s.alone) > max(s.spell, soon) {
		s.spell = 0
	}
	s.spell = min(max(2*s.spell, firstOneLane), lastOneLane)
	s.alone = now.Add(s.spell)
}

func (l *Locator) fallBehind() {
	if l.testsComeFirst() {
		l.slow.spell = 0
	}
	l.slow.fallBehind(l.latest)
}

// noteTime notes whether the Locator has lately had no rest between its weighings.
func (l *Locator) noteTime() {
	const slow, remembered = 500 * time.Millisecond, 3 * time.Second
	if l.slow.took+l.publisher.Lag > slow {
		l.slow.wasSlow = l.present()
	}
	l.shortOfTime = l.testsComeFirst() && l.present().Sub(l.slow.wasSlow) < remembered
}

// curbTests keeps to one lane if the fast one has used up a step while the weighing is late.
// Tests that each take longer than a step would otherwise leave it a moment's work between two of them.
func (l *Locator) curbTests() {
	if l.late(l.pools[0]) && l.options.Tired != nil && l.options.Tired() {
		l.fallBehind()
	}
}

// stopped unwinds a slow lane that will not be resumed.
type stopped struct{}

// Busy reports whether a weighing is under way. The next Step should then come at once.
// Until it is over, findings and Settled take no account of what the Locator has been given since it began.
func (l *Locator) Busy() bool { return l.slow.resume != nil }

func (l *Locator) oneLane() bool { return l.latest < l.slow.alone }

// overloaded reports whether there is no time for tests.
func (l *Locator) overloaded() bool {
	return l.flood.on() || !l.testsComeFirst() && (l.oneLane() || l.searchNeedsTime())
}

// testsComeFirst holds beside settled faults. Those take many of a new fault's hits, so it may need its test.
// One lane then only lets a late weighing finish.
func (l *Locator) testsComeFirst() bool { return l.settling.ledger.Len() > 0 }

// Close drops a weighing that is under way. The Locator cannot be used afterwards.
func (l *Locator) Close() {
	if l.Busy() {
		l.slow.stop()
	}
}

// inTurn does something now, or after the weighing that is under way.
func (l *Locator) inTurn(do func()) {
	if l.Busy() {
		l.slow.waiting = append(l.slow.waiting, do)
		l.slow.queued++
	} else {
		do()
	}
}

// begin starts the slow lane on some work, which the next resume runs.
func (l *Locator) begin(work func()) {
	s := &l.slow
	s.took, s.began = l.present().Sub(cmp.Or(s.began, l.present())), l.present()
	l.noteTime()
	s.resume, s.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != (stopped{}) {
				panic(fmt.Sprintf("%v\n%s", cause, debug.Stack())) // the caller's stack would not show where
			}
		}()
		s.yield = yield
		work()
		for round := 0; len(s.waiting) > 0; round++ {
			if round == catchUps {
				s.yield = nil
			}
			waiting := s.waiting
			s.waiting = nil
			for _, do := range waiting {
				do()
				if l.pauseAtTimes(); len(s.waiting) > max(len(waiting)/2, manyWaiting) {
					l.fallBehind()
				}
			}
		}
		s.yield = nil
	})
}

// resume runs the slow lane until it pauses, and reports whether it has finished instead.
func (l *Locator) resume() bool {
	l.curbTests()
	if _, paused := l.slow.resume(); !paused {
		l.slow.resume, l.slow.queued = nil, 0
	}
	return !l.Busy()
}

// pause lets the fast lane run, if it is time. Hits may be added and findings opened meanwhile, and nothing else changes.
func (l *Locator) pause() {
	s := &l.slow
	if yield := s.yield; yield != nil && !l.oneLane() && l.options.Tired != nil && l.options.Tired() {
		if s.yield = nil; !yield(struct{}{}) {
			panic(stopped{})
		}
		s.yield = yield
	}
}

// pauseAtTimes is pause between steps that are too small to be worth a look at the clock each.
func (l *Locator) pauseAtTimes() {
	const every = 64
	if l.slow.calls++; l.slow.calls%every == 0 {
		l.pause()
	}
}

// pacedMeter pauses a search. That asks for a load at every turn, so it needs to know nothing of lanes.
type pacedMeter struct {
	*exposure.Meter
	l *Locator
}

func (m pacedMeter) Presumed(s route.Site, t api.Instant) float64 {
	m.l.pauseAtTimes()
	return m.Meter.Presumed(s, t)
}
