package store

import (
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
	}})
	for text, want := range map[string]string{
		"leaf1:swp1": "a7d8", "LEAF1:SWP11": "b100", "spine<2>:xe-0/0/1:2": "a7d8", "leaf1:swp": "", "spine3:swp1": "b100",
		"eaf1": "a7d8 b100 d300", "e<2": "a7d8", "spine3": "b100", "WEB17": "c200", "a7d": "a7d8", "from_device": "",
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
