package settle_test

import (
	"math"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/exposure"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/settle"
	"dropsight/internal/locate/survey/surveytest"
	"dropsight/internal/topology"
)

const (
	uplink, downlink = "tor-0-0-0>agg-0-0-1", "agg-0-1-1>tor-0-1-0"
	trains           = 300 // a second, on each link
	baseline         = 1e-3
	start            = api.Instant(1e9)
)

// books is a Ledger with what its reviews have said.
type books struct {
	*surveytest.Fleet
	ledger    *settle.Ledger
	now       api.Instant
	late      bool
	unwatched float64 // the share of the trains that nobody vouches for
	accounts  map[topology.LinkID]*settle.Account
	credited  int
	released  []settle.Entry
}

func newBooks(t *testing.T, rate float64, links ...string) *books {
	b := &books{Fleet: surveytest.New(t, pods, 1), now: start, accounts: map[topology.LinkID]*settle.Account{}}
	b.ledger = settle.NewLedger(b.Fabric)
	for _, link := range links {
		b.ledger.Open(b.Link(link), rate, start, start)
	}
	return b
}

func (b *books) hit(at api.Instant, places ...string) *pool.Hit {
	p := b.Path(b.Draw(places...), at)
	return &pool.Hit{Hit: api.Hit{Kind: api.Loss, Tuple: p.Tuple, Sent: 100, Harmed: 1, At: at}, Seq: 1, Route: p.Route}
}

// lose gives the ledger so many hits in the second before a time.
func (b *books) lose(n int, before api.Instant, places ...string) {
	for i := range n {
		if !b.ledger.Take(b.hit(before.Add(-time.Duration(i+1)*time.Second/time.Duration(n)), places...), baseline) {
			b.Fatal("a loss across a settled link was not taken")
		}
	}
}

// play goes on for some seconds, in each of which a place has so many hits.
func (b *books) play(seconds, hits int, places ...string) {
	for range seconds {
		b.now = b.now.Add(time.Second)
		b.lose(hits, b.now, places...)
		load := func(topology.LinkID) float64 { return trains }
		watch := func(_ topology.LinkID, v interval.Interval) exposure.Sight {
			return exposure.Sight{Trains: (1 - b.unwatched) * trains * v.Length().Seconds()}
		}
		traffic := settle.Traffic{Until: b.now, Load: load, Watch: watch, Least: 2 * baseline, Late: b.late}
		for _, e := range b.ledger.Review(traffic) {
			if b.accounts[e.Link] = e.Account; e.Released {
				b.released = append(b.released, e)
			} else {
				b.credited += len(e.Hits)
			}
		}
	}
}

func TestOnlyLightLossesAcrossASettledLinkAreTaken(t *testing.T) {
	b := newBooks(t, 0.1, uplink)
	heavy := b.hit(start, uplink)
	heavy.Harmed = 60
	for name, h := range map[string]*pool.Hit{
		"a heavy loss": heavy, "a loss beside it": b.hit(start, "!"+uplink), "a loss before the fault": b.hit(start-1, uplink),
	} {
		if b.ledger.Take(h, baseline) {
			t.Errorf("%s was taken", name)
		}
	}
}

// The link harms 2.5% of these trains, and the healthy fabric as many.
func TestTheBaselineKeepsItsShareOfUntracedLosses(t *testing.T) {
	b, taken := newBooks(t, 0.1, uplink), 0
	for range 1000 { // no loss has a trace elsewhere either
		h := b.hit(start, "tor-0-1-0", "tor-0-1-1")
		h.Route = h.Route.Untraced()
		b.ledger.Take(h, 0.025)
	}
	for range 1000 {
		h := b.hit(start, "tor-0-0-0>agg-0-0-2", "tor-0-1-0")
		if h.Route = h.Route.Untraced(); b.ledger.Take(h, 0.025) {
			taken++
		}
	}
	if taken < 440 || taken > 560 {
		t.Errorf("%d of 1000 were taken, and not about half", taken)
	}
}

// The two links leave one switch, so nothing tells their untraced losses apart.
func TestAMendedLinkDoesNotLiveOnAnothersUntracedLosses(t *testing.T) {
	const sibling = "tor-0-0-0>agg-0-0-2"
	b := newBooks(t, 0.2, uplink, sibling)
	for second := range 16 {
		for i := range 120 {
			h := b.hit(b.now.Add(time.Duration(i)*time.Second/120), sibling)
			h.Route = h.Route.Untraced()
			b.ledger.Take(h, baseline)
		}
		if second < 5 {
			b.lose(20, b.now.Add(time.Second), uplink)
		}
		b.play(1, 20, sibling)
	}
	if len(b.released) != 1 || b.released[0].Link != b.Link(uplink) {
		t.Errorf("these are released: %v", b.released)
	}
}

func TestAFaultThatEasesStaysSettled(t *testing.T) {
	b := newBooks(t, 0.5, uplink)
	b.play(3, 150, uplink)
	b.play(14, 15, uplink)
	if rate := b.accounts[b.Link(uplink)].Rate; b.released != nil || math.Abs(rate*trains-15) > 1 {
		t.Errorf("the rate is %.3f, and these are released: %v", rate, b.released)
	}
}

func TestARateFollowsTheCount(t *testing.T) {
	b := newBooks(t, 0.08, uplink)
	for _, hits := range []int{30, 120} {
		b.play(3, hits, uplink)
		if rate := b.accounts[b.Link(uplink)].Rate; math.Abs(rate*trains-float64(hits)) > 1 {
			t.Errorf("%d hits a second give a rate of %.3f", hits, rate)
		}
	}
	if b.credited != 3*150 || b.released != nil {
		t.Errorf("%d hits are credited, and %d links released", b.credited, len(b.released))
	}
}

func TestAMendedLinkIsReleasedWithTheBackgroundThatCrossedIt(t *testing.T) {
	b := newBooks(t, 0.1, uplink)
	b.play(5, 30, uplink)
	b.play(6, 2, uplink)
	if b.credited != 150 || len(b.released) != 1 || len(b.released[0].Hits) != 12 || b.ledger.Len() != 0 {
		t.Errorf("%d hits are credited, and these are released: %v", b.credited, b.released)
	}
}

func TestALinkThatNobodyWatchesIsNotReleased(t *testing.T) {
	b := newBooks(t, 0.1, uplink)
	b.play(5, 30, uplink)
	b.unwatched = 1
	if b.play(60, 0); b.released != nil {
		t.Errorf("these are released: %v", b.released)
	}
}

func TestLateReportsReleaseNoLink(t *testing.T) {
	b := newBooks(t, 0.1, uplink)
	b.late = true
	b.play(12, 0)
	for second := range 12 {
		b.lose(30, start.Add(time.Duration(second+1)*time.Second), uplink)
	}
	b.late = false
	if b.play(1, 30, uplink); b.released != nil || b.credited != 13*30 {
		t.Errorf("%d hits are credited, and %d links released", b.credited, len(b.released))
	}
}

func TestAMendedLinkIsReleasedInSeriesWithAnother(t *testing.T) {
	b := newBooks(t, 0.1, uplink, downlink)
	for i := 0; i < 12 && b.released == nil; i++ {
		b.lose(8, b.now.Add(time.Second), uplink, downlink)
		b.play(1, 22, uplink, "!"+downlink)
	}
	if len(b.released) != 1 || b.released[0].Link != b.Link(downlink) {
		t.Errorf("these are released: %v", b.released)
	}
}

func TestFewOfANewFaultsHitsAreVisibleIfItsSenderHasNoTracesLeft(t *testing.T) {
	b := newBooks(t, 0.5, uplink)
	starved, other := b.Link("host-0-0-0-0>tor-0-0-0"), b.Link("host-0-0-0-1>tor-0-0-0")
	for i := range 200 {
		h := b.hit(start, uplink, "host-0-0-0-0")
		if h.Path = new(api.Path); i%3 > 0 {
			h.Path, h.Route = nil, h.Route.Untraced()
		}
		b.ledger.Take(h, baseline)
	}
	if got := b.ledger.Visible(starved, nil); math.Abs(got-1.0/3) > 0.05 {
		t.Errorf("%.2f are visible, and not a third", got)
	}
	b.Survey(200, start, "host-0-0-0-1", "!tor-0-0-0>host-0-0-0-0", "!tor-0-0-0>host-0-0-0-2")
	if got := b.ledger.Visible(other, b.Book.Across(other)); got < 0.5 || got > 0.95 {
		t.Errorf("%.2f are visible of a host whose one uplink in four is settled", got)
	}
}
