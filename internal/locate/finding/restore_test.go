package finding

import (
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/seam"
)

func TestAStormIsPublishedBeforeANewLeaderWouldMissItsHits(t *testing.T) {
	d := newDesk(t)
	f := d.finding(d.place(uplink), d.hits(overUplink, 2000, 1, 0))
	f.shown, f.SentAt = &api.Finding{Through: 1}, at(2)
	for name, c := range map[string]struct {
		p    publish.Publisher
		want bool
	}{
		"few reports since":   {publish.Publisher{Seq: 100, Now: at(30)}, false},
		"little time since":   {publish.Publisher{Seq: seam.ReplayReports, Now: at(3)}, false},
		"much of both, since": {publish.Publisher{Seq: seam.ReplayReports, Now: at(2).Add(seam.ReplayLeast)}, true},
	} {
		if f.slipping(&c.p) != c.want {
			t.Errorf("%s: want %v", name, c.want)
		}
	}
}
