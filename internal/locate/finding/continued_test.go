package finding

import (
	"testing"

	"dropsight/internal/api"
)

func TestAListThatALoadHasChangedContinuesTheFormer(t *testing.T) {
	d := newDesk(t)
	links := func(names ...string) (list []api.Link) {
		for _, name := range names {
			list = append(list, d.Fabric.API(d.link(name)))
		}
		return list
	}
	gone := api.Link{FromDevice: "agg-0-0-0", FromPort: "swp99", ToDevice: "removed", ToPort: "swp1"}
	d.Restore(&api.Finding{ID: "former", Kind: api.Loss, State: api.Open, Hits: 100, Harmed: 100, From: at(0), Until: at(20), Suspects: append(links(uplink), gone)})
	for name, c := range map[string]struct {
		from     float64
		suspects []string
		want     string
	}{
		"a longer list":    {20.5, []string{uplink, downlink}, "former"},
		"one after a lull": {26, []string{uplink, downlink}, ""},
		"other links":      {20.5, []string{sibling, downlink}, ""},
	} {
		f := d.finding(d.place(c.suspects...), d.hits(overUplink, 20, 1, c.from))
		if got := d.continued(f, &api.Finding{Kind: api.Loss, From: at(c.from), Suspects: links(c.suspects...)}); got != c.want {
			t.Errorf("%s continues %q, want %q", name, got, c.want)
		}
	}
}
