package finding

import (
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/route"
)

func TestAListThatBeginsWithASwitchHasTheLinkOutOfIt(t *testing.T) {
	d := newDesk(t)
	p := d.place(uplink, hostLink)
	p.sites[0] = route.Site{Kind: route.Switch, Device: d.device("agg-0-0-0")}
	public := d.widened(d.finding(p, d.hits(overUplink, 20, 1, 0)), nil)
	if !public.has(d.link(downlink)) || len(public.links) != 3 {
		t.Errorf("the links are %v", public.links)
	}
}

// surveyless opens a finding that nothing but the tracker's own doubts can keep from being named.
func (d *desk) surveyless(link string, hits []*pool.Hit) *finding {
	f := d.finding(d.place(link), hits)
	f.perTrain = 0.03
	return f
}

func TestAPublishedPlaceIsReplacedOnlyByOneThatLasts(t *testing.T) {
	d := newDesk(t)
	f := d.surveyless(uplink, d.hits(overUplink, 40, 1, 0))
	f.Published, f.vetting.public = api.Open, d.place(uplink, downlink)
	if d.vet(f, at(2)); f.vetting.public.named() {
		t.Error("it is named at once")
	}
	if d.vet(f, at(2).Add(dwell)); !f.vetting.public.named() {
		t.Errorf("it is never named: %+v", f.vetting)
	}
}

func TestANewLeaderNamesAPlaceThatHadOnlyToLast(t *testing.T) {
	d := newDesk(t)
	hits := d.hits(overUplink, 40, 1, 0)
	f := d.surveyless(uplink, hits)
	f.Published, f.vetting.public = api.Open, d.place(uplink, downlink)
	d.vet(f, at(2))
	shown := d.publish(f, api.Open, &publish.Publisher{Now: at(2), Seq: 1000})

	next, began := newDesk(t), at(2).Add(2*narrowFor)
	next.Restore(&shown)
	next.Reread(1)
	for _, h := range hits {
		h.Owner = 0
		next.Arrived(h)
	}
	next.Resume(began)
	g := next.all[0]
	if next.vet(g, began); g.vetting.public.named() {
		t.Error("it is named at once")
	}
	if next.vet(g, began.Add(dwell)); !g.vetting.public.named() {
		t.Errorf("it is never named: %+v", g.vetting)
	}
}

func TestAPlaceIsVettedAgainOnceItHasLostMostOfItsHits(t *testing.T) {
	d := newDesk(t)
	hits := d.hits(overUplink, 40, 1, 0)
	f := d.surveyless(uplink, hits)
	d.vet(f, at(2))
	g := d.finding(d.place(downlink), hits[:30])
	if d.vet(f, at(3)); f.vetting.at != at(3) {
		t.Errorf("%d hits have gone, and the vetting is still %+v", g.total.trains, f.vetting)
	}
}

func TestAnEarlierFindingAtTheSamePlaceCountsAsLarger(t *testing.T) {
	d := newDesk(t)
	g := d.standing(uplink, d.hits(overUplink, 30, 1, 0))
	g.Published = api.Open
	f := d.finding(d.place(uplink, "agg-0-0-1>tor-0-0-1"), d.hits("host-0-0-0-0>tor-0-0-0>agg-0-0-1>tor-0-0-1>host-0-0-1-0", 30, 1, 0))
	if larger, _ := d.contemporaries(f, false); len(larger) != 1 {
		t.Errorf("%d are larger", len(larger))
	}
}

func TestAShortListThatBeginsWithASwitchStaysShortBesideAnotherFault(t *testing.T) {
	d := newDesk(t)
	p := d.place(uplink, "tor-0-0-0>agg-0-0-1")
	p.sites[0] = route.Site{Kind: route.Switch, Device: d.device("tor-0-0-0")}
	f := d.finding(p, d.hits(overUplink, 40, 1, 0))
	d.finding(d.place(downlink), d.hits(overUplink, 40, 1, 0))
	if links := d.suspects(f); len(links) != len(p.links) {
		t.Errorf("the links are %v", links)
	}
}

func TestFindingsThatCoverEachOtherDoNotCopySitesWithoutEnd(t *testing.T) {
	d := newDesk(t)
	f, g := d.surveyless(uplink, d.hits(overUplink, 10, 1, 0)), d.surveyless(downlink, d.hits(overUplink, 40, 1, 0))
	g.vetting.public = g.place
	for i := range 10 {
		f.Changed = true
		d.vet(f, at(3+float64(i)))
		g.vetting.public = d.widened(g, f.vetting.public.sites) // as when f is the larger, or came first
	}
	if sites := f.vetting.public.sites; !f.vetting.covered || len(sites) != 2 || sites[0] != f.sites[0] {
		t.Errorf("covered is %v, and there are %d sites", f.vetting.covered, len(sites))
	}
}
