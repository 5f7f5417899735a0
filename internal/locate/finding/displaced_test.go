package finding

import (
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/publish"
)

func TestAWiderListContinuesOneThatLostARackUntilItNarrowsToAnotherLink(t *testing.T) {
	for named, want := range map[string]string{uplink: "old", downlink: ""} {
		d := newDesk(t)
		gone := api.Link{FromDevice: "agg-0-0-0", FromPort: "swp99", ToDevice: "removed", ToPort: "up"}
		d.Restore(&api.Finding{
			ID: "old", Kind: api.Loss, State: api.Open, Severity: api.Critical, From: at(0), Until: at(5), Hits: 50, Harmed: 50,
			Suspects: []api.Link{d.Fabric.API(d.link(uplink)), gone},
		})
		f := d.finding(d.place(uplink, downlink), d.hits(overUplink, 50, 1, 6))
		show := func(links ...string) string {
			f.place = d.place(links...)
			f.vetting = vetting{public: f.place, proven: true}
			version := d.publish(f, api.Open, &publish.Publisher{Now: at(9)})
			if len(version.Links()) != len(links) {
				t.Fatalf("%v is shown as %v", links, version.Links())
			}
			return version.Continues
		}
		if listed, narrowed := show(uplink, downlink), show(named); listed != "old" || narrowed != want {
			t.Errorf("the list continues %q, and %s continues %q", listed, named, narrowed)
		}
	}
}
