package finding

import (
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/publish"
)

func TestAmongManyFaultsAFindingStaysOpenWhileItsLinkLoses(t *testing.T) {
	for way, quiet := range map[string]bool{overUplink: false, overSibling: true} {
		d := newDesk(t)
		d.Losses.Crowded = true
		f := d.finding(d.place(uplink), append(d.hits(overUplink, 20, 1, 0), d.hits(overUplink, 20, 1, 10)...))
		f.vetting = vetting{proposed: f.place, public: f.place, proven: true}
		f.Published, f.upheld = api.Open, at(12)
		for _, h := range d.hits(way, 30, 1, 25) { // no verdict has given it these
			d.Losses.Add(h)
		}
		if got := d.quiet(f, &publish.Publisher{Now: at(30)}); got != quiet {
			t.Errorf("with losses on %s, quiet is %v", way, got)
		}
	}
}
