package store

import (
	"net/netip"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
)

func TestSearchFindsPortsNamesAndIDs(t *testing.T) {
	f := newFixture(t)
	up := api.Link{FromDevice: "Leaf1", FromPort: "swp1", ToDevice: "spine<2>", ToPort: "xe-0/0/1:2"}
	other := api.Link{FromDevice: "leaf1", FromPort: "swp11", ToDevice: "spine3", ToPort: "swp1"}
	f.change(Change{Findings: []api.Finding{
		{ID: "a7d8", Link: &up, Why: "not spine3", Rivals: []api.Rival{{Link: other}}},
		{ID: "b100", Suspects: []api.Link{other}},
		{ID: "c200", Host: "web17.example"},
		{ID: "d300", Device: "leaf12"},
		{ID: "e400", Link: &api.Link{FromDevice: "tor-0-0-1", FromPort: "swp12", ToDevice: "Agg 4", ToPort: "Ethernet 1/1"}},
		{ID: "f500", Link: &api.Link{FromDevice: "xtor-0-0-1", FromPort: "swp2", ToDevice: "agg5", ToPort: "swp12"}},
		{ID: "g600", Tuples: []api.Tuple{tupleOf("198.18.0.2", "198.18.0.40"), tupleOf("fd00::1", "fd00::2")}, CleanTuples: []api.Tuple{tupleOf("198.18.0.4", "198.18.0.2")}},
		{ID: "h700", Unreachable: []api.Reach{{From: "rack8", To: "db9"}}},
	}})
	for text, want := range map[string]string{
		"leaf1:swp1": "a7d8", "LEAF1:SWP11": "b100", "spine<2>:xe-0/0/1:2": "a7d8", "leaf1:swp": "", "spine3:swp1": "b100",
		"eaf1": "a7d8 b100 d300", "e<2": "a7d8", "spine3": "b100", "WEB17": "c200", "a7d": "a7d8", "from_device": "",
		"swp12": "e400 f500", "swp1": "a7d8 b100", "0-0-1:swp12": "e400", "tor-0-0-1 swp12": "e400", " swp12  tor-0-0-1 ": "e400 f500",
		"tor-0-0-1:swp2": "", "0-0-1:swp2": "f500", "xe-0/0/1:2": "a7d8", "agg 4:ethernet 1/1": "e400", "ethernet 1/1": "e400",
		"leaf1:swp11 -> spine3:swp1": "b100", "leaf1 spine3": "b100", "leaf1 spine3 swp11": "b100", "lea swp11": "b100", "spine3 swp11": "", "->": "",
		"198.18.0.2": "g600", "198.18.0.40:28672": "g600", "198.18.0.4": "", "FD00:0::2": "g600", "db9": "h700",
	} {
		f.view(func(tx *kv.Tx) error {
			page, _, err := Findings(tx, FindingQuery{Search: text})
			var ids []string
			for _, finding := range page {
				ids = append(ids, finding.ID)
			}
			if got := strings.Join(ids, " "); got != want {
				t.Errorf("%q finds %q, want %q", text, got, want)
			}
			return err
		})
	}
}

func tupleOf(src, dst string) api.Tuple {
	return api.Tuple{Src: netip.MustParseAddr(src), Dst: netip.MustParseAddr(dst)}
}
