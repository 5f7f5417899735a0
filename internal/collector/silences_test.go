package collector

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/collector/store"
)

func TestSilencesAddUpAndALiftIsOnRecord(t *testing.T) {
	t.Parallel()
	c, now := startCluster(t, 1, twoHosts), time.Now()
	post := func(target, by string, hours time.Duration) error {
		mute := api.Mute{Device: target, By: by, Note: by + "'s", Until: now.Add(hours * time.Hour)}
		return c.operator.Do(t.Context(), http.MethodPost, api.PathMutes, mute, nil)
	}
	expect := func(query string, want ...string) (mutes []api.Mute) {
		t.Helper()
		c.must(c.viewer.Do(t.Context(), http.MethodGet, api.PathMutes+query, nil, &mutes))
		var got []string
		for _, m := range mutes {
			got = append(got, fmt.Sprint(m.Target(), " ", m.Note, " ", m.Until.Sub(now).Round(time.Hour).Hours()))
		}
		if !slices.Equal(got, want) {
			t.Fatalf("the silences are %q, want %q", got, want)
		}
		return mutes
	}
	c.must(post("TOR", "kim", 4))
	c.must(post("tor", "lee", 1))
	c.must(post("tor", "lee", 2))
	c.must(post("tor", "kim", 1))
	c.must(post("Tor:SWP2", "max", 3))
	if err := post("tor:swp9", "max", 1); client.StatusOf(err) != http.StatusNotFound {
		t.Errorf("a port that does not exist: %v", err)
	}
	if err := c.operator.Do(t.Context(), http.MethodPost, api.PathMutes, map[string]string{"device": "tor"}, nil); client.StatusOf(err) != http.StatusBadRequest {
		t.Errorf("a silence without an end: %v", err)
	}
	for _, bad := range []map[string]any{{"device": "tor", "interface": "swp1", "seconds": 1e5}, {"device": "tor", "until": "2099-01-01T00:00:00+24:00"}} {
		if err := c.operator.Do(t.Context(), http.MethodPost, api.PathMutes, bad, nil); client.StatusOf(err) != http.StatusBadRequest {
			t.Errorf("the silence %v: %v", bad, err)
		}
	}
	expect("", "tor kim's 4", "tor lee's 2", "tor:swp2 max's 3")

	c.must(post("tor", "ann", -1))
	left := expect("", "tor:swp2 max's 3")
	for _, m := range expect("?ended=true", "tor kim's 0", "tor lee's 0") {
		if m.Lifted == nil || m.Lifted.By != "ann" || m.Lifted.Note != "ann's" {
			t.Errorf("the lift is on record as %+v", m.Lifted)
		}
	}
	for port, want := range map[string]bool{"swp1": false, "swp2": true} {
		out, in := api.Finding{Link: &api.Link{FromDevice: "tor", FromPort: port}}, api.Finding{Link: &api.Link{ToDevice: "tor", ToPort: port}}
		if whole := (api.Finding{Device: "tor"}); out.SilencedBy(left) != want || in.SilencedBy(left) != want || whole.SilencedBy(left) {
			t.Errorf("the silence of swp2 is wrong about %s or the switch", port)
		}
	}
}

func TestAFindingKeepsItsRemarksAndPagesWhenItComesBack(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, "")
	_, l := c.leader()
	save := func(state api.State) api.Finding {
		c.must(l.Change(store.Change{Findings: []api.Finding{{ID: "f", Kind: api.Congestion, State: state}}}))
		list, err := c.viewer.Findings(t.Context(), client.Filter{Kind: api.Congestion})
		c.must(err)
		return list[0]
	}
	save(api.Open)
	c.must(c.operator.Acknowledge(t.Context(), "f", api.Acknowledgement{By: "kim", Note: "draining"}))
	c.must(c.operator.Acknowledge(t.Context(), "f", api.Acknowledgement{By: "lee"}))
	c.must(l.Change(store.Change{Verified: []store.Verified{{Finding: "f", Verification: api.Verification{Outcome: api.Clean}}}}))
	if f := save(api.Closed); f.Acknowledged.Note != "draining" || len(f.Acknowledgements) != 2 || len(f.Verified) != 1 || f.Severity != api.Warning {
		t.Errorf("once closed: %+v", f)
	}
	if f := save(api.Open); f.Acknowledged != nil || len(f.Acknowledgements) != 2 || len(f.Verified) != 1 {
		t.Errorf("once open again: %+v", f)
	}
}

func TestALengthMakesTheCallersClockIrrelevant(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	for _, by := range []string{"kim", "lee"} {
		c.must(c.operator.Do(t.Context(), http.MethodPost, api.PathMutes, api.Mute{Device: "tor", By: by, Until: time.Unix(3600, 0), Seconds: 3600}, nil))
	}
	var mutes []api.Mute
	c.must(c.viewer.Do(t.Context(), http.MethodGet, api.PathMutes, nil, &mutes))
	if len(mutes) != 2 || mutes[0].Until.Sub(mutes[0].Since) != time.Hour || mutes[0].Seconds != 0 {
		t.Errorf("the silences are %+v", mutes)
	}
}
