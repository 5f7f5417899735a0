package finding

import (
	"testing"

	"dropsight/internal/api"
)

func TestAStormIsPublishedBeforeANewLeaderWouldMissItsHits(t *testing.T) {
	d := newDesk(t)
	f := d.finding(d.place(uplink), d.hits(overUplink, 2000, 1, 0))
	f.shown, f.sent = &api.Finding{Through: 1}, at(2)
	for name, c := range map[string]struct {
		p    Publisher
		want bool
	}{
		"few reports since":   {Publisher{Seq: 100, Now: at(30)}, false},
		"little time since":   {Publisher{Seq: ReplayReports, Now: at(3)}, false},
		"much of both, since": {Publisher{Seq: ReplayReports, Now: at(2).Add(ReplayLeast)}, true},
	} {
		if f.slipping(&c.p) != c.want {
			t.Errorf("%s: want %v", name, c.want)
		}
	}
}
