package analysis

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/term/termtest"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/seam"
)

// undeciding is a locator that takes every input at once, and decides nothing while it is busy.
type undeciding struct {
	seam.Locator
	busy *atomic.Bool
}

func (u undeciding) Step(m seam.Moment) seam.Ready {
	if !u.busy.Load() {
		return u.Locator.Step(m)
	}
	time.Sleep(10 * time.Millisecond)
	return seam.Ready{Unfinished: true}
}

func TestALocatorThatReadsAllAndDecidesNothingShows(t *testing.T) {
	t.Parallel()
	var busy atomic.Bool
	_, now := termtest.Start(t)
	r := &rig{T: t, Analysis: &Analysis{Term: now}}
	r.wrap = func(l seam.Locator) seam.Locator { return undeciding{l, &busy} }
	r.run(oneRack)
	termtest.Eventually(t, "the first overview", func() bool { return r.Latest().Topology != nil })
	busy.Store(true)
	r.flip(1)
	termtest.Eventually(t, "the overview says that findings are late", func() bool {
		found := r.Latest()
		return found.Behind > notableLag && strings.Contains(strings.Join(found.Notices, ""), "behind")
	})
	busy.Store(false)
	termtest.Eventually(t, "it no longer does", func() bool { return r.Latest().Behind < time.Second })
}

func TestABlindTimeIsRememberedThoughNobodyLookedMeanwhile(t *testing.T) {
	at := func(seconds int) api.Instant { return api.Instant(0).Add(time.Duration(seconds) * time.Second) }
	var p progress
	for _, step := range []struct{ decided, now, lag, blindFrom, blindUntil int }{
		{100, 100, 0, 0, 0},
		{20, 103, 3, 0, 0}, // A new locator reads old reports again.
		{110, 114, 4, 0, 0},
		{114, 150, 36, 110, 150},
		{159, 160, 1, 110, 160},
		{170, 170, 0, 110, 160},
		{200, 200, 0, 170, 200},
	} {
		p.advance(at(step.decided), at(step.now))
		lag := p.lag(at(step.now))
		if int(lag.Seconds()) != step.lag || p.blind != interval.Of(at(step.blindFrom), at(step.blindUntil)) {
			t.Errorf("%+v: the lag is %v, and it was blind in %v", step, lag, p.blind)
		}
	}
}

// A new leader's lag is the age of the reports that it reads again, which only an overview gives.
func TestTheLagGrowsBetweenTwoOverviews(t *testing.T) {
	t.Parallel()
	const weighing = 20 * time.Millisecond
	_, now := termtest.Start(t)
	a := &Analysis{Term: now}
	a.publish(Overview{Behind: time.Minute})
	time.Sleep(weighing)
	if lag := a.Latest().Behind; lag < time.Minute+weighing {
		t.Errorf("the lag has stayed at %v", lag)
	}
	a.publish(Overview{})
	time.Sleep(weighing)
	if lag := a.Latest().Behind; lag != 0 {
		t.Errorf("with no report unread, the lag is %v", lag)
	}
}
