package locate

import (
	"testing"
	"time"

	"net/netip"

	"dropsight/internal/api"
	"dropsight/internal/locate/seam"
)

func TestALocatorThatIsBehindTakesNoUnreadTimeForQuiet(t *testing.T) {
	const start, lag = api.Instant(1e9), 40 * time.Second
	l, wall := New(nil, Options{}, nil), time.Unix(2e9, 0)
	tuple := api.Tuple{Src: netip.MustParseAddr("10.0.0.1"), Dst: netip.MustParseAddr("10.0.0.2")}
	var versions []api.Finding
	for i := range 60 {
		since := time.Duration(i) * time.Second
		saved, now := start.Add(since), start.Add(since+lag)
		hit := api.Hit{Kind: api.Loss, Tuple: tuple, Sent: 100, Harmed: 1, At: saved.Add(-2 * time.Second)}
		l.Apply(seam.Input{Report: &api.SavedReport{Seq: uint64(i + 1), Saved: saved, Report: api.Report{Agent: "b", Hits: []api.Hit{hit}}}})
		l.Apply(seam.Input{Heartbeat: &seam.Heard{Agent: "b", Heartbeat: &api.Heartbeat{}, At: now, Behind: true}})
		versions = append(versions, l.stepAt(seam.Moment{Now: now, Wall: wall.Add(since + lag), Behind: true})...)
	}
	if len(versions) == 0 {
		t.Fatal("no finding")
	}
	for _, f := range versions {
		if f.State != api.Open || f.Kind == api.Host || !f.Started.Equal(wall.Add(-2*time.Second)) || f.Opened.Before(wall.Add(lag)) {
			t.Fatalf("a lasting loss gave a %s %s finding that started at %v and was opened at %v", f.State, f.Kind, f.Started.Sub(wall), f.Opened.Sub(wall))
		}
	}
}
