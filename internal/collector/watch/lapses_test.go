package watch

import (
	"math"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/seam"
)

func (r *rig) instant(seconds float64) api.Instant { return r.Now.Add(at(seconds).Sub(r.Wall)) }

func TestALinkIsWatchedOnlyAsFarAsTracesShow(t *testing.T) {
	r := newRig(t, leafSpine())
	id, _ := r.Topology.Find(link("leaf1", "s1"))
	r.runTo(100)
	r.Lapses = []seam.Lapse{{Link: id, Interval: interval.Of(r.instant(50), r.instant(58))}}
	r.runTo(104)
	if written := r.runTo(124); written > 10*len(r.note(markNote)) {
		t.Errorf("a lapse that is recorded already took %d bytes more", written)
	}
	r.Lapses = nil
	r.runTo(200)
	r.want("a1 a2", 40, 70, "unknown; leaf1:s1 -> s1:leaf1 no_probes 50-58")

	r.uses = make([]seam.Use, len(r.Topology.Links))
	for i := range r.uses {
		r.uses[i].Shown = math.MaxInt64
	}
	r.uses[id].Shown = r.instant(120)
	r.want("a1 a2", 60, 119, "clean")
	r.want("a2 a3", 60, 180, "clean")
	if a := r.want("a1 a2", 60, 180, "unknown; leaf1:s1 -> s1:leaf1 no_trace 120-180"); !a.Pending {
		t.Error("it is not pending")
	}
}

func TestALinkThatTracesNeverShowIsNotAwaited(t *testing.T) {
	r := newRig(t, leafSpine())
	id, _ := r.Topology.Find(link("leaf1", "s1"))
	r.runTo(100)
	r.Lapses = []seam.Lapse{{Link: id, Interval: interval.Of(r.instant(50), r.Now), Unshown: true, Open: true}}
	r.runTo(104)
	if written := r.runTo(124); written > 10*len(r.note(markNote)) {
		t.Errorf("a lapse that goes on took %d bytes more", written)
	}
	r.runTo(200)
	r.uses = slices.Repeat([]seam.Use{{Shown: math.MaxInt64}}, len(r.Topology.Links))
	r.uses[id].Shown = r.instant(50)
	if a := r.want("a1 a2", 60, 180, "unknown; leaf1:s1 -> s1:leaf1 no_trace 60-180"); a.Pending {
		t.Error("it is pending")
	}
	r.uses, r.Lapses = nil, nil
	r.elect(time.Second)
	r.runTo(300)
	r.want("a1 a2", 60, 180, "unknown; leaf1:s1 -> s1:leaf1 no_trace 60-180")
}

func TestATimeWithoutALeaderIsNotWatched(t *testing.T) {
	r := newRig(t, leafSpine())
	for i, outage := range []time.Duration{4 * time.Second, 40 * time.Second} {
		r.runTo(float64(100 * (i + 1)))
		r.elect(outage)
		r.Began = r.Now
	}
	r.runTo(300)
	r.want("a1 a2", 50, 280, "unknown; no_leader 200-240")
}

func TestASpanThatBeginsNearALoadHasTheNewPaths(t *testing.T) {
	r := newRig(t, leafSpine())
	r.runTo(100)
	r.load(leafSpine("leaf1,switch,s3,,s3,leaf1", "leaf2,switch,s3,,s3,leaf2", "s3,switch,lo,198.19.1.3,,"))
	r.runTo(200)
	r.change(store.Change{Findings: []api.Finding{{ID: "f", Kind: api.Loss, State: api.Closed, Link: new(link("leaf1", "s3")), Started: at(125), LastSeen: at(129)}}})
	for since := 80.0; since < 110; since++ {
		r.want("a1 a2", since, 150, "harmed; f harmed")
	}
}

func TestTheQuietBetweenTwoSpellsOfAFindingIsNotHarmed(t *testing.T) {
	r := newRig(t, leafSpine())
	f := api.Finding{ID: "f", Kind: api.Loss, State: api.Closed, Link: new(link("leaf1", "s1")), Hits: 1000, Started: at(20), LastSeen: at(70)}
	for second := range int64(50) {
		if f.Timeline = append(f.Timeline, api.Moment{OffsetMS: 1000 * second}); second < 5 || second >= 45 || second == 8 {
			f.Timeline[second].Harmed = 100
		}
	}
	r.change(store.Change{Findings: []api.Finding{f}})
	r.runTo(100)
	r.want("a1 a2", 40, 50, "unknown; f maybe")
	for _, s := range [][2]float64{{26, 27}, {28, 50}, {40, 66}} {
		r.want("a1 a2", s[0], s[1], "harmed; f harmed")
	}
}

func TestAFindingThatIsOpenLongAfterItsLastHarmIsOnlyAMaybe(t *testing.T) {
	r := newRig(t, leafSpine())
	r.change(store.Change{Findings: []api.Finding{{ID: "f", Kind: api.Loss, State: api.Open, Link: new(link("leaf1", "s1")), Hits: 1000, Started: at(20), LastSeen: at(30)}}})
	r.runTo(100)
	r.want("a1 a2", 35, 45, "harmed; f harmed")
	r.want("a1 a2", 50, 60, "unknown; f maybe")
}

func TestAHostThatHasLeftIsKnownByItsAddress(t *testing.T) {
	r := newRig(t, leafSpine("c1,host,eth0,198.18.1.3,leaf1,c"))
	r.runTo(100)
	r.load(leafSpine())
	r.runTo(200)
	if a := r.want("198.18.1.3 a2", 0, 80, "clean"); a.A != "c1" {
		t.Errorf("it is called %s", a.A)
	}
}

func TestAnAddressStandsForTheHostThatHadItThen(t *testing.T) {
	r := newRig(t, leafSpine("c1,host,eth0,198.18.1.3,leaf1,c", "d1,host,eth0,198.18.3.3,leaf3,c"))
	r.runTo(100)
	r.load(leafSpine("d1,host,eth0,198.18.1.3,leaf3,c"))
	r.runTo(300)
	for span, want := range map[[2]float64]api.Between{{0, 60}: {A: "c1", Outcome: api.Clean}, {150, 250}: {A: "d1", Outcome: api.Clean}, {0, 250}: {A: "d1"}} {
		a, err := r.answer("198.18.1.3", "a2", at(span[0]), at(span[1]))
		if err != nil || a.A != want.A || (a.Outcome == api.Clean) != (want.Outcome == api.Clean) {
			t.Errorf("%v: %+v, %v", span, a, err)
		}
	}
}

func TestALinkOfASwitchThatStopsAnsweringIsNotSaidToLackProbes(t *testing.T) {
	r := newRig(t, leafSpine())
	id, _ := r.Topology.Find(link("leaf1", "s1"))
	r.runTo(100)
	r.Lapses = []seam.Lapse{{Link: id, Interval: interval.Of(r.instant(50), r.Now), Hushed: true, Open: true}}
	r.rates[link("leaf1", "s1")] = 0
	r.runTo(200)
	r.want("a1 a2", 60, 180, "unknown; leaf1:s1 -> s1:leaf1 no_trace 60-180")
}
