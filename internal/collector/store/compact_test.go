package store

import (
	"encoding/json"
	"os"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/must"
)

// The record has every field that format 8 has a place for. Never write it anew: collectors have saved others like it.
func TestACompactReportOfFormat8OpensWhole(t *testing.T) {
	var got, want api.Report
	saved := record(must.Get(os.ReadFile("testdata/format8.record")))
	if err := json.Unmarshal(must.Get(os.ReadFile("testdata/format8.json")), &want); err != nil {
		t.Fatal(err)
	}
	if err := saved.decode(&got); err != nil || string(must.Get(json.Marshal(got))) != string(must.Get(json.Marshal(want))) {
		t.Errorf("got\n%+v, %v, and not\n%+v", got, err, want)
	}
	if string(Compact(want, 0)) != string(saved.body()) {
		t.Error("the report is written differently now, so the other members of format 8 may not read it")
	}
}

func TestACompactReportIsRareAsOneInCBORIs(t *testing.T) {
	for report, want := range map[*api.Report]bool{
		{Hits: []api.Hit{{Kind: api.Loss}}}: false, {Hits: []api.Hit{{Kind: api.Corruption}}}: true,
		{Host: []api.HostEvent{{}}}: true, {Silences: []api.Silence{{}}}: true,
	} {
		if r := record(Records{}.Append(api.ReportID{N: 1}, "a", Compact(*report, 0))); !r.isCompact() || r.rare() != want {
			t.Errorf("%+v: compact %v, rare %v", report, r.isCompact(), r.rare())
		}
	}
}
