package finding

import (
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/route"
)

func TestHitsLeaveAPublishedPlaceOnlyOnNews(t *testing.T) {
	for name, c := range map[string]struct {
		site             string
		now              float64
		newLeader, late  bool
		wantTheirVerdict bool
	}{
		"just reported":          {site: downlink, now: 5, wantTheirVerdict: true},
		"a minute later":         {site: downlink, now: 60},
		"read again":             {site: downlink, now: 5, newLeader: true},
		"beside a late report":   {site: downlink, now: 60, newLeader: true, late: true, wantTheirVerdict: true},
		"their own place's turn": {site: uplink, now: 60, wantTheirVerdict: true},
	} {
		d := newDesk(t)
		hits := d.hits(overUplink, 30, 1, 0)
		f := d.finding(d.place(uplink), hits)
		f.Published, f.vetting = api.Open, vetting{proposed: f.place, public: f.place, proven: true}
		if c.newLeader {
			f.through = hits[len(hits)-1].Seq
		}
		if c.late {
			hits = append(hits, d.hits(overUplink, 1, 1, 1)...)
			hits[len(hits)-1].Arrived = at(c.now)
		}
		free := d.withoutFinal(&infer.Verdict{Site: route.LinkSite(d.link(c.site))}, hits, at(c.now))
		if c.wantTheirVerdict && len(free) != len(hits) || !c.wantTheirVerdict && len(free) > 0 {
			t.Errorf("%s: %d of %d hits may move", name, len(free), len(hits))
		}
	}
}
